# Stale causes, true histograms and the event history

## Problem

A reader that was paused for 300 ms of 16 s had a true p99 of 139 ms, and exported one under 4.2 ms: the histogram had one sample a
batch, and a backlog is a few large batches. A stale reason was a gauge, so a query after 697 short stale periods returned nothing.

## Histograms

A clock reading for each update would cost about as much as delivering it. Instead, the clock is read once after a batch's callbacks, which
are taken to be equally long. Ages in ring order are nearly sorted, so a binary search finds the end of each bucket's run. Updates that a gap
skipped count until their snapshot, with their times from the ring, or evenly spaced if it was lapped. For a filtered reader their number is
an estimate, from its share of the stream before the gap.

`bench/local/compare`, alternating, on 32 idle EPYC cores. Each cell has the range of three medians of three runs:

| Measure | Before (2941269) | With a copy of each age (08a95da) |
|---|---|---|
| Reader's time per update at 10M/s, polling every 100 µs | 39.9-40.4 ns | 40.9-41.4 ns |
| The same with 1,000 instruments | 4.5-4.6 ns | 4.5-4.9 ns |
| Median reader's p99.9 at 2M/s | 50-55 µs | 52-62 µs |
| Median reader's p99.9 at 10M/s | 55-73 µs | 63-113 µs |

That version copied the ages, so that one clock reading served all batches of a poll. It cost 2%, so the product now counts each batch in place.

We expected that to remove the cost. It did not. Against 2941269, five alternating runs gave 45.4 and 46.3 ns an update, but the machine drifted by
15%, and other changes lay between the commits. So we compared 0672f01 with itself, after replacing `record_batch` by one sample a batch and no
clock reading. Each cell has the median and range of ten alternating runs of `furlong_fan_out` with 20 readers, or of `update_cost`:

| Measure | One sample a batch | Every update |
|---|---|---|
| One reader's time per update in a backlog, `update_cost` | 9.62 ns (9.35-10.08) | 9.84 ns (9.66-10.23) |
| Reader's time per update at 10M/s, polling every 100 µs | 43.8 ns (42.3-46.5) | 46.0 ns (43.9-48.8) |
| The same with 1,000 subscribed instruments | 5.0 ns (4.5-5.8) | 5.1 ns (4.7-6.0) |
| Median latency at 2M/s | 0.71 µs (0.65-0.76) | 0.74 µs (0.65-0.79) |
| Median latency at 10M/s | 1.00 µs (0.91-1.08) | 1.09 µs (1.02-1.15) |
| Median reader's p99.9 at 2M/s | 55 µs (44-2,108) | 54 µs (47-1,953) |
| Median reader's p99.9 at 10M/s | 68 µs (56-741) | 83 µs (54-815) |

The p99.9 shows no difference beyond the noise. The cost per update is 2 to 5% higher, which misses the aim of no measurable loss. It is
largest near the writer, where batches are short, so we attribute it to the clock reading after each batch. Without that reading, a slow callback
looks like a program that did not poll, and the updates behind it look early. We kept it.

Since then, up to eight single slots [share that reading](subscriber-path.md#a-batch-that-is-delivered-while-it-is-read), and it no longer waits for the states' cache misses.
A temporary build of 9060fb2 switched the whole histogram off and on every 2 ms, in five runs. It added 2.8% to the p50 at 10M/s, where it had added 9%; 0.8% at 2M/s; and 2.5% for 256
updates at once. A reader that polls every 100 µs took 36.7 ns an update (35.6-37.1) against 35.0 (34.6-35.8) in seven alternating runs. So the loss is smaller, and still measurable.

From an installed build, with a reader paused for 300 ms of 4 s:

| Reader | True p99 | Its exported bucket | True p99.9 | Its exported bucket |
|---|---|---|---|---|
| Replays its backlog | 249 ms | 134-268 ms | 297 ms | 268-537 ms |
| Is lapped, and takes a snapshot | 260 ms | 134-268 ms | 298 ms | 268-537 ms |

## Causes

A reader cannot ask anybody, so its host's writer puts what it knows in the segment's flags. If the segment is fresh, the cause is the reader.
The first diagnosis of a period is usually `no_data`, because the evidence comes later, and the last is usually the recovery. So a period takes
the cause that explains most of its time.

A process cannot tell a stop signal during a callback from a slow callback. The writer's monitor thread sees the process's state, and leaves a
marker file that the reader checks only after it was stale.

Six incidents of 300 ms with a `max_age` of 50 ms (`tests/incidents`) each got their own cause. The periods began 48 to 61 ms after the fault, and
lasted 241 to 259 ms.

"A fresh segment means a slow reader" blamed an idle reader's callbacks when a record was written between its deadline and its next poll. That first diagnosis is now `no_data`.

Another guess was wrong: that a diagnosis may always read the ring. During a gap the reader can still refer to an unmapped segment.

## History

Readers append to a ring in their statistics file, with no system call. The writer's monitor thread copies the events ten times a second to a file of
fixed-size records. A rotated text log was rejected without a trial: a period that lasts must be extended in place, and a flapping reader must
not displace the day's other events.

## A reset that was not named

The test of a reset's cause failed in 9 of 160 runs on a loaded machine, and the product was wrong each time. A reset starts an empty epoch, and the
next message starts another, which is less complete, so a host waits about 60 ms for a better one. A host that had entered the empty epoch reported
`feed_silent` for that time. One that had not reported packet loss, which a change of epoch turns into `publisher`. Both are now symptoms of a
reset if the period has one, and a conflict outranks the reset that ends it. Then 150 of 150 runs passed.

The same histories had a gap that began 18 minutes earlier: the empty epoch has no origin time, and its age was the histogram's limit.
