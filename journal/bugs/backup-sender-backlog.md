# A backup sender with old input was ignored

**Found by** independent model-run tests: `api/backup_sender_with_backlog_is_ignored.py`.

**Symptom.** Readers stayed blind, and each call returned `kAccepted`.

**Cause.** The session start was the first call's arrival time, which can precede the failed sender's.

**Fix.** If the first input is over 1 ms old, the session starts at the present time. That input keeps its own feed time, so it is not fresh.

**Cost.** A datagram whose feed time precedes its session start has version 3, which a publisher of 0.3.0 drops. All others keep version 2.

**Test.** `FeedSenderTest.OldFirstInputStillSupersedesASessionThatStartedSince` was an expected failure. With a limit of 10 ms, the script failed once in
5 runs. With 1 ms, it exits with 0 in 10 of 10 runs, and with `--control`.

**Replaced tests.** `FeedSenderTest.StampsTheArrivalTime*` required an input of 60 s ago to date the session. It now compares the feed time with the
arrival time itself.
