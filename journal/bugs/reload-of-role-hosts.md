# Replacing a publisher host lost all state

**Found by** independent model-run tests: `operations/replacing_standby_loses_state.py`, `operations/added_hosts_are_no_witnesses.py`.

**Symptom.** A new standby became a second active publisher, and every host later installed its incomplete table. Hosts that a reload had added did
not prevent needless takeovers.

**Cause.** A reload refused hosts with roles, so the running daemons dropped the new host's datagrams. The publishing thread never took a reloaded
list.

**Fix.** A reload adds and removes publisher and recovery hosts. A removed host keeps its index and loses its roles. The publisher's core and each
receiver's server list follow it. Documenting another order of restarts was rejected: with the old standby dead, the active publisher's restart is a
feed gap.

**Cost.** One more load in each publishing call. A running publisher ranks an added one last until its own restart, so two standbys may have the same
rank.

**Test.** `test_both_publisher_hosts_are_replaced_by_reloads`, `test_active_publisher_host_is_removed_by_a_reload`,
`test_added_host_is_a_witness_that_the_stream_advances`, which fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.

**Retest.** The first version let `furlong up` apply a change of the publishers in one step. It lost all state when the only publisher was replaced, left a new
one without a feed, and skipped the handover (`files2/up_applies_file_that_sole_publisher_refuses.py`, `files2/up_leaves_new_publisher_without_feed.py`,
`files2/up_removes_publisher_without_handover.py`). `up` refuses that change again, as in 0.3.0, and `test_up_refuses_a_change_of_the_publishers` fails otherwise.
With the refusal, the first and third script exit with 0 in 5 of 5 runs and with `--control`, and the second in its one run.

That refusal did not reach the daemons, whose `has_reload_failed` stayed 0 (`tools/up_refusal_sets_no_reload_failure.py`). `up` now tells them in their
environment to refuse the same change, which the same test checks.

`files2/role_change_is_refused_by_plain_hosts.py` showed that a plain host which skipped the reload of another plain host's removal refused that host's return with
roles. It now accepts that (`test_plain_host_accepts_roles_of_a_host_whose_removal_it_did_not_reload`, which fails on release 0.3.0). Both scripts exit with 0 in 3 of 3 runs, and with `--control`.
