# The stream recorder's unit failed with the documented options

**Found by** an independent model-run test: `operators/stream_recorder_unit_fails_with_documented_options.py`.

**Symptom and cause.** `furlong-stream-recorder@` passed `$FURLONG_OPTIONS`, whose `--host` needs a cluster file, so it exited at every start.

**Fix.** Only `furlong-recorder@`, which has a cluster file, passes that variable.

**Test.** `test_recorder_unit_has_the_host_option_only_with_a_cluster_file`.
