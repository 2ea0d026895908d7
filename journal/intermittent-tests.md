# Three tests that failed under load

| Test | Cause | Change |
|---|---|---|
| `test_host_is_added_and_removed_without_a_restart_or_an_epoch_change` had an epoch change in 5 of about 50 sanitized runs on two overloaded CPUs | In the two runs with one change, the active publisher had missed a part of its UDP feed, whose socket has 200 kB, and handed over as documented. The other three had several changes and invalid instruments | The test runs with the generator at the same rate, which loses nothing (54 of 54 runs passed), and with the UDP feed and [a 4 MiB socket buffer](loosened-checks.md#second-review-of-changed-tests). The assertions are the same |
| `stamp_snapshot_one_off` gave `position` but not `update_content`, once | By reading: it changed the first snapshot after a gap, and the next gap can come before any update | It changes the first one that updates follow. Three runs passed; the failure was not reproduced |
| `test_promises_hold` of test_mistakes.py had `unfaulted_reader_blind`, once | Not found. Its records were gone | None. Three runs on two overloaded CPUs and a 200 s audit passed |

The scenario `default-socket-buffers` has `unjustified_blind` if four run at once on two overloaded CPUs. In the three runs whose logs were read, a restarted publisher needed a second
to start, or single passes took 100 to 244 ms.
