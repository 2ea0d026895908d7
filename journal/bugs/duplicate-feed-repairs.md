# Repeated feed repairs filled the sender's link

**Found by** independent model-run tests: `limits/duplicate_feed_repairs_saturate_sender_link.py`, `limits/returning_standby_starves_active_publisher_of_feed.py`.

**Symptom.** The sender's link had 3.4 times the feed's rate and a queue of 1,000 packets. After an outage of 300 ms, or a standby's partition of 1.5 s, every reader was blind for
3.6 to 6.2 s, with feed gaps.

**Cause.** A timeout requested the whole window again, although the answer only waited in the queue. Each copy lengthened the queue, which caused the next timeout.
The window also shrank only on loss, which a deep queue does not show, so one answer could delay the other publisher's live data by 380 ms.

**Fix.** A request after a timeout, or after a status whose data was all lost, asks for one datagram. Its status starts the next full request.
The window starts at 32,768 updates instead of 131,072, and halves if an answer takes longer to arrive than 25 ms and than its first datagram did.

**Rejected.** A longer timeout: no value suits both a lost status and a queue of seconds. A limit of only 25 ms: at a longer round trip, the path would be idle most of the time.

**Cost.** One more round trip after a lost request or answer, and two more for the first hole of over 100,000 updates.

**Test.** `FeedRepair.DeepQueueCarriesAHoleLessThanTwiceAndWithinASecond` (up to 5 times the hole without the fix), `FeedRepair.LongRepairKeepsTheQueueShort` (381 ms without it, limit 40),
`FeedRepairTest.LineThatDropsEveryRepairGetsOneDatagramForEachFurtherRequest`.
