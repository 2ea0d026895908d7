# One sender cannot send the heartbeats of many partitions

**Open.**

**Found by** an independent model-run test: `connectors-whole-sender-heartbeats-saturate.py`.

**Symptom.** At the default `max_age` and with two lines, readers were live 98% of the time with 16 partitions, 51% with 32 and 9% with 64. No price was wrong.

**Cause.** Each partition has its own sockets and destinations, and gets a heartbeat four times per `max_age`. With 64 that is 512,000 sends a second on one thread, plus the reads of requests.

**Why it is open.** Leaving out the reads, or halving the rate, gains a factor of two at most, and 64 partitions need about four. A fix needs several sending threads, or one heartbeat for several partitions, which is a new format. Neither was built.

**Test.** `PartitionedFeedSender.OneThreadCanSendTheHeartbeatsOfTheMostPartitions` is expected to fail. It counts sends instead of timing them, so a fix by threads must replace it.
