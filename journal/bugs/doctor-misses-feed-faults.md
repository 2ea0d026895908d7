# `doctor` advised a larger `max_age` for a dead feed, and passed a feed with another key

**Found by** independent model-run tests: `open-operators/doctor_advises_a_larger_max_age_for_a_dead_feed.py`, `open-operators/doctor_passes_a_feed_with_another_key.py`.

**Symptom.** With every reader blind, it either blamed the clock offset or reported no problem.

**Cause.** It took the age of a repeated heartbeat for the clock's uncertainty, and watched only the cluster's counter of unauthenticated datagrams.

**Fix.** The clock check first asks the segment why readers are stale, and names that reason, also on the publisher's host. A rising `feed_datagrams_dropped` is an error.

**Test.** `tests/cli/test_doctor_feed.py`. Both tests fail without the fix.
