# A strategy stayed out of the market after a change of symbol

**Found by** an independent model-run test of the fix in symbol-change-skips-backlog.md: `clients/release_strategy_stays_pulled_after_symbol_move.py`.
No release had this bug.

**Symptom.** The example strategy of 0.3.0 pulled every quote when one symbol moved, and quoted each instrument again only at its next update.

**Cause.** It cancels in `on_gap` and resumes at `kLive`. The subscriber stayed live across a change of symbol, so no status followed.

**Fix.** `kStale` precedes that gap, and `kLive` follows its snapshot, as in 0.3.0. The backlog is still delivered.

**Cost.** Each change of a subscribed symbol is a stale period within one poll, also in the metrics and in a recording.

**Tests.** `Subscription.ReportsSymbolChangeAndForgetsOldInstrument` and `Subscription.FollowsSymbolToAnotherId` expected the events without those statuses before.
`test_batch_before_a_gap_ends_with_stale_and_live_follows` replaces a test that needed a batch to end with that gap, and requires the exact events.
The script exits with 0 in 5 of 5 runs, and with `--control`.
