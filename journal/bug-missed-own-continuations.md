# A host that misses several late messages delivers updates under a later epoch (open)

**Found by** independent model-run tests: `election/paused_host_delivers_other_epoch.py`. It is a regression of [keeping a late message's age](bug-untimed-heartbeat.md).

**Symptom.** One trade has the same sequence and content, but different epochs, on two hosts. A program that merges hosts by that pair counts it twice.

**Cause.** A late message after a heartbeat without a time starts an epoch. So that a host can miss any number of those without a gap, the newest replaces
the earlier ones in the list of continuations, and the host gives every missed update that entry's epoch.

**Open.** No fix was tried. Merging entries only when the list is full would keep up to four exact.

**Test.** Expected to fail: `MissedOwnContinuations.AreDeliveredUnderTheEpochsThatPublishedThem`.
