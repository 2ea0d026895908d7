# Leaked subscribers exhausted the writer's descriptors

**Found by** independent model-run tests: `operations/leaking_reader_exhausts_writer_descriptors.py`.

**Symptom.** With 1,100 subscribers on a host, its metrics said that the daemon was down, and had no reader.

**Cause.** The writer holds each reader's statistics file open.

**Fix.** It holds at most a quarter of its descriptor limit, and at most 4,096. A daemon raises its soft limit to the hard one.

**Cost.** Readers beyond that number are in the metrics and in `top`, but not in the event history.

**Test.** `test_more_readers_than_the_writer_has_descriptors_are_all_reported`, which fails without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
