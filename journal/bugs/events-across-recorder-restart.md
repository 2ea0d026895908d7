# `furlong events` gave one cause to a period that spans a recorder's restart

**Found by** independent model-run tests: `tools/events_lose_stale_cause_at_restart.py`. The regression test showed the second symptom.

**Symptom.** 1.9 s that the recorder had recorded as `feed_silent` were `not_recorded`. If the next recorder began stale, its cause replaced both.

**Cause.** A period ended only at a live marker, and had the last marker's cause.

**Fix.** A period is divided where a recorder stopped, and where the next one started stale. The join of two recordings keeps that stale marker.

**Cost.** Such an outage is up to three events. A recorder that is killed while stale has recorded no cause, so that period remains `not_recorded`.

**Test.** `test_events_keep_the_cause_of_a_stale_period_at_which_the_recorder_stopped`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
