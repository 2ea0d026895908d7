# A backup sender with old input is ignored (open)

**Found by** independent model-run tests: `api/backup_sender_with_backlog_is_ignored.py`.

**Symptom.** Readers stay blind, and each call returns `kAccepted`.

**Cause.** The session start is the first call's arrival time, which can precede the failed sender's.

**Why it is open.** A feed time cannot precede the session start, so starting at the present time would make the old input fresh. Holding that input
needs an unbounded queue, and the alternative is a new format of the live feed. Neither was tried.

**Test.** `FeedSenderTest.OldFirstInputStillSupersedesASessionThatStartedSince` is expected to fail. The script exits with 1.
