# An old feed mark passed for a reused session start

**Found by** independent model-run tests: `cluster/old_feed_mark_blinds_all_hosts.py`, `cluster/lagging_feed_mark_blinds_reader.py`. Release 0.3.0 has it too.

**Symptom.** A publisher restarted in a quiet market, on an old segment or from a server's snapshot. Hosts and readers refused its state, and were blind until the feed's next message.

**Cause.** A mark can lag behind its state, so they compared the state's sequence with the mark's time. A publisher without a message of its own never renews that mark, and its
higher sequence with an earlier time looked like an earlier use of the session start.

**Fix.** Such a publisher sets a flag in its mark, and only the mark's own sequence then counts. Using that sequence for every mark would accept a late line's earlier run while its mark is catching up.

**Cost.** One bit of the mark in wire format 5 and segment format 5. An earlier run's state with such a mark is accepted if its mark is below the host's.

**Test.** `TrailingMark.OfAnOldSegmentIsNoEarlierUseOfTheSessionStart` fails without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
