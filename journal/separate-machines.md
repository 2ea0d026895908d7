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

## The checker needs the feed's path delay

P6 counts from an update's arrival at the publisher's host, and the checker knew only when the feeder sent it. In bursts the tunnel
queued the feed for up to 85 ms. Publisher hosts now probe the feeder's machine every 10 ms, and the longest round trip (50 to 230 ms)
is the checker's allowance. That makes these runs a weak test of P6; the namespace scenarios test it to microseconds.

A later run had 38 P6 reports within 14 ms, each at most 5.1 ms over the limit, when the path stalled for about 74 ms and the longest round trip
was 69 ms: a probe sees only the rest of a stall. The rule is unchanged, and the pause between probes is now 1 ms.

## Relay balance

A host moved to the next relay after any 20 ms of silence, including the publisher's own silence at start-up or in a failover. Hosts
ended up on arbitrary relays. Now a host keeps its lease on its own relay, and drops the other once its own has delivered for 50 ms.
The seven relays then forwarded 2.2 to 3.3 GB each, in a run in which one lost power and one was partitioned.

## Changed and changed back

Across an epoch, `changed_instruments` compared content. A halt that began and ended inside the gap leaves equal content. Stamps now count
across epochs too.

## What limits the rate

The tunnels. A burst of 450k updates/s is 19 MB/s for each destination, and so 130 to 150 MB/s from the publisher and from each relay.
That already queues for 100 to 300 ms, and the 120,000 updates of the opening overflow the feed's path. Nodes used a third of their CPU.
