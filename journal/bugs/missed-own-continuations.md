# A host that missed several late messages delivered updates under a later epoch

**Found by** independent model-run tests: `election/paused_host_delivers_other_epoch.py`. It was a regression of [keeping a late message's age](untimed-heartbeat.md).

**Symptom.** One trade had the same sequence and content, but different epochs, on two hosts. A program that merges hosts by that pair counts it twice.

**Cause.** A late message after a heartbeat without a time starts an epoch. So that a host can miss any number of those without a gap, the newest replaced
the earlier ones in the list of continuations, and the host gave every missed update that entry's epoch.

**Fix.** Two entries of one publisher are merged only when the list is full, the oldest first. That is exact for up to four missed epochs, but a list of any fixed size has such a limit.

So the epochs that the list omits travel with the updates. A host that is over one epoch behind a full list says so in its repair requests. The server then reads the continuation records in its ring once
(`EpochHistory`), ends each batch with its epoch, and names that epoch in a header field that repairs did not use. It also keeps the records that leave the ring before its copies of the updates do. The host writes
each epoch's end into its own ring, so its server can do the same. No host waits for anything new, and an update without a named epoch gets the listed one.

Not chosen: a snapshot would be exact, but loses those updates, which was the worse bug. A marker in the stream would take a sequence that a standby's feed lacks, as
[a restatement](host-ahead-of-restatement.md) does.

**Test.** `MissedOwnContinuations.AreDeliveredUnderTheEpochsThatPublishedThem` failed before the first part. The four other tests of `MissedOwnContinuations` fail without the second: with seven or nine epochs,
a takeover, a restarted server, a server that missed them too, and overwritten rings. The script exited with 1 in 5 of 5 runs before the first part, and with 0 in 5 of 5
after it and with `--control`. With twelve late messages instead of three, it exited with 1 in 2 of 2 runs before the second part, and with 0 in 5 of 5 after it and once with `--control`.
`publisher/late_messages_cost_paused_host_a_gap.py` still exits with 0, once in each of its three forms.

**Cost.** Two fields of wire format 5 have a second meaning. For such a host, a server reads its ring from the first missing update to the present epoch's start before it answers; that was not timed.
Server and host allocate one map entry for each such epoch. The field holds 49 days, so an omitted epoch with an older counter is named only if it is the host's own.
