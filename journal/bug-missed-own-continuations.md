# A host that missed several late messages delivered updates under a later epoch (partly open)

**Found by** independent model-run tests: `election/paused_host_delivers_other_epoch.py`. It was a regression of [keeping a late message's age](bug-untimed-heartbeat.md).

**Symptom.** One trade had the same sequence and content, but different epochs, on two hosts. A program that merges hosts by that pair counts it twice.

**Cause.** A late message after a heartbeat without a time starts an epoch. So that a host can miss any number of those without a gap, the newest replaced
the earlier ones in the list of continuations, and the host gave every missed update that entry's epoch.

**Fix.** Two entries of one publisher are merged only when the list is full, the oldest first. A host that misses up to four epochs delivers each update under its own.

**Test.** `MissedOwnContinuations.AreDeliveredUnderTheEpochsThatPublishedThem` failed before. The script exited with 1 in 5 of 5 runs before the fix, and with 0 in 5 of 5
after it and with `--control`.

**Cost.** None.

**Open.** A host that misses more than four epochs in one outage still gives the oldest updates a later epoch of the same incarnation. A list of any fixed size has such a limit.
A snapshot would be exact, but loses those updates, which was the worse bug. A marker in the stream would take a sequence that a standby's feed lacks, as
[a restatement](bug-host-ahead-of-restatement.md) does. Neither was built. Expected to fail: `MissedOwnContinuations.BeyondTheListAreDeliveredUnderTheEpochsThatPublishedThem`.
