# Hosts that come and go

**Problem.** Every host was a line in every other host's file. A new one needed a reload everywhere, and a removed one kept its index, so a cluster that replaced hosts reached the limit of 1,024 and had to restart.
Partitions needed the same thing for listed hosts: without multicast, a host must get a partition only while it reads it.

The rotation makes this more than an access rule. Each forwarder sends to every host, so every host needs the whole list, and new hosts must forward too.

| Option | Verdict |
|---|---|
| Unlisted hosts are leaves, and tell each listed host | No list to distribute, but with 246 of 250 hosts unlisted, four would forward everything |
| One slot for each address of the subnet | A cloud's subnet has 4,096 to 65,536 |
| The active publisher keeps a numbered list | It puts 2,500 requests a second on a thread of the data path, and a takeover must hand the list over |
| Each host follows one server's list | A restarted server's empty list would remove everybody |
| Servers push each join to all hosts | 25 joins are 6,250 sends at each server, and a cold start 62,000. Polling alone gives a bound of 100 ms |
| **Chosen: leases at every dedicated server, and the union of their lists** | Below |

A writer asks one server every 100 ms, in turn. The request renews its lease, and the answer has every lease with its age. A host keeps the youngest age that it has heard, so lists need no version, no order and no agreement, and each datagram stands alone.

**A lease ends only on evidence.** A server's clock for leases runs only while it runs, and a host's only while it hears a server. With all servers down, or after a pause, everyone stays. The lease is 3 s: the noisy machines stall for a second, and after
3 s a host's socket has overflowed anyway. A departed host leaves the rotation at its first failed sample, so the lease costs only the bytes sent to it. There is no leave message, because silence has to work anyway.

**The data path does not know about leases.** They change the host list between two polls, as a reload does. A shard is accepted from any address that may join, so a host whose list is old loses nothing.
Each thread assigns its own indexes, and reuses those of departed hosts. That deleted the reloader's stable indexes, and the replacement of a whole recovery server at each reload, which would have changed its cookies and allocated its tables ten times a second.

## Replays

| Message | Why a replay does no harm |
|---|---|
| A join | It needs a cookie that the server sent to that address in the last 1 to 2 s, so it prolongs a lease by at most that. It needs no state for each run |
| A list | It repeats the asking process's nonce and send time, and counts for a lease's duration |
| Other control messages | The filter holds a host's runs while it is a member, and its address is refused otherwise |

The filter used to forget no run. At 25 new hosts in 10 s it would grow by about 30 MB a day for each of their threads, in a sorted vector on the receiving thread. It now forgets a run with its host. If that address joins again, a recorded message can pass once more,
as after a restart of the receiving process. Nonces need no change, because run ids are random and depend on no address. Each start of a daemon counts toward the key's rotation, though.

## Results

`joining-hosts` replaces 25 of 250 unlisted hosts every 10 s, and pauses another for 1 s. On an otherwise idle machine of 32 cores, at 28da3ee, with evenly spaced updates at 200,000 a second:

| Measure | Three runs |
|---|---|
| From a host's start to live, median, ms | 468; 373; 387 |
| The longest, ms | 3,724; 573; 554 |
| Gaps | 397; 0; 0 |
| Epochs, where 1 is expected | 6; 6; 6 |

All three runs failed the scenario, by takeovers without a crash, and the first also by blind readers. The probable cause is the emulation: each batch costs the one machine 500 sends, and the batch interval grows only once its cores are saturated.
The scenario now has 1,000 updates at each instant, for a tenth of the batches. With 50 hosts and 5 replaced at a time, on 8 cores, one such run had one epoch, no gap, and every new host live within 223 ms.

With 250 hosts, at c12a7ee, that did not end the takeovers, so the guess is unproved. The machine still used about 20 cores.

| Measure | Three runs |
|---|---|
| From a host's start to live, median, ms | 819; 288; 332 |
| The longest, ms | 1,110; 430; 472 |
| Gaps | 1; 0; 0 |
| Epochs, where 1 is expected | 5; 5; 6 |

Leases had no part in it: [the standby counted the forwarding hosts' delays against the active publisher](bugs/takeovers-with-250-hosts.md). That entry has the runs after the fix.
