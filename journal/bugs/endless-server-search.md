# A unicast host searched for a server without end

**Found by** independent model-run tests, in `distribution/`.

| Script | Symptom | Cause |
|---|---|---|
| `host_never_reaches_root_behind_stopped_servers.py` | With 400 listed hosts, of which only the publisher's ran, a receiver never became live | A failure expired after 500 ms, and a nearer level that had not failed came before the root. One round took longer |
| `restarted_host_never_asks_peers_for_snapshot.py` | Without a dedicated server, a host that was further behind than its peers' rings stayed blind | Those peers were not asked, so none refused, and a snapshot needed a refusal |

**Fix.** After 100 ms of silence, the rest of a transfer gives the root every second upstream request. The others go in the order of their last timeouts, from the top of the tree, whether or not a failure has expired.
A ring that is too small counts as a refusal once the hole is 400 ms old and every other server has timed out since.

**Rejected.** A longer failure: any fixed time is too short for some cluster, and keeps resumed servers out. Counting a small ring as a refusal at once: a dedicated server's stall of 10 ms would then cost a gap.

**Cost.** After a silence of 100 ms, a host has one block outstanding at the root for the rest of that transfer.

**Test.** `ServerSearch.*` in `tests/simulation/recovery_load_test.cpp`. In the scripts, hosts are live after 0.2 to 0.5 s, and after 0.6 s.
