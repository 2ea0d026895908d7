# A reset kept the best delay of a future feed time

**Found by** independent model-run tests: `feed2/reset_after_future_times_leaves_readers_blind.py`.

**Symptom.** Readers stayed blind after `furlong reset-feed`.

**Cause.** [Keeping the best delay](reset-forgets-feed-delay.md) dropped only the last measurement, and heartbeats had followed the wrong message.

**Fix.** A jump of over `clock_tolerance` is kept only once another message agrees with it.

**Cost.** None.

**Test.** `FeedClock.ResetUndoesAFutureFeedTimeThatNothingConfirmed` fails without the fix. The script exits with 0 in its one completed run, and with
`--control`.
