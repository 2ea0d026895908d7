# Racing ring writers

**Problem.** With [a sender for each path](racing-senders.md), `paused-daemons` still had a remote p99.9 of 10 ms, because it also pauses the threads that write a ring. One pause of 10 ms that is
not hidden is 0.2% of a run, so a lock between two writers cannot meet the target: its holder is the paused thread about a third of the time.

Times are µs from the feed's arrival, on guests with 32 AMD EPYC vCPUs unless stated.

## The design

The **owner** is the thread that always wrote the segment. It keeps the table, the index, the cursor, the checkpoints and all of the protocol. A **helper** only stores slots.

- **A claim has the content.** A racer writes whole records, with their origin times, into its own log, and claims their positions with one compare-and-swap (`ClaimLog`). Whoever finds a claim unstored stores
  the same bytes from that log. The segment's format is unchanged.
- **Only what needs no decision races:** in-order plain updates, repeated definitions, new listings with the next id, heartbeats and clock bounds. For anything else the owner closes the log, and is the only writer, as before.
  It states what a racer may assume (`RaceTerms`) when it reopens, which it cannot do while a helper is inside a claim. So no claim rests on old terms.
- **The owner still sees every datagram.** A helper passes them on through a `DatagramQueue`, so holes, epochs, arbitration and the path counters have no second implementation.
- **The lead is bounded both ways.** A helper stays within a quarter of a lap of the owner. If it is paused inside a claim, the owner goes on alone, and waits only just before it would lap that claim.

`tests/model/claim_log_test.cpp` runs the real `ClaimLog` in every interleaving with up to three to five preemptions or stale loads, about a million executions, with non-temporal stores that only a fence orders.
Each of its 11 orderings and fences fails the check when it is weakened. `racing_threads_test.cpp` and `test_racing.py` pause real threads for 1 s, also under ThreadSanitizer, which does not see the slots' stores.

## Options

`deployed` at 005c971, with a temporary switch for each variant. Medians of four alternating runs; the hypervisor was busy in three, so only the p50 and p99 are comparable.

| Variant, each added to those above | Spinning threads | Local p50 | Remote p50 | Remote p99 |
|---|---|---|---|---|
| One thread for each stage | 26 | 13.0 | 45.7 | 481 |
| A second sender | 28 | 12.4 | 34.3 | 147 |
| Racing receivers, and claims on the publisher | 30 | 13.7 | 35.9 | 178 |
| The mirror's sender always reads line B | 30 | 17.0 | 40.3 | 215 |
| Either sender always reads line B | 30 | 16.7 | 40.4 | 216 |

Racing itself gains nothing without pauses, and costs about 1 µs. **Line B on the sending threads cost 3 µs locally and 4.5 remotely**, because it waited for sends of 15 µs, and sends waited for it. A fourth thread for it
needs 34 cores in `deployed`. So the owner now reads both lines, and the senders read the same sockets only while it has not polled for 40 µs. The time decides only who reads.

With that, in the one of four runs with a quiet hypervisor:

| Scenario | Local p50 | Worst local p99.9 | Remote p50 | Remote p99 | Remote p99.9 | Worst remote p99.9 |
|---|---|---|---|---|---|---|
| `deployed-single-path` | 11.4 | 84 | 43.3 | 305 | 497 | 539 |
| `deployed` | 11.4 | 161 | 31.6 | 126 | 183 | 203 |
| `paused-daemons` | 11.8 | 144 | 31.3 | 152 | 252 | 835 |

[The time table](time-tables.md#after-racing-ring-writers) has ten quiet runs. In the other three here, the guest waited 12 to 42 s for the host's CPUs. The remote p50 was then 4 to 9 µs lower with racing, and the worst reader's p99.9 was higher in two: four more busy vCPUs make such a host worse.

**The mirror thread is the default** on a spinning host with a mirror: a publisher's saves a quarter of the remote p50 and over half of the p99, and either kind hides pauses. A host that pins its writer has chosen its CPUs, and
an unpinned thread could take a reader's, so there it needs `mirror_cpu`. The scenario runner gives every default thread a core.

**Costs.** `deployed` needs 32 cores instead of 28. A claim makes two locked instructions and a fence, each of which waits for the earlier slots to leave the core. On a busy Xeon guest, the local p50 inside
a 10M/s burst was 32 to 40 µs with claims, against 15 to 20 without. So the publisher's own readers pay for the protection. Without a mirror thread, the path has one more predictable branch for each datagram, checkpoint and listing.

**A claim in runs.** At a constant 10M/s on the Xeon guest, a profile gave the publisher's owner 6.6 ns an update for passing claimed records to its writer one by one. In runs it takes 4.0, in one profile each.
The fill also stores its two bit-fields at once, and only a claim with a listing is scanned for symbols. In five alternating runs beside compilers, the local p50 was 8.9 µs (6.3-19.4) before and 7.5 (6.1-8.6) after, which is within the noise.
`drain_bench` has no mirror threads, and did not change.

## What failed

Local p99.9 with pauses of one publisher's threads, on the Xeon guest:

| Version | p99.9 | Cause |
|---|---|---|
| The helper drops a datagram that it cannot append | 6,900 to 9,700 | After any exclusive write it had a hole. The owner filled that only after the next datagram had been dropped too, so the helper never rejoined. The first guess, mid-day listings, changed nothing |
| It repeats that datagram until the owner has finished it | 121 and 186 | |
| The senders read the feed only during a stall; the owner lists instruments exclusively | 137 to 6,500 | The first pause falls into the opening, in which the log was mostly closed |
| Both racers list, with a Bloom filter of the symbols | 162 and 1,120 | The second run was not traced |

| Other change | Result |
|---|---|
| The owner fences before it applies its claim to the table | About 1 µs of waiting in each claim. With the table first, and claims of 256 instead of 128, the p50 in bursts fell from 55 to 38 µs |
| A record is built as a temporary | A store-forwarding stall: 1,850 samples instead of 550 |
| The helper refuses updates older than 20 ms, like the clock bound's horizon | On busy cores it stopped for the rest of a pause. It now extends the bound |
| Restartable sequences, or a mapping that the owner revokes | Not built. They would spare the owner its wait behind a helper that is paused inside a claim for over a lap |
| Lap tags in every word | Not built: the bounded lead needs no new format |
