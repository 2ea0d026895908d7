# A stopped recorder dropped its backlog

**Found by** independent model-run tests: `reports/recorder_stop_drops_pending_updates.py`.

**Symptom.** 300 trades that were in the ring were missing, and the recording ended live.

**Cause.** After the stop request, the recorder trusted the freshness of its last poll.

**Fix.** It polls until it has read what existed at the request, for at most 2 s, and then judges its freshness.

**Cost.** A stop can take 2 s longer.

**Test.** `test_stopped_recorder_records_its_backlog`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
