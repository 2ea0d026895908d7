# `record --overwrite` kept old parts, and unlinked a running recording

**Found by** independent model-run tests: `inputs/record_overwrite_keeps_old_parts.py`, `files2/recording_lock_refuses_next_user.py`.

**Symptom.** Without rotation, old parts remained and replayed first. By reading, a second recorder also removed the first one's file; the test
confirmed that it was not refused.

**Cause.** Only a rotated recording was locked and searched for parts.

**Fix.** Both forms take the lock, and `--overwrite` removes both. A file that only has a part's name is kept. The first version refused a user who
could not write another user's lock file, which the second script found; that file is now opened for reading.

**Cost.** Every recording leaves a hidden lock file.

**Test.** `RecordingParts.Overwrite*` and `RecordingParts.ReadOnlyLockFileOfAnotherUserIsUsable`, seen to fail without the fix. Each script exits with
0 in 5 of 5 runs, and with `--control`.
