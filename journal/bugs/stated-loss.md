# A loss that a handler stated never reached the readers

**Found by:** independent model-run tests.

## How it showed

Readers got no gap, and the quote from before the loss stayed fresh.

| Script | Trigger |
|---|---|
| `connectors/feed_gap_of_both_handlers_is_never_reported.py` | Both handlers call `publish_feed_gap()`, a few messages apart |
| `connectors/destructor_drops_held_feed_gap.py` | The active handler calls it and exits |
| `inputs/forwarded_feed_gap_is_lost_in_takeover.py` | A sender or a handler forwards an update of kind `kFeedGap` |

## Cause

A stated loss has no position, but it was treated like a jump in the sequence. The active publisher held the gap in memory and handed
over, and any table that had passed that sequence counted as having the lost updates.

## Fix

A session has one `loss_sequence`: the highest at which any handler, in either role, has stated a loss. The gap record, snapshots and
statuses carry it.

- The active publisher writes such a gap at once.
- A publisher whose table has no gap at or after `loss_sequence` gives it one, and neither copies nor continues a stream without one.
- A standby tells the other publishers at once, and repeats that while the stream lacks the loss.
- A host refuses a snapshot that lacks the loss, and tells the publishers, so a standby that was cut off cannot restore the old quote.

A standby's loss now invalidates the stream although the active handler may never restate. So a standby that has restated after its own
loss takes over if the stream still has no valid definition 100 ms later.

`complete_from` is now 0 without a gap. It was 1 both with and without a gap before the first message.

## Tests

`StatedLoss` in `tests/simulation/stated_loss_test.cpp`. Four of its five tests failed before the fix; the fifth guards the recovery.
The simulation's new rule "a stated loss is no feed gap" failed in 140 of 500 seeds with `--only reported_losses,no_refresh`, and fails in none of 1,000 now.
5,000 new seeds with random fault kinds had no violation.

The simulation's rule "a field stays invalid although a running publisher has it" required the behaviour that was the bug. It now counts from the session's highest stated loss.

Each script exited with 0 in 5 of 5 runs, and once with `--control`.

## Cost

- One handler's stated loss, a standby's too, is a feed gap for every reader. A rewind does not repair it; a restatement or the feed does.
  A handler that knows which message it lost should skip that sequence instead, which a standby can repair.
- A standby's stated loss can cause a takeover.
- Statuses and snapshot chunks have 8 more bytes.
