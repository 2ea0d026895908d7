# `record --overwrite` kept the files of other partitions

**Found by** an independent model-run test: `operators-overwrite_keeps_other_partitions.py`.

**Symptom.** A backtest played the replaced run's partitions together with the new ones. A refusal without `--overwrite` could leave a new file.

**Cause.** Each needed partition checked and removed only its own path.

**Fix.** The command checks and locks `FILE` and every `FILE+INDEX` first, and removes the others once all of its recorders have started.

**Test.** `test_overwrite_replaces_every_partition_and_a_refusal_creates_none`.
