# Replacing a publisher host lost all state

**Found by** independent model-run tests: `operations/replacing_standby_loses_state.py`, `operations/added_hosts_are_no_witnesses.py`.

**Symptom.** A new standby became a second active publisher, and every host later installed its incomplete table. Hosts that a reload had added did
not prevent needless takeovers.

**Cause.** A reload refused hosts with roles, so the running daemons dropped the new host's datagrams. The publishing thread never took a reloaded
list.

**Fix.** A reload adds and removes publisher and recovery hosts. A removed host keeps its index and loses its roles. The publisher's core and each
receiver's server list follow it. Documenting another order of restarts was rejected: with the old standby dead, the active publisher's restart is a
feed gap. Some changes [still need restarts](bug-sole-publisher-beside-another.md).

**Cost.** One more load in each publishing call. A running publisher ranks an added one last until its own restart, so two standbys may have the same
rank.

**Test.** `test_both_publisher_hosts_are_replaced_by_reloads`, `test_active_publisher_host_is_removed_by_a_reload`,
`test_added_host_is_a_witness_that_the_stream_advances`, which fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
