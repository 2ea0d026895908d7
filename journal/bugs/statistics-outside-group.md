# Commands took unreadable statistics for a host without daemons

**Found by** independent model-run tests: `tools/doctor_outside_group_starves_writer.py`.

**Symptom.** For a user outside `segment_group`, `doctor` spun on the running writer's CPU, `top --json` printed `[]`, and `handover` said that no
publisher runs.

**Cause.** `read_statistics` ignores a directory that it cannot read.

**Fix.** `top --json`, `handover` and `reset-feed` fail with the cause, and `doctor` skips the checks concerned.

**Cost.** None.

**Test.** `test_unprivileged_daemons_serve_only_members_of_segment_group`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
