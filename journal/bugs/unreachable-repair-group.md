# Servers kept multicasting to hosts that the repair group did not reach

**Found by** independent model-run tests: `recovery/recovery_host_without_multicast_floods_all_hosts.py` and `cluster/repair_group_loss_blinds_hosts.py`.

**Symptom.** One recovery host without multicast stayed blind, and every other host received 17 times the stream. Twelve plain hosts without the repair
group needed 3 s or more for a snapshot.

**Cause.** A server multicast every bulk request of a recovery host, and every range that two hosts asked for, however often that had failed.

**Fix.** `MulticastReachability` follows one requested item of each host. If the host still asks for it after two multicasts and 4 ms, it gets only unicast
for 500 ms. The request's attempt number would not do: it also grows while a server is pending, and restarts for each new range.

**Cost.** Every 500 ms such a host causes two more multicasts of what it lacks. Under heavy loss, a host can get unicast needlessly.

**Tests.** Both tests of tests/simulation/multicast_loss_test.cpp fail without the fix. Both scripts exit with 0 in 5 of 5 runs, and with `--control`.
