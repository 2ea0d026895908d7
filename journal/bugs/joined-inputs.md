# A join of two inputs had a fresh old price, or no gap

**Found by** independent model-run tests: `storage/missing_part_makes_old_price_fresh.py`, `storage/joined_ranges_have_no_gap.py`,
`storage/joined_refresh_files_keep_old_state.py`.

**Symptom.** After a missing part or between two ranges, the reader became live with the previous day's price, or got no gap. Files converted with
`--refresh-cycle` kept the previous file's state.

**Cause.** `join_input` passed on whatever followed a leading marker. A keyframe has its live marker before its snapshot and no gap cause, and a
flattened file has markers but no snapshot.

**Fix.** Every join is built in one order: stale, the input's snapshot or an empty one, always with a gap cause, and then the input's freshness. The
backtest applies the same order to joins that are already stored in a converted file.

**Cost.** None known.

**Test.** `JoinedInputs.*`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
