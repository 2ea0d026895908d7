# Conflation in the subscriber

A reader of everything whose callback takes 1 µs can follow 1M updates/s. At 2M/s it falls behind, takes a snapshot and falls behind again, so it has no
fresh price when the market moves most. Reading an update into its table costs about 14 ns, so the ring is not the problem: one callback for each update is.

## Where to merge

| Option | Why or why not |
|---|---|
| In the writer, with a dirty set for each reader | The writer would load and store lines that readers change, which P3 forbids |
| The reader copies the segment's table when it is ready | About 2 ms for all instruments, twice `max_age`, and each copied entry is a cache miss for the writer |
| The program keeps its own dirty set | It works, but each program has to get the order, the time limit and the validity after a feed gap right |
| **The subscriber reads the ring first, then reports changed instruments** | The writer is not involved, and the slot loop is the ordinary one |

Only the last was built.

## Decisions

- **A FIFO by first unreported update.** A scan of a bitmap would need a cursor to be fair, and time for the unchanged instruments. The list is linked
  through one 24-byte entry for each handle, which also holds the first sequence, the count and the kinds. The order is checkable from outside: first
  sequences must increase.
- **A poll is bounded by time, not by a count.** The library cannot know what a callback costs, so it reads the clock before each one, and returns after 20 µs.
  A single pending change needs no reading.
- **Freshness belongs to the state.** An instrument may wait 400 ms for its turn. Its last update is then old, and its state still exact and current.
- **Invalid fields are cleared.** After a feed gap, a restated definition and status make a change fresh, while the stored quote predates the gap. A program
  that read `state.quote` without testing its bit would have traded on it.
- **Snapshots are queued too.** Otherwise a slow program's loop over 40,000 changed instruments in `on_snapshot` would cause its next gap. Quoting again
  after a stale period has the same problem, hence `request_change`. Holding all changes back while stale was considered, and would leave a monitor
  with nothing when its feed stops.

## Results

The quiet machine, with a floor of 16-42 µs. No run had a violation.

| Scenario | Measure | Runs |
|---|---|---|
| `conflating-readers` without `conflate` | `min_live_fraction` | 0.004, 0.006, 0.007 |
| `conflating-readers` | `min_live_fraction` | 0.9991, 1, 1, 1, 1, 1 |
| `slow-conflating-readers` | `min_live_fraction` | 0.9995, **0.9986**, 0.9999 |
| | Publisher's rate, slowed over unslowed intervals | 1.00, 1.00, 1.00 |
| | Publisher's latency, the same | 1.00, 0.97, 0.98 |

The run that missed 0.999 had one change to stale in its worst reader; its cause was not traced. On a busy development machine with a floor of 147 µs,
`conflating-readers` gave 0.986.

`bench/clients/run.py`, 10M/s, with callbacks that only check the value. The age of a change's quote at its callback, p50 in µs, median of three runs:

| Interface | 1,000 symbols | 40,000 |
|---|---|---|
| C++ `on_update` | | 0.4 |
| C++ `on_change` | 0.7 | 2.0 |
| C `on_change` | 0.7 | 2.6 |
| Python `on_change` | 2.0 | 6,500 |
| Python `read_changes` | 11 | 68 |

So a fast program pays up to 2 µs for conflation, which is one reason why it is off by default. Python callbacks of everything accounted for every update without a gap.
With `on_update` they missed 5.1 of 7 million in one run on the development machine.

## Checking it

The unit tests' model predicts each change exactly. A scenario cannot record a million changes a second for each reader, so it records one every 100 µs, with the
instrument's update count accumulated since the last gap. One lost change in 1,009 then shows in any later sample of that instrument. That bug is planted, as are a
wrong volume, newest-first order and a late deadline, and the checker finds all four.
