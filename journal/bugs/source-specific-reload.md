# With source-specific groups, a new publisher or recovery host needed restarts

**Found by** reading [the reload of hosts with roles](reload-of-role-hosts.md).

**Symptom.** The reload was refused. The restart of the only running publisher was then a feed gap.

**Cause.** A socket joined its group for the sources of the first host list only.

**Fix.** The monitor thread gives each source-specific group the sources of the reloaded list, and the socket joins again.

**Test.** `test_second_publisher_host_is_added_by_a_reload[specific]`, which failed before.

**Cost.** Datagrams during the new join are lost and repaired. More sources than `net.ipv4.igmp_max_msf` are logged as an interface error, and no longer refuse the reload.
