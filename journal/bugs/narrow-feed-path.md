# A loss on a nearly full feed path delays updates by several times its duration (open)

**Symptom.** The feed's path carries 110 MB/s, and a burst 100. After an outage of 30 ms in that burst, updates are over 100 ms late. In order, none would be much later than the outage.

**Cause.** Live datagrams keep their share of the path while the publisher can only hold them, so the hole gets the spare rate.

**Options.** The sender would have to queue a destination's live data behind its repairs, and pace both. That needs a congestion controller, and does not apply to a multicast line.
Permanent flow control by acknowledgements is worse: after a pause of the publisher, the feed would be at the sender and not in the socket. [The model's figures](../live-feed-repair.md#a-narrow-path) bound the gain at a factor of two or three.

**Test.** `NarrowFeedPath.OutageInABurstDelaysNoUpdateByTwiceItsDuration`, expected to fail.
