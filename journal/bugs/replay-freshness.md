# A replay had fresh updates that the recorder had read late

**Found by** independent model-run tests: `storage/replay_publishes_late_update_as_fresh.py`, `inputs/feed_sends_held_quote_fresh_after_downtime.py`.

**Symptom.** A quote of 600 ms was fresh at a `max_age` of 400 ms. `furlong feed` sent a late quote as new when its stale period ended.

**Cause.** Arrival times stopped at the start of a stale period, so readers stayed fresh for another `max_age`. The live feed held late updates and
then sent them with the current time.

**Fix.** `ExpiringTrace` reads `max_age` ahead, and limits arrival times so that they expire when the period starts. A backdated heartbeat cannot do
that, because a publisher's origin times never decrease. `furlong feed` sends late updates with that old feed time, so the code that held them is
deleted.

**Replaced test.** `Recording.SendsNothingToTheLiveFeedDuringAStalePeriod` required the holding that was the bug. Its replacements require that every
update arrives, that the volume is right after each trade through both sources, and that none that was late is fresh.

**Cost.** Up to 96 MiB of lookahead, only for pipes and inputs with stale markers. A replay can pause for up to `max_age`. With `furlong feed`,
readers can be stale `feed.max_delay` early, and publishers report a late feed.

**Test.** `ReplayFreshness.UpdateIsFreshExactlyIfTheRecorderReadItLive` and `test_quote_that_was_read_late_is_never_fresh`, seen to fail without the
fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
