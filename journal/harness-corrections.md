# Corrections of the scenario harness

No correction is a gain of the product. A comparison with 27ef8a3 cherry-picks these commits onto it, so that it has the same harness on both sides. Their conflicts are only in the journal, and the last one's option `answers_clock_probes`, which stays out.

| Commit | Change |
|---|---|
| b459e72 | Capture the feed's arrivals with a packet socket |
| 3f87033 | Keep the feed's own source times in scenarios |
| 2796b56 | Report a scenario's bytes for each update |
| 4383ec8 | Run a scenario on separate machines, and show where its time goes |
| 9347e0e | Add scenarios for narrow unicast links, paused threads and the limits |
| 67ff451 | Keep the scenario for real machines apart from the emulated ones |
| c8cdb04 | Round scenarios' feed times to a small part of max_age |

## The tap stalled the feed

The tap was a second UDP socket on the feed's groups. The feeders were then preempted by `ksoftirqd` in `dst_destroy` about 40 times a second, for up to 5 ms. By inference, a second socket
disables early demultiplexing, so the kernel allocates a route for each packet and frees them in batches. The backlog then reached the publisher at about 50M updates/s.
A packet socket has no such effect. A firm's capture program would cause the same stalls, so `furlong doctor` reports a second socket.

## Source times were scheduled times

The feeder overwrote each `source_time_ns`, so that a reader could take its latency from the update. A replay of real ticks then lost its own times, and any codec saw perfectly regular ones.

| Option | Result |
|---|---|
| Each reader maps the feed file | Not built: 48 bytes of memory traffic an update, for each reader |
| A file of scheduled times, indexed by feed sequence | Chosen: 8 bytes an update, read after the clock, and only twice for a batch of a backlog |

A repetition of the file advances its source times by its duration, because a publisher treats a step back as a restarted source. The generator's own source times are still its schedule,
in ns, so a codec must also be judged on real ticks (`--feed`). A conflating reader's latency is now the age of a change's last update, where it was that of its quote.

## Feed times were rounded to 1 ms

Two lines, or two linked handlers, must give an update the same feed time, so the feeder rounds its scheduled time down. Once [an age counted from the feed time](feed-rules.md), a step of 1 ms
made every reader of `deployed` stale 5,000 times in 5 s. The step is now 10% of `max_age` for a line and 2% for a linked handler. A finer one would split more sends.
The baseline below predates this change.

## The new baseline

`deployed`, in ten alternating pairs on an idle guest with 32 vCPUs. No run had a violation or an undelivered update. Times are in µs from the feed's arrival, in the order of the runs.

| Measure | Harness | Median | Runs |
|---|---|---|---|
| Worst local p99.9 | Old | 562 | 1,952; 346; 1,486; 701; 422; 3,842; 1,260; 208; 217; 352 |
| | Corrected | 328 | 436; 2,661; 730; 388; 243; 587; 142; 150; 200; 268 |
| Worst remote p99.9 | Old | 1,064 | 2,132; 9,832; 1,598; 799; 560; 3,936; 1,329; 563; 787; 559 |
| | Corrected | 435 | 786; 2,864; 503; 513; 368; 840; 256; 255; 315; 366 |
| Worst local p99.9, from the schedule | Old | 1,041 | 2,269; 715; 1,520; 978; 935; 3,855; 1,331; 1,085; 998; 859 |
| | Corrected | 347 | 464; 2,679; 754; 410; 264; 608; 173; 173; 221; 284 |
| Changes to stale | Old | 30 | 71; 99; 22; 45; 32; 27; 35; 16; 19; 21 |
| | Corrected | 10 | 6; 39; 10; 32; 10; 10; 3; 2; 5; 17 |
| Empty loop's p99.9 | Corrected | 39 | 43; 51; 57; 39; 38; 28; 41; 37; 36; 34 |

An update takes 25.6 bytes, and the publisher's host sends 52.3 with its mirror. The latency from the schedule is now about 20 µs above that from the arrival, so the feeders no longer stall.
An earlier probe of the tap alone, on another guest, had a local median of 82. This guest was noisier, most of all in its first runs; compare only alternating runs.

The schedule file has no measurable cost. In six more pairs, the tap's commit alone and the whole harness had a local p50 of 11.5 and 11.5 µs, and in the three quiet pairs a worst local p99.9 of
191; 158; 173 and 682; 183; 160 µs. In the other three the hypervisor was busy, and both had 0.9 to 8 ms.

`paused-daemons` had a worst p99.9 of 9.5 ms locally and 14.0 ms remotely, as medians of six runs without a violation or a failover.
`unicast-design-load`, without relays and beside other work, collapsed: the typical update took 4.9 s.
