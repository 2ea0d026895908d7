# A change of max_age discarded each segment

**Found by** independent model-run tests: `operations/max_age_change_loses_updates.py` and `recovery/changed_max_age_discards_segment.py`.

**Symptom.** The documented rolling restart for a new `max_age` gave every reader a gap, and lost the trades of the downtime.

**Cause.** The value was part of the geometry that a writer compares before it reuses a file.

**Fix.** A new writer sets it in place. Subscribers load it again at each check of their segment.

**Cost.** A running subscriber keeps the old value for up to 10 ms after the new writer has opened the file.

**Tests.** `MaxAgeChange` in tests/segment/max_age_change_test.cpp, which fails without the fix. Both scripts exit with 0 in 5 of 5 runs, and with `--control`.
