# The highest rate on one host

Twenty readers of everything held 50M/s against a target of 64M/s. [The rooflines](rooflines.md) blamed instructions, about 135 an
update in the writer and 110 in a reader, and proposed a slot in one AVX-512 register. That was half right.

## What the machine allows

Small loops on one core of the development machine, a 32-vCPU AMD EPYC guest at 3.1 GHz on a busy host:

| Loop | ns |
|---|---|
| Non-temporal stores of one slot, 16, 32 or 64 bytes at a time | 1.8-2.4, whatever the width |
| Reading one slot from memory, prefetched | 2.7-3.1 |
| A dependent load in 0.5 MB; in 2.5 MB; in 128 MB | 7; 200; 232 |
| Changing a Zipf-distributed entry: 64 prefetches, then 64 changes | 5.5, and 7.4 while also reading slots |
| The same, each prefetch 64 changes ahead | 3.8, and 5.0 |

So the store roofline is 2 ns, not the 5.6 that `ring_probe` had shown, and the width of a store does not matter to it. The L3 was of no
use at the time: a miss in L2 cost as much as memory. That is longer than copying a batch takes, so a prefetch within the batch is too late.

## Method

Separate runs of one build differed by a factor of two. So each variant was built as a shared library, and one process ran them in
turn, 61 times: write 262,144 updates in calls of 64, then read them with the benchmark's checks. The figures are medians of the ratio to
d879253, which took 11 to 16 ns for each half. They repeat within about 0.03. The writer's include the generator.

| Change, each added to those above | Writer | Reader |
|---|---|---|
| Loops that keep the stream state in registers, in AVX2 | 0.89-0.92 | 0.94-0.97 |
| The table trails the ring by 64 records instead of 16 | 0.77-0.82 | |
| With a backlog, instruments are prefetched one batch ahead | | 0.87 |
| Slots are prefetched during the callbacks, which have no other misses | | 0.78-0.82 |
| All of these (c7c7914) with SSE2 instead of AVX2 | 0.89-0.93 | 0.80-0.87 |
| Four batches in one poll (99f1c4a) | | 0.75-0.80 |
| A batch is applied after its last callback (b08de4c) | | 0.76-0.81 |
| The same with a query in each callback, against d879253 with one | | 0.83 |

AVX2 gains the reader 2% when the core's other thread seems idle and 7% when it is busy. With 100 instruments instead of 40,000 the reader
took about 1 ns less, so the misses are now mostly hidden and instructions are the limit again.

`WordLine<Width>` is a cache line in registers of either width, and the slot's logic is one template over it, which the
[memory-model tests](checking-shared-memory.md) run. A run of slots is dispatched at run time; single slots always take the portable
code. GCC 12 needed two things for that: no `const` local of the type, and a constructor compiled for AVX2. Without either it kept vectors on the stack.

A reader looks ahead only if the writer is 1,024 slots ahead. With a threshold of 128, readers at 52M/s spent 18% of their time on slots that they had
prefetched before the writer stored them.

Two more changes came from the profile of `max-rate-local`:

- When the publisher itself was late, every update looked old, and each reader measured its lag at each poll. That was 10% of all
  samples, and each load of the cursor stalled the writer further. A reader now measures at most 256 times in `max_lag`.
- A repeated definition ended the batch in both writer and reader. It now stays in the run; the reader compares the symbols afterwards, so
  their misses overlap. This was not measured by itself.

## What gained nothing

| Tried | Result |
|---|---|
| Quote and trade without a branch (9d73294) | Writer 0.79 against 0.82, reader 0.82 against 0.80. A first version was 3% slower in the writer |
| Entries of 192 bytes, to use every cache set | 0.80 and 0.78, against 0.80 and 0.78 |
| `PREFETCHNTA` for slots; `PREFETCHT0` for instruments; no second prefetch for a quote | Within 0.03 |
| Instruments 32 ahead; slots 256 ahead | 0.82; 0.81, against 0.78 |
| No look-ahead, since the callbacks now precede the changes | 0.85 against 0.76 |
| `PREFETCHT1` for instruments | Three times slower |
| Ordinary stores for an update after 2 µs of idle time (036a5c4) | p50 at 2,000/s 1.39 µs (1.15-1.49) against 1.38 (1.23-1.47) |

AVX-512 was not built. It would save about five more instructions of 85, and its stores are no faster.

## Near the writer

A temporary build switched the variant every 2 ms in one run with 20 readers. The host was busy: the ring alone had a p50 of 1.4 µs at 10M/s, and has
0.62 on a quiet one. The median reader's p50 in µs, for two runs:

| Variant | 10M/s | 256 updates at one instant |
|---|---|---|
| Each update is applied after its callback; reads of 1, 4, 16 or 64 slots | 2.56, 2.46 | 10.8, 10.4 |
| A batch is applied after its last callback | 2.50, 2.40 | 10.4, 10.2 |
| **Also 8 or 16 slots prefetched after a read, instead of 4** | 2.50, 2.40 | 10.1, 9.9 |
| Also reads of 1, 8 or 64 (d204fd8; the second run only) | 2.14 | 10.0 |
| Single slots only (the second run) | 3.20 | 23.0 |

Two later runs gave 2.14 against 2.53 and 2.03 against 2.27 for steps of eight against the first row, so they were taken. That was wrong
for a quiet machine, where nine alternating runs gave:

| 10M/s | p50, µs |
|---|---|
| Before this work (d879253) | 0.87 (0.82-0.93) |
| Steps of four, 4 slots prefetched | 0.96 (0.85-0.98) |
| **Steps of four, 8 or 16 prefetched** | 0.95 (0.81-1.00) |
| Steps of eight | 1.04 (0.98-1.07) |

The best step depends on what a cache miss costs. Four was restored (a24d7a7). The remaining 0.08 µs was lost somewhere between
d879253 and 6d364e6, and was not traced.

## The scenario's own cost

The feeder copied each update through a temporary and the state digest copied each state twice, and both waited for store forwarding
every time. The reader now hashes an update in its callback instead of copying it first. No digest or check changed. The digest of 40,000
states took 1.3 ms; eight interleaved passes, meant to overlap its misses, took 2.3; one pass with prefetches takes 0.75.

## Result

A quiet 32-vCPU machine, three alternating runs. The later commit still had steps of eight.

| | d879253 | ae699e4 |
|---|---|---|
| Unpaced writer without readers, M/s | 74 (73-76) | 86 (85-88) |
| One reader's backlog, ns an update | 12.3 (11.8-12.6) | 11.5 (11.1-11.5) |
| 64M/s offered to 20 readers for 1 s: published, M/s | 52 (49-57) | 64 (54-65) |
| The same: gaps | 20 (1-46) | 113 (5-113) |
| 256 updates at one instant, p50, µs | 9.2 (8.7-9.2) | 8.6 (8.6-8.7) |
| 2,000/s, p50, µs | 0.79 (0.74-0.86) | 0.81 (0.78-0.94) |
| `max-rate-local`, searched from 24 to 80M/s in four steps | 25.9 in one run; none held in two | 30.1 (27.9-30.1) |
| `lapped-reader`, p50, ms | 2.94 (2.82-2.95) | 2.41 (2.28-2.65) |

The target is missed. At 43.8M/s the scenario's publisher now keeps up, but its readers had 0, 2 and 9 gaps, and the run without one had blind readers.

One reader alone takes 11.5 ns, which would be 87M/s, and yet twenty fall behind at 64M/s. So the next limit is something that they
share. Memory bandwidth is the likely one: readers that have drifted apart each fetch every slot, which is 82 GB/s at 64M/s, before their own
states. That was not measured. If it is right, the next step is a smaller slot and not fewer instructions.

The search also found a bug. The hysteresis that delays `kLive` had no end, so a reader that stayed barely fresh with a backlog was stale for
1.07 s without becoming blind. It now reports `kLive` at that deadline (8eff478).

## The limit is shared cores, not memory bandwidth

`scaling_probe` gives each thread either a pass over a 128 MB ring, far from the other threads, or 96 additions that use no memory. Nanoseconds a step for the
median thread, in the one run of five that did not wait for the host's CPUs, and over all five:

| Threads | Reading a slot | All five runs | Arithmetic | All five runs |
|---|---|---|---|---|
| 1 | 3.3 | 3.2-5.3 | 8.3 | 7.7-13.8 |
| 10 | 4.1 | 4.1-6.9 | 8.4 | 8.4-13.9 |
| 20 | 5.3 | 5.3-14.7 | 15.1 | 14.1-15.9 |

Twenty threads read 240 GB/s, three times what 64M/s needs. But arithmetic runs at 55% of its speed, because most threads then share a core. So the guess was
wrong, and the slot stays as it is. The publisher also shares one: offered 64M/s, it published 58 to 59M/s in the quiet runs, whatever its readers did.

## The cost of recognizing a repeat

[Feed admission](feed-admission.md) first hashed every update, to tell a repeat from a restart. Unpaced writer without readers, in M/s, over seven alternating runs on a
busy development machine:

| Variant | Median | Best |
|---|---|---|
| 7e4c913, which keeps nothing | 83.9 | 97.8 |
| A digest of each update | 50.3 | 76.9 |
| **Copies of the newest 2,048, and digests of the opening and of every 1,024th** | 60.7 | 89.6 |

The runs have two levels, depending on whether the core is shared, so the best runs compare better than the medians. The remaining 8% is the price of that safety.

## A stale reader followed the writer

A profile of 20 readers at an offered 80M/s had 3.4% of their samples in `read_last_state`, which a stale reader calls at each check of its segment and before each snapshot. It read past the cursor
until it met an unwritten slot, for a writer that died in a commit. Behind a running writer each slot is a cache miss, during which the next is written, so the loop could last a whole lap.
[The sender](tail-latency.md#the-senders-batch-stayed-open) once had the same fault. The loop now ends at the writer's next commit.

Its gain is within the range between three alternating runs, and it stays because it bounds the call:

| Measure | Before | After (f048622) |
|---|---|---|
| A stalled reader is live again at 10M/s, p50, ms | 1.36 (1.29-1.41) | 1.25 (1.25-1.38) |
| The same at 30M/s | 1.59 (1.59-1.79) | 1.49 (1.26-1.87) |
| `lapped-reader`, p50, ms | 2.53 (2.41-2.54) | 2.35 (1.42-2.41) |
| 64M/s offered to 20 readers: published, M/s | 54 (53-55) | 55 (53-64) |
| The same: gaps | 8 (1-16) | 9 (9-71) |

## A longer lag of the table

In that profile the generator, the slots and the table each took about a quarter of the publisher's time. A third of the table's time is the first load of an entry, so its prefetch seemed late:
the lag is 64 records, and each checkpoint ends it. Unpaced writer with 20 readers, over seven alternating runs:

| Variant | M/s |
|---|---|
| The product: a lag of 64, and a checkpoint every 512 records | 51 (49-59) |
| A lag of 128 | 56 (48-73) |
| A checkpoint every 4,096 | 54 (50-59) |
| Both | 57 (51-69) |
| The product, with 256 updates a call instead of 64 | 55 (53-63) |

The ranges overlap, and both changes lengthen the replay of every snapshot, so neither was taken. Without any table the writer would reach about 70M/s on a shared core, where a reader's 14 ns
are the same limit.
