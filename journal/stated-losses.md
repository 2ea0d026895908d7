# Stated losses

## Problem

`publish_feed_gap()` says that updates are missing although no jump shows it. Such a loss has no feed sequence, so another handler, or the same one after a rewind, has a table that looks complete and has the old prices.
0.4.0 carried the loss in a probe between publishers, a bit of the feed mark, a flag and a guessed bound. Hosts checked none of them, and it vanished in [five ways](bugs/unannounced-stated-loss.md).

## Rule

A table names the last loss that it includes: a feed sequence, and a number that counts the losses at that sequence. The gap record carries it into `FeedCoverage`, where it sorts first, and `StateVersion::may_replace` refuses a lower one.
So **no segment's loss decreases in a session and generation**, which the simulation asserts at every step.

- A publisher adopts the loss from its own segment and from any status, also before it has entered that session. Once its feed has reached the sequence, its table gets a gap. A standby's table with a later gap needs none.
- A publisher announces a loss that its segment lacks, every 5 ms. If the active one has not written the gap after an election timeout, the standby takes over.
- A host that cannot enter an epoch because of its loss sends its status to the publishers.
- Calls at one sequence are one loss unless a snapshot lies between them, so a standby announces a snapshot at that sequence too. The first call of a handler that is behind the stream repeats the known loss, as in a rewind.
- A reader refuses a new segment with values from before a loss that it has had.

## Options

| Option | Verdict |
|---|---|
| Delete the function | Safe, but the compiler cannot tell a sequenced use from an unsequenced one, so every caller breaks |
| A statement starts a generation | The position can go back, and a handler that states an old loss while it rewinds resets the stream |
| The standby always takes over with its gap | It needs the election, and a standby that is behind must freeze its host's segment |
| The other publishers state the loss at their own position | Each statement is then later than the last, without end |
| Publishers exchange the highest sequence, and hosts keep one bit (0.4.0) | The bit was written a pass late, and the bound that stood in for the sequence kept restarted standbys unready |
| Treat the call as a refused one | Built, and undone: two handlers that stated one loss 10 ms apart each copied the other's table |
| The call concerns only its own handler (c74142a4) | Built, and undone. It fixed nothing, but withdrew the promise: a program of 0.4.0 got the other handler's old prices without any fault, and a warning |
| Sequence and number in one word | It drops a sequence's top bits |
| Every call is a new loss | A series of calls was a series of gaps (`FeedOrder.SeriesOfLossesWithoutAnUpdateIsOneGap`) |
| **The loss is part of the order of states** | Chosen |

## Cost

- The wire and segment formats are 7. A status has 16 bytes more, and a probe 32. The chunk's header first grew by 16 too, which failed two tests of narrow links by 3 and 6%; it now omits its second copy of the epoch.
- A sole publisher without a table listens for 40 ms at its start.
- A stated loss is never supplied by another handler. One that knows which message it lost skips its sequence.
- A loss that a standby states while it rewinds gives the stream a gap, even if that has had a later one.

## What no design can do

No other host can know of a call from which no datagram leaves. If that publisher's host then dies, the loss is gone, and no reader on another host has had the gap.
For the same reason, a call within a network delay of another handler's snapshot at the same sequence has no order with it; that a starting or paused publisher widens that window is [an open bug](bugs/uninformed-second-loss.md). An update of the kind `kFeedGap` has neither limit, since every handler gets it.

If every host of the publishers' site loses its segment, only readers and remote sites still know the loss, and neither can tell a publisher. They follow a table with a later gap, such as one from a snapshot.
After a rewind they stay blind until `furlong reset-feed`.

## Tests

`tests/simulation/stated_loss_test.cpp`. In the random simulation, a loss that any running handler has stated must be a feed gap. The rule of completeness takes from a publisher only the moment at which it learned of a loss,
and fails if no handler has made that call. It no longer excuses a late standby after a loss.
