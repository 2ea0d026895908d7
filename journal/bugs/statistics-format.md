# New tools misread the counters of a 0.3.0 daemon

**Found by** independent model-run tests: `tools/new_tools_misread_old_counters.py`.

**Symptom.** Between the package's upgrade and the restart, `top --json` showed `feed_conflict=0` during a conflict.

**Cause.** Two counters were removed from the list, and the statistics file kept its version.

**Fix.** It is version 4, so the tools skip the files of other releases.

**Cost.** Until a daemon restarts, the upgraded tools do not show it. Its own metrics port does.

**Test.** `test_statistics_of_an_earlier_release_are_not_reported`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.

The page later grew by the stages' counters, again without a new version. An independent model-run test found that readers of 0.4.0 then kept running, but vanished from the metrics. The page now has version 5,
and the new segment format refuses those readers with a message.
