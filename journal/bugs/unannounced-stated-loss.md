# A price from before a stated loss is fresh again

**Found by** the simulation (the first case), and an independent model-run test on the real programs (the others).

| After `publish_feed_gap()` | Cause in 0.4.0 |
|---|---|
| The publisher's datagrams reach hosts but not the standby, and it crashes | Hosts accepted any table that was no earlier than theirs |
| The only handler exits at once, and rewinds | The mark's bit was written a pass after the gap |
| The only publisher's host reboots, and no other has a recovery server | It took over before the answers to its probes, and then ignored them |
| A snapshot, and a second call at the same sequence | A loss was identified by its sequence alone |
| A second loss while the standby is down | It could not tell the later loss from a jump |

c74142a4 made the call local to its handler. That left each of these as it was, and added the case without any fault.

**Fix.** [The loss is part of the order of states](../stated-losses.md), which has the options, the cost and the limits. A clean exit also writes the feed mark, which can have a conflict.

**Regression.** At first a reader whose host had lost the only segment with the loss refused every later state of the session: 4 of 1,500 seeds with `reported_losses`. A remote site had the same fault.
Both now accept a table whose own gap is later.

**Found by an independent model-run test of the fix.** A call before a restarted handler's first message counted only if that message was the session's first; it now counts at any sequence.
An active publisher kept only the highest loss that it had yet to reach, and passed the earlier ones of a standby that was ahead; it now keeps up to 1,024.

**Tests.** `UnannouncedLoss.*`, `StatedLossOfOne.*`, `StatedLosses.*`, and the simulation's invariant "the segment's stated loss decreased".
