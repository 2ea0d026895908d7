# A reset made a late feed fresh

**Found by** independent model-run tests: `inputs/k2_late_line_is_fresh_after_reset.py`.

**Symptom.** With a sender 500 ms ahead, quotes of 500 ms were fresh after `furlong reset-feed`. Simulation seed 110898951 showed it first.

**Cause.** One command was the remedy for a conflict and for a step of the source's clock, so it always forgot the best delay.

**Fix.** A publisher keeps the interrupted session's best delay across a reset. It drops only its last measurement, whose message may be the mistake
that the reset undoes. `--clock` is the separate remedy for a step.

**Cost.** A wrong session together with a clock step needs both commands. In seed 4135, one of 5,000 at the time, the operator needed `--clock` twice,
because the first applied to a wrong session.

**Test.** `FeedClock.ResetOfTheFeedHidesNoDelay` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
