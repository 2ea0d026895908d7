# Python batches: where one ends

## Problem

A Python callback cost about a microsecond ([now less](python-callbacks.md)), and the stream has 10M updates/s. NumPy batches
remove the cost for each update, but a batch is a stretch of time: it must say truthfully how fresh it is and how it is
ordered against gaps and snapshots, and its first update ages while it fills.

## Measurement

`bench/clients/run.py`: one publisher at 10M quotes/s, Zipf over 40,000 instruments, default `max_age` (1 ms), one
unpinned reader that checks each price against its sequence and the count against the publisher's. Latency runs from the
scheduled time to Python code. The 32-vCPU machine was busy (load 15 to 90), so only p50 and p90 compare designs.

## Order of events

A batch could carry a list of events with row indexes, or end at the first event. It ends: then all rows have one epoch,
and the subscriber's state is exactly that at the end of the batch, so a program that mirrors the state can copy it when
it sees a snapshot. The C++ poll is left by an exception, which it already allows for, and which costs a few microseconds
for each event. Rows are 80 bytes with no overlapping fields, so no column ever shows another kind's bytes. The 40-byte
union was not tried.

## When to stop reading

p50 in microseconds, subscribed to everything, with spinning waits; each figure is one run.

| Rule | p50 | p90 |
|---|---|---|
| 1. Until a poll is empty, or any event | 1,110; 1,065; 1,046 | 2,350; 1,992; 1,243 |
| 2. As 1, but becoming live does not end a batch | 88; 119; 61 | 10,170; 253; 125 |
| Rule 2 after readers changed to polling one slot at a time | 310; 771; 126 | 980; 1,436; 306 |
| 3. Until the newest origin time passes the time of the call (alternated with the row above) | 16; 66; 60 | 40; 195; 179 |

**Rule 1 had a stable state at a lag of exactly `max_age`.** The first guess, that large batches were slow to allocate,
was wrong: the median batch had 320 rows, and over a tenth were empty. A reader that is catching up becomes live when the
last update of a poll is just fresh. That event ended the batch, 12 µs of Python made the next update stale, and that event
ended the next batch. Rule 2 reports the change to live after the pending updates. Stale and blind are never deferred.

**"Until a poll is empty" fails both ways.** On a busy stream a reader that follows the writer slot by slot never has an
empty poll, so batches filled towards `max_count` (1.6 ms of updates). With a small subscription, a poll can be empty
while updates are pending behind a heartbeat or unsubscribed slots. Rule 3 reads what was pending at the call, and judges
progress by sequence and origin time. It also took 1,000 symbols from 18-28 to 9-11 µs. Python's `poll` uses the same rule.

## Result

| Reader | 10 symbols (90,000/s) | 1,000 symbols (250,000/s) | Everything (10M/s) | Highest rate |
|---|---|---|---|---|
| C callbacks | 0.8 µs | 0.8 µs | 0.8 µs | 40M/s held, the highest tried |
| Python batches | 7 µs | 9-11 µs | 16-66 µs | Saturates at 13 to 22M/s, by machine load |
| Python callbacks | 1.8 µs | 1.8 µs | Gaps and exact snapshots | 0.8 to 1.4M/s |

No run had a wrong update, or a missing one without a gap. The benchmark's own NumPy code matters: a boolean mask over a
field of the structured array showed as one `memmove` an element in the profile. The GIL is kept while there is work,
because getting it back from a busy thread takes 5 ms.

## Copying a batch

On a busy machine, one run of three at 10M/s fell to 6.4M/s and took snapshots, so the margin above was too small. The
`memmove` for each element had been blamed on the benchmark, and that was at least partly wrong: pybind11's array
constructor with a pointer has NumPy copy the rows, which for a structured type goes field by field. The binding now
allocates the array and copies one block. Three alternating runs of 1 s, subscribed to everything:

| Copy | p50 at 10M/s, µs | p99 at 10M/s, µs | Delivered of 40M/s |
|---|---|---|---|
| By NumPy | 13, 17, 73 | 70, 85, 4,011 | 23.1M, 25.2M, 23.1M, with gaps |
| One block | 4.1, 4.3, 4.9 | 42, 42, 59 | All, with no gap, but at a p90 lag of 23 to 65 ms |

## NumPy 2, and threads at exit

pybind11 below 2.12 reads a dtype's item size from a struct field that NumPy 2 has moved, and computes default strides from it. With
pybind11 2.10.3 and NumPy 2.4.6, six of the existing batch tests failed, and nothing raised. Requiring pybind11 2.12 would have excluded
Debian 12, and refusing NumPy 2 most users. The array now gets an explicit stride, and the whole suite passes under NumPy 1.24 and 2.4.6.
Debian 12 has only NumPy 1, so the regression test overwrites that field while it reads a batch.

An exiting interpreter calls `pthread_exit` in a daemon thread that asks for the GIL. That unwinds the stack, and pybind11 asks in a
`noexcept` destructor, hence the SIGABRT. Letting the unwinding pass would release Python objects without the GIL, so the thread catches it
and blocks until the process ends.
