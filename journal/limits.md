# Where the system breaks

Each dimension was pushed until a target failed. No run gave a wrong answer or lost an update silently; every violation was a missed deadline.

## The table

The machine is an idle Zen 3 guest with 32 vCPUs and no AVX-512, at 5526706e, 55cae718 and 81fb556c. Each cell is one run, unless it has several figures. **Held** means that the scenario met all of its targets.
What saturates is inferred from [the drain rates](drain-rates.md) and the machine's CPU time. Only `definition-flood` and `large-table-recovery` were profiled, on the Xeon.

| Dimension | Scenario | Last held | First failed | How | What saturates |
|---|---|---|---|---|---|
| Two feed lines and a standby | `constant-rate-feed` | 15.5M/s | 22.7M/s | 300 ms behind and blind; no gap | The feed's thread, and its senders |
| A linked publisher and 4 hosts | `constant-rate-linked` | 16M/s | 22M/s | 84% live, one gap; blind at 40M/s | Receivers |
| A reader just over `max_age` behind | `barely-fresh-reader` | 16M/s | 22M/s | Blind, also before its pause | Receivers |
| Unicast to 14 hosts | `constant-rate-unicast` | 5M/s | 8M/s | 77% live up to 10M/s; gaps at 15M/s | The machine |
| Unicast hosts at the design load | `unicast-many-hosts` | 28 | 58 | 21% live, 45 gaps | The machine |
| Hosts at 200,000/s | `thousand-hosts` | 250 | 1,000 | No result within 60 s | The machine |
| Multicast hosts with shared outages | `nak-storm` | 20 | 60 | Recovery in 38 to 88 ms instead of 3 | The machine |
| One burst to 1,200 readers | `full-scale-one-burst` | | 10M/s | Live after 1.5 s, with gaps | The machine |
| Repeated definitions | `definition-flood` | 5M/s | 7.5M/s | 65% live, 3 epochs; no gap | The feed's thread |
| Wide quotes | The same, with `traffic` | 10M/s | Not reached | | |
| A burst of 2 ms | `microbursts` | 20,000 updates | 250,000 | Stale for 13 ms; no gap | The writer |
| An overload of 300 ms on the feed | `feed-overload` | 45M/s | Not reached | Live after 219 and 734 ms. No feed update is lost, but a reader can have a gap | |
| Crashes at a constant rate | `failover-at-peak` | 12M/s | 19.6M/s | Blind before the crash; failover in 4 s | The feed's thread |
| A new host at 10M/s | `large-table-recovery` | | 1.5M instruments | Live after 0.90 and 1.11 s | Its receiver |
| A pause of 400 ms at 10M/s | `large-table-paused-host` | 4M instruments | Not reached | Live after 332 ms; no gap | |
| Symbol moves, with 1.5M instruments | `symbol-moves` | 5,000/s | Not reached | A new host is live after 517 and 636 ms | |
| Loss on every host | `loss-20-percent` | 20% | Not reached | 99.9% live | |
| A half-stalled publisher | `slow-publisher` | Held | | 99.2% live | |
| A half-stalled forwarder | `slow-forwarder` | Held | | 99.4% and 99.98% live | |
| A half-stalled server, at 1% loss | `slow-recovery-server` | Held | | 99.6% and 99.5% live | |

Before [the larger rings](bugs/reader-lapped-in-snapshot.md), `large-table-paused-host` took 1.6 s in one run.

These ran once each on a Xeon (Emerald Rapids) that was also compiling, through the public API on loopback, with a program that checks each update and is not in the project:

| Dimension | Last held | First failed | How |
|---|---|---|---|
| 16 user-defined kinds | 10M/s | Not reached | |
| One update a call, with a standby | 4M/s | 10M/s | 81% live, and a takeover |
| `FeedSender`, one update a call | 200,000/s, 91% live | Not reached | |
| 1.5M uniformly used instruments, with a standby | | 14M/s | The writer reaches 12.4M/s; blind |
| Changes of a subscription, with 1.5M instruments | | 10,000/s | Fresh for 53% of the time |
| Invalid datagrams to a receiver's own port | 30M/s | Not reached | [99% live](bugs/flood-starved-live-data.md) |
| The same to a publisher's two ports | 40M/s | Not reached | 96% live |
| The same to the only recovery server, at 1% loss | | 17M/s | Its socket drops the requests; blind |

`definition-flood` met its targets on that Xeon in one of two runs.

## The hardware's limit

A receiver [drains 26M updates/s](stage-costs.md#draining-a-backlog) on the Zen 3, and a publisher with two lines 20M/s. A reader is live only while every stage has spare time to recover from stalls of 1 ms, so constant
rates hold to about two thirds of that. Receiving, authenticating and decoding take half of each, and the targets of 22M/s and more need them on a second thread, which was not built.
The earlier limits of 27ef8a3 were measured on another machine, so they are no baseline for these.

**`nak-storm`** recovered in 9 ms with 0.3.0. The outages are not what takes longer now:

| Run | With outages, ms | Without, ms |
|---|---|---|
| 1 | 88 | 64 |
| 2 | 38 | 37 |
| 3 | 48 | 42 |
| Bursts of 7M/s | 10 | |
| 20 hosts | 2.9 | |

Its 57 sleeping receivers take [60 ns an update](stage-costs.md#full-scale), which is 34 cores in a burst of 10M/s, and about 25 are free. Since 0.3.0 a receiver also authenticates, unpacks, and [keeps checksums and a private table](bugs/writer-cost.md).
So the time to live is that of the burst's backlog, and real hosts, which have a core each, do not share it. The amplification rose from 1.4 to 2.5, probably because the lost bytes halved with the packed frames and the servers' control replies did not.

## A new host with 1.5M instruments

One profiled run on the Xeon. The receiver's thread is busy from the second phase on, and also holds 10M live updates a second.

| Phase | ms |
|---|---|
| Start, and allocating about 1 GB | 220 |
| Receiving the chunks, each decoded twice | 210 |
| Bringing the entries to one sequence | 40 |
| The install | 210 |
| Writing the held updates | 150 |
| A reader of everything: its first snapshot is lapped by those, and it takes a second | 400 |

What stands in the way: decoding chunks once would save about 70 ms, and a reader that waited for its host to catch up about 250. Neither was built.
In one run, the guest's first use of the reorder window's extension took 830 ms of page faults. The window then overflowed, and a second snapshot made it 2.6 s.

## Two faults at once

[Pairs of 15 faults](bugs/unicast-repairs-under-heavy-loss.md) and [half-stalled hosts under loss](half-stalled-hosts.md) ran in the simulation. They found four faults of logic, all with unicast, which are fixed.
With real processes on the Xeon, `slow-forwarder` with 1% loss on every host was 97% live in one run.
