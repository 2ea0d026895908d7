# `poll_pending` left most of a restart's backlog

**Found by** an independent model-run test: `poll_pending_leaves_history.py`.

**Symptom.** With `start_after`, one call delivered 4,080 of 80,000 updates. A program that polls from a timer was then lapped.

**Cause.** The call ended after 16 polls if a gap was pending or a snapshot had been taken. Both hold while the history is read.

**Fix.** It continues while the ring's history or a recording has more.

**Test.** `LongHistory.IsDeliveredByOneCallOfPollPending`.

**Cost.** The first call with a recording takes as long as its replay. C++'s `poll` stays bounded. A review found that `read_batch` of a quiet symbol did not (`read_batch_blocks_during_replay.py`),
so it now pauses every 20 ms, and Python's `poll` checks for signals. Only that script shows it, since it takes a recording of millions of updates.
