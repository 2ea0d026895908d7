# A relay joins what it receives before it forwards it

## Problem

The first run of the `unicast-relays` scenario (2 relays, 6 other hosts, 2M updates/s with 10M/s bursts) failed with
seven `unjustified_blind` violations and 48 blind reader-seconds. The timelines showed the relays' own readers going
stale 3 ms after the start, before any fault, and recovering only through snapshots.

A relay forwarded each received batch unchanged, with one send for each lease. The publisher batches naturally: it
sends whatever accumulated during its previous sends, so with two relays it makes a batch about every two send times.
A relay with three leases needs three send times for that batch. It therefore falls behind at any rate that keeps the
publisher's sender busy, and a backlog does not make its batches larger. The deterministic simulation could not show
this, because a send costs it no time.

## Options

| Design | Result |
|---|---|
| Forward each received batch (the parent of the commit that adds this entry) | Never catches up; blind |
| Concatenate the received datagrams | Not built: `UDP_SEGMENT` needs equal sizes, and short datagrams differ |
| Forward from the relay's own ring, like a publisher's sender | Not built: a loss at the relay would stop its hosts until its repair |
| Encode the updates again into full datagrams, and send at a timer poll that follows no new data | No violation; remote p50 142 us, because timers run only every 40 to 80 us |
| The same, sent as soon as the live socket is empty, or after 100 us | No violation; remote p50 92 us. Chosen |

The latencies are single 3 s runs without faults, on a shared 32-vCPU machine. With the scenario's faults, blind time
fell to 1.0 reader-seconds (the readers on the stopped relays) and the longest recovery from 2.2 s to 0.13 s.

Encoding again rounds an origin time down by at most 64 ns more, which only makes a price look older. A heartbeat that
updates follow is dropped.
