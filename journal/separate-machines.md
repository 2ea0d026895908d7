# Separate machines

Setting: virtual machines joined by tunnels, with a 2.2 ms round trip, no multicast and MTU 8000. Unicast transport, sleeping
waits, `max_age` 100 ms, `takeover_timeout` 100 ms, `request_timeout` 15 ms, 40,000 instruments, a 10 s refresh cycle, 20 readers a
host, `scripts/run-machine` and the scenario checker. Each faulted run has, in turn: power loss of a relay, power loss of the active
publisher's machine, a partition, and 1% loss on all relays. A failover is timed from the start of the power-off command, which takes
0.3 to 0.4 s to return; judging by the takeover, the machine dies 30 to 100 ms into it.

| Run | Hosts | Rate, mean / burst | Failover | Result |
|---|---|---|---|---|
| 1, no faults | 8 | 126k / 400k | | 2,711 P6 reports, all the checker's: see below |
| 2, full snapshots | 8 | 52k / 150k | 537 ms | P5 violated for 60 readers |
| 3, partial snapshots | 8 | 52k / 150k | not tested | No violation. The second-listed publisher had started first, so the power loss hit the standby. |
| 4, no faults | 60 | 56k / 90k | | No violation |
| 5 | 60 | 54k / 90k | 303 ms | No violation |
| 6, no faults, counters only | 60 | 200k / 450k | | One relay forwarded 2.4 GB, the median one 0.23 GB |
| 7, balanced relays | 60 | 198k / 450k | 511 ms | P5 violated for 6 readers; 34 snapshots did not list a changed instrument |
| 8 | 60 | 198k / 450k | 429 ms | No violation, no feed update lost; live again 77 ms (median) and 162 ms (worst) after a fault; latency p50 13 ms |

Between runs 7 and 8 the listing bug was fixed, and the servers' byte budgets were raised from 40 and 80 MB/s to 100 and 150 MB/s.
The lower values came from a wrong guess of what this network carries, and were what limited the snapshots.
Run 2 led to [partial snapshots](partial-snapshots.md).

## After the speed work

Wire format 2, at d82c5ca (run 9: ebb8207). Two publishers, seven relays and three recovery hosts have 4 vCPUs each, and the 48 other hosts 2.
Run 9 has two of each role, one other host and 2 vCPUs throughout. The feed lasts 66 s, with a burst of 100 ms in each second. Its opening is
slowed to the base rate, because the earlier one overflowed the feed's path. The faults are those above, with a relay and four hosts in the
partition, and then a power loss of the second publisher. A machine restarts with an empty segment directory. Fault times are known to 50 ms.

| Run | Hosts | Rate, mean / burst | Failovers, ms | Latency p50 / p99, ms | P6 allowance, ms | Result |
|---|---|---|---|---|---|---|
| 9 | 7 | 214k / 450k | 286, 222 | 10 / 22 | 69 | 38 P6 reports, the checker's: see below |
| 10 | 60 | 214k / 450k | 360, 420 | 9 / 31 | 120 | 1,180 P5 reports for a failover that was not due; none with the faults as they happened |
| 11 | 60 | 214k / 450k | 268, 333 | 10 / 19 | 20 | No violation |
| 12 | 60 | 343k / 750k | 385, 400 | 11 / 56 | 115 | No violation |
| 13 | 60 | 343k / 750k | 307, 341 | 10 / 40 | 63 | No violation |
| 14 | 60 | 596k / 1.3M | 633, 2,994 | 13 / 269 | 138 | **P5 violated 1,443 times, and P4 811 times** (200 readers blind). 156,775 feed updates were reported as feed gaps. No wrong answer |

Runs 9 to 13 lost no feed update. In run 10 the active publisher's machine stopped for about 200 ms by itself: ICMP echoes to it were late too,
and those to the standby were not. The standby took over, which is the 420 ms, so the second power loss hit a standby.

### Where a failover's time goes

In ms from the last poll of a reader on the machine that lost power, which does not depend on the command's time.

| Readers are live in the new epoch | Runs 10 to 13, seven power losses | Run 14 | What the step waits for |
|---|---|---|---|
| On the standby's host, median | 104 to 111 | 114, 109 | `takeover_timeout`, 100 ms |
| On the recovery hosts, median | 125 to 136 | 168, 202 | A partial snapshot from the new root |
| On the other hosts, median | 234 to 301 | 390, 1,052 | Three servers each send a partial snapshot to 18 hosts, by unicast |
| The last reader | 300 to 371 | 554, 2,934 | |

So more than half is the second hop. From the servers' byte counters, a partial snapshot is roughly 0.5 MB at 214k updates/s and 0.9 MB at 343k, or
9 and 17 MB for each server, through the tunnels. No byte budget was exhausted in runs 11 and 13. More recovery hosts should shorten it; that was not tried.

## The checker needs the feed's path delay

P6 counts from an update's arrival at the publisher's host, and the checker knew only when the feeder sent it. In bursts the tunnel
queued the feed for up to 85 ms. Publisher hosts now probe the feeder's machine every 10 ms, and the longest round trip (50 to 230 ms)
is the checker's allowance. That makes these runs a weak test of P6; the namespace scenarios test it to microseconds.

Run 9 had 38 P6 reports within 14 ms, each at most 5.1 ms over the limit, when the path stalled for about 74 ms and the longest round trip
was 69 ms: a probe sees only the rest of a stall. The rule is unchanged, and the pause between probes is now 1 ms.

## Relay balance

A host moved to the next relay after any 20 ms of silence, including the publisher's own silence at start-up or in a failover. Hosts
ended up on arbitrary relays. Now a host keeps its lease on its own relay, and drops the other once its own has delivered for 50 ms.
The seven relays then forwarded 2.2 to 3.3 GB each, in a run in which one lost power and one was partitioned.

## Changed and changed back

Across an epoch, `changed_instruments` compared content. A halt that began and ended inside the gap leaves equal content. Stamps now count
across epochs too.

## What limits the rate

The tunnels, which carry 140 MB/s from one machine, but not 220. With 40-byte records, a burst of 450k updates/s was 19 MB/s for each destination, and so
130 to 150 MB/s from the publisher and from each relay. That queued for 100 to 300 ms, and the 120,000 updates of the opening overflowed the feed's
path. With 24-byte records, the same bytes are a burst of 750k updates/s, which runs 12 and 13 carried.

Run 14 asks for 220 to 250 MB/s. Hosts missed up to 6M of 39M live updates, although no socket buffer overflowed and no send failed, and the feed
itself had gaps. The median machine used a quarter of its CPU. The hosts that went blind were those of two relays, whose machines had 48% and 11% steal time.
That shows a limit of the product too: a host leaves a relay that is silent, but stays with one that loses much of the stream, and repairs the rest.

## With continuation

The workload of run 14 again: 611k updates/s on average, with bursts of 1.3M/s, for 60 s. Machines and faults are the same, but the takeover and request
timeouts are the defaults, and the opening repeats every 10 s at the burst rate. The publishers take turns by themselves here, so the second power loss hit a
standby in runs 15 to 17, and the checker's reports for that failover are left out.

| Run | Commit | Feed | Epochs | Feed updates lost | Failover, ms | Result |
|---|---|---|---|---|---|---|
| 15, spinning daemons by mistake | 025ceea | 60,000 datagrams/s to each publisher | 32 | 2,312,904 | 137 | No other violation |
| 16 | 7519fed | The same | 40 | 7,545,146 | 122 | `epoch_stability`; 881 `content` reports, the checker's |
| 17 | a295ec9 | One send in 100 µs or more | 6 | 0 | 160 | No other violation |
| 18, where both power losses hit the active publisher | 2cf2f5d | The same | 3 | 0 | 65, 59 | No violation |

In runs 15 and 16 the feeder's own tunnel dropped packets (39,045 in run 15), so both publishers had hundreds of different feed gaps, and each handed over to the
other to avoid one. The fixed 10 ms for which a publisher held a gap was below this network's loaded round trip, so a host took about 12 snapshots.

Run 17 batches the feed. That is a lighter harness for the feed's path and no gain of the product, and the stream's load is unchanged. Only the five partitioned hosts had a gap, and
the median reader was live 99.2% of the time. Hosts missed 0.6% of the live updates. The failover is timed from the start of the power-off command, and
was 633 and 2,994 ms in run 14.

The `content` reports of run 16 were for definitions. The publisher marks one that follows lost updates in its reserved flags, and the digest compared those with the
feed's. `feed-gap-in-opening` gave the same reports on one machine, and none once the digest left those three bits out.

## At 1M updates/s

The same machines and faults, with 8 vCPUs for each publisher, one feed line and the batched feed of run 17. The feed is a constant 1M/s with a `burstiness` of 0.3, for 60 s.

| Run | Commit | Mean rate | Epochs | Feed updates lost | Failover, ms | Result |
|---|---|---|---|---|---|---|
| 19 | 952b502 | 519k/s | 3 | 0 | 179 | 1,180 P5 reports for a failover that was not due |
| 20 | 1bf3c82 | 1,017k/s | 3 | 0 | 108, 92 | No violation |

Run 19 repeated a file of 10 s, which ends with another 10 s of its refresh cycle, so half of the run was nearly idle. Its first power loss hit a standby: that publisher had
handed over after a feed gap in the opening. Run 20 plays a file of 60 s once, so it has one opening, where run 18 repeated it. Only the five partitioned hosts had a gap.
The median reader was live 99.7% of the time, with a p50 of 10 ms and a p99 of 33 ms. The checker's allowance for P6 was 48 ms.

## The publisher in a storm (P3)

On one machine, `nak-storm`'s hosts share the publisher's cores. Here the publisher is a linked, spinning handler on a machine of its own with 8 vCPUs, at 0b023f9. Three recovery hosts and seven
relays have 4 vCPUs each, and 49 other hosts 2. Twelve hosts have a reader. The network has no multicast, so every repair is unicast, which is heavier for the root than a real storm.

An nftables rule on each relay drops the same 16,384 of every 524,288 sequences, so all 59 hosts lose about as much as 2 ms at 10M/s. A ratio compares the intervals that begin with an outage
with those just before them. A control is the same run without the rule, and the two alternate. Runs last 16 s. The latency ratio is the worse of p50 and p90.

| Set | Run | Rate ratio | Latency ratio | p50 before, ns | p50 during, ns | Repairs, MB | Of those by the root, MB |
|---|---|---|---|---|---|---|---|
| A | Storm | 1.0001 | 1.00 | 200 | 200 | 821 | 102 |
| A | Storm | 1.0001 | 0.98 | 274 | 270 | 563 | 50 |
| A | Storm | 1.0001 | 1.89 | 233 | 233 | 661 | 58 |
| A | Storm | 1.0000 | 0.96 | 172 | 165 | 2,335 | 381 |
| A | Storm | 1.0001 | 0.91 | 173 | 158 | 545 | 47 |
| A | Control | 1.0000 | 0.97 | 217 | 210 | 180 | 17 |
| A | Control | 1.0001 | 1.01 | 164 | 166 | 1,438 | 304 |
| A | Control | 1.0001 | 1.13 | 244 | 245 | 86 | 6 |
| A | Control | 1.0000 | 0.96 | 178 | 168 | 723 | 126 |
| A | Control | 1.0002 | 2.21 | 179 | 187 | 170 | 28 |
| B | Storm | 0.9998 | 1.00 | 267 | 267 | 220 | 18 |
| B | Storm | 1.0000 | 1.41 | 229 | 271 | 301 | 18 |
| B | Storm | 1.0002 | 1.11 | 274 | 304 | 236 | 15 |
| B | Storm | 1.0044 | 2.71 | 314 | 333 | 330 | 39 |
| B | Control | 1.0000 | 1.01 | 284 | 287 | 61 | 7 |
| B | Control | 1.0000 | 1.10 | 251 | 249 | 49 | 4 |
| B | Control | 1.0000 | 0.98 | 318 | 313 | 34 | 1 |
| B | Control | 1.0005 | 1.16 | 306 | 321 | 135 | 12 |

Set A has 524,288 updates/s and a spinning sender. Its tunnels lost data by themselves, so its controls have storms too, at other times. In four of its runs, two of them controls, that loss made readers
blind for up to 2.4 s, which the checker reports under P4 because no fault explains it. Set B therefore has half the rate and a sleeping sender, and no violation. No run had a gap or a wrong answer.

**The rate holds, and these machines cannot show 5% of latency.** The median latency ratio is 0.99 against a control of 1.01 in set A, and 1.26 against 1.05 in set B. Controls alone range from 0.96 to 2.21,
because the p90 is tens of microseconds whenever something preempts the pinned thread. In three storms of set B the p50 rose by 6 to 18%, and in no control by more than 5%. So an effect is not excluded.
The tunnel that carries the root's repairs runs on the publisher's vCPUs, which a network card would not.

### A measurement that resolves 5%

The runs above had 16 storms or fewer and pooled their histograms, so one stall of the hypervisor decided a ratio. `bench/storm` has two storms a second. It divides each interval of 62 ms by the
last one before that storm, and reports the median of those ratios with its 95% confidence interval. The control is the interval as far before the baseline as the repair is after it.

Commit 68cd64e, with the cycle of the next commits. The publisher has 8 vCPUs, three recovery hosts 3, seven relays 2 and 49 other hosts 1. The stream has 262,144 updates/s with exponential gaps, and the sender sleeps.
Each storm takes 16,384 updates from all 59 hosts and causes 29 MB of unicast repairs, of which the root sends 2. Every host's reader checks every quote, and none was wrong. Two had a gap, both in run 1.

| Run | Cycles | Interval | Time in the call | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| 1, on a CPU with interrupts | 120 | Repair | 1.01 (0.99-1.04) | 1.00 (0.98-1.02) | 1.05 (0.98-1.10) | **2.22** (1.64-2.84) | **1.95** (1.40-2.66) |
| 2, the same, but only plain hosts lose data | 80 | Repair | 0.98 (0.93-1.00) | 0.99 (0.97-1.01) | 1.01 (0.92-1.07) | **1.86** (1.22-2.94) | **1.91** (1.29-2.90) |
| 3 | 200 | Control | 1.01 (0.99-1.03) | 1.00 (1.00-1.01) | 1.01 (0.99-1.02) | 0.97 (0.89-1.05) | 0.99 (0.95-1.03) |
| 3 | 200 | Outage | 1.01 (0.99-1.02) | 1.00 (1.00-1.01) | 1.01 (1.00-1.02) | 1.01 (0.94-1.09) | 0.99 (0.95-1.03) |
| 3 | 200 | Repair | 1.01 (1.00-1.02) | 1.01 (0.99-1.01) | 1.01 (0.99-1.03) | 1.01 (0.92-1.09) | 0.98 (0.95-1.02) |
| 4, without the rule | 160 | That of the repair | 0.98 (0.96-0.99) | 0.98 (0.97-1.00) | 0.98 (0.94-1.00) | 1.01 (0.94-1.07) | 1.04 (0.99-1.06) |
| 5 | 400 | Control | 1.01 (0.99-1.02) | 1.00 (0.99-1.01) | 1.01 (0.98-1.02) | 1.01 (0.96-1.07) | 1.02 (0.99-1.05) |
| 5 | 400 | Outage | 1.01 (1.00-1.02) | 1.01 (0.99-1.01) | 1.01 (1.00-1.01) | 1.00 (0.96-1.04) | 0.98 (0.96-1.02) |
| 5 | 400 | Repair | 1.02 (1.00-1.02) | 1.01 (1.00-1.01) | 1.01 (0.99-1.03) | 1.01 (0.95-1.08) | 1.01 (0.98-1.04) |
| 5 | 400 | The one after it | 1.02 (1.00-1.03) | 1.01 (1.00-1.02) | 1.01 (1.00-1.04) | 1.02 (0.96-1.06) | 1.01 (0.97-1.05) |

The rate ratio was 0.999 to 1.008 in every interval, which is the schedule's own variation. Run 5's baseline is 149 ns at p50, 238 ns at p90, 23 µs at p99 and 53 µs at p99.9.

**P3 holds if the publishing thread's CPU gets no device interrupts.** No median of runs 3 and 5 exceeds 1.045. Up to p90 the confidence intervals exclude 5% too; at p99, which is the timer tick and the hypervisor, they do not.

**Wrong guess:** that the root's reads of the cursor and the ring slow the publisher. In run 2 the root sent 12 MB instead of 259, and the tail doubled all the same. The thread was preempted 9,041 times in 35 s,
for 63 µs each, and its CPU took 9,021 interrupts of one virtual device. On a CPU without any it was preempted 10 times. The 1.26 of set B probably had the same cause.

| What a storm can touch | Why it stays below 5% |
|---|---|
| The cursor and the checkpoint, which the root reads for each request and probe | About 40 requests in a storm, and at most 50 probes a second from a host. Each costs one store a cache miss |
| The ring | The root reads slots that the writer has left, and that the sender has read already |
| The table | Only a snapshot reads it, and no storm needed one of the root |
| The publishing thread's socket | It gets only announcements, at a fixed rate. An active publisher is in no group |
| The sender's socket | It is read once in 200 µs, whatever arrives |

Nothing was changed in the product. Not measured: the full rate and multicast, which the tunnels do not carry, and the sender's own latency, which is the tunnel's here.
