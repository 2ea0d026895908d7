# Checking every update without disturbing the measurement

## Problem

A scenario must check every update of every reader, and in the same run measure a p50 of about 1 us at 10M updates/s.
It must also fit 1,200 readers, survive `SIGKILL`, and work for 30 minutes. All timings below are from a shared 32-vCPU
machine, so they are ranges over repeated runs.

## What a reader records

| Option | Verdict |
|---|---|
| Log every update | Not built: 48 bytes x 50M updates x 20 readers is 48 GB for a 5 s run |
| Each reader compares with the feed file | Not built: every reader streams the file through its cache, and separate machines need a copy |
| A chained hash of the updates | Not built: the checker would need a pass for each subscription, 1,200 x the trace |
| A sum of hash(feed sequence, update), and an order check in the reader | Chosen |

A sum can be split by range and by instrument. The model keeps a running sum for each instrument, so one pass over the
trace serves any number of subscriptions, and a checkpoint costs one addition for each subscribed instrument. A reader's
record is about 1 MB for 50M updates, nearly all of it the 40,000 symbols.

The hash takes the feed sequence, not the stream sequence. That makes the expected sum independent of epochs, and turns
"no number has two contents" into a comparison of each epoch's offset between the two, across readers.

The sum cannot say which update was wrong. Checkpoints every 100 ms narrow it, and so far the range has been enough.

Feed gaps needed two additions. A state digest covers only the valid fields, and the reader lists its validity bits when
they are not the obvious ones, so the checker can hash the true state under the same mask. And a gap can take a
definition, after which that instrument's updates are rightly not delivered; only then does the checker read the range
again for that reader.

## Timestamps

The feeder writes the scheduled time into `source_time_ns`, with the lowest bit marking a burst. A reader then needs
neither the file nor the start time. Latency counts from the schedule, so a stalled publisher is charged for every
update that it delayed.

One thread wrote 4,096 updates and then polled them. The handler's cost, over one that only adds a field:

| Handler | ns for each update |
|---|---|
| Digest, clock reading and histogram in each callback | +27 to +45 |
| Digest in the callback; one clock reading after the batch (021905d) | +7 |
| The same with a cheaper hash, and one histogram increment when a full batch falls in one bucket (372d719) | +5 to +7 |
| The callback only copies; hashing follows the clock reading (61ff1b4). Chosen | +2 to +8, and up to +13 in the noisiest run |

Since 8b4c121 a reader that is less than 3 µs behind reads the clock in each callback. One reading for a whole poll had charged every
update for those after it, which was about half of a p50 of 2 µs.

The last three are equal within the noise. The guess that the hash dominated was wrong: it is under 2 ns. Half of the
loop is the cache miss on the instrument's state, and any longer loop body overlaps fewer of those misses. The last form
was kept because it moves the hashing out of the measured latency. A poll also costs about 45 ns more.

So the highest rate of `max-rate-local` is that of a reader with a few nanoseconds of work for each update.

Two costs that would have shown in the tail:

- Recording the 40,000 symbols at the first checkpoint is a write of 1 MB in every reader. They are now written 256 at a
  time, unless a snapshot needs them.
- A snapshot's digest takes 0.55 to 0.9 ms for 40,000 instruments, and is part of every reported recovery time. About
  40% of it is `get_last_state`. A branch-free hash with half the multiplications gained nothing. Digesting only some
  snapshots was rejected: a wrong quote is soon overwritten, so nothing later would reveal it.

## Freshness

Checking each fresh answer would need a log of all of them. The reader instead keeps those most likely to be too old. It
learns an answer's age when the next update arrives with its scheduled time, so for a full subscription it keeps exactly
the oldest. It also keeps the last answer before each stale one, and queries after `SIGCONT` before it polls.

`Delivery::is_fresh` depends on when it is called, so the checker tests its deadline, which needs no lucky timing.
`max_fresh_age_ns` is 999,024 in nearly every run with a limit of 1 ms: the machine stalls some reader, and the client
keeps 1/1024 of `max_age` in reserve.

For a UDP feed the scheduled time is not the arrival time. A descheduled feeder sends old updates that are rightly
fresh, so it logs its send times. The log includes heartbeats, which gives the rule for a dead feed: no state is newer
than the last message.

## Deadlines on a loaded machine

A rule such as "blind is reported within 1 s" fails on a correct reader that was not scheduled. Each event therefore
carries the time before the previous completed poll, and the rule is that no poll began after the deadline without
reporting. The same time marks the start of a paused reader's outage, which it cannot report until it resumes.

The one false violation so far came from starting the first stale period in the reader's constructor. With 60 hosts
starting at once, the first poll came over 20 ms later.

## The checker's cost

| Run | Time |
|---|---|
| 50M updates, 20 readers, always 8 threads (5509a7e) | 1.4 to 1.8 s, and 8 to 9 s of CPU |
| The same on one thread | 0.65 to 1.45 s |
| The same, with the model's entries prefetched | 0.63 to 0.66 s |
| 10M updates, 1,200 overloaded readers, 46,000 snapshots, 8 threads | 4.5 s |

Each thread makes its own pass, so with few readers more threads only competed for the cache. Their number now follows
the cost of the readers' claims. The pass is about 11 ns an update, which extrapolates to one minute for 30 minutes of
trace. The feed file is looped, so memory does not grow with the trace.
That is a valid feed, because definitions and refresh updates set absolute values.

## Planted bugs

One binary holds all of them, each behind an environment variable, so the client is compiled once more and not once for
each bug. A patch that no longer matches fails its test and not the build.

A reader is inside a slot for nanoseconds, so removing the second version check alone would rarely show. A second patch
holds the reader there for 20 us. With only that patch there is no violation; with both there were 113 to 137 in 3 s,
and 24 on one core.

## What it found in the product

- A relay could not keep up with more leases than the publisher has relays: `relay-batching.md`.
- A standby could not keep up with a constant 10M updates/s: `standby-state.md`.

Both were failures of throughput that became broken promises, which a simulation without a cost model cannot show.

## Live without prices

A standby was paused for 300 ms and the active publisher killed 10 ms later. Every reader ended live with 129,957 missing fields, and the run passed,
because any run with a UDP feed was allowed feed gaps.

Asking the publishers' counters who had a complete state would trust the product. The rule `lost_state` uses only the records and the fault
schedule: if some reader was complete at a time since which one publisher ran with its whole feed, the cluster had every field. That run then
failed with three violations, before the election was changed.

`epoch_stability` allows four new epochs in 2 s under constant faults, not none: with a takeover timeout of milliseconds, a stall of the machine
is a legitimate cause. The fault that it is for gave ten.

The list of violations had one limit of 200, which 1,200 readers' missed deadlines filled. Each rule now has its own.
