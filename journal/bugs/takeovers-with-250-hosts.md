# The publishers exchanged roles while 250 hosts came and went

**Symptom.** All six runs of `joining-hosts` had four or five takeovers in 27 s, without a fault of a publisher. A run with 50 hosts had none. [The membership's entry](../membership.md) has the runs.

**Cause.** A trace showed that each was for a deficit. The standby gets the stream through forwarding hosts, which here sleep for 2 ms and share their cores. It measured 50 to 110 silences of 2 to 11 ms a second, and each counted,
although `max_age` was 200 ms and its own stream would take the same path. The backoff spaced the takeovers by 4 and 16 s.

**Fix.** A silence counts only above a sixteenth of `max_age`, and only while the standby's host has all that others report. The log now states each takeover's reason.

| 32 cores | Before, one run | The first condition alone, two runs | Both, at b9c99a53, three runs |
|---|---|---|---|
| Time that the CPUs waited for the hypervisor, s | 76 | 2; 28 | 406; 307; 368 |
| Epochs | 6 | 1; 1 | 5; 1; 1 |
| Gaps | 223 | 0; 0 | 407; 0; 0 |
| The longest time from a fault's end to live, ms | 1,201 | 464; 522 | 6,856; 1,324; 908 |

The last three runs had a busy hypervisor. Both runs with gaps were the first on a new virtual machine, as was one before; it probably had yet to get its memory. In the second of them, readers were blind for 6 s before any fault.
A standby cannot tell hosts that are starved from a publisher that serves them badly, so it then tries a takeover, as often as its backoff allows.

**Test.** `SlowPublisherWithLongMaxAge.KeepsItsRoleIfItsStallsAreFarShorter`, and `test_hosts_that_come_and_go_cause_no_takeover`, which needs 32 idle cores.
