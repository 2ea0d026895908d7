# Replay or snapshot, as lag grows

A reader that is behind but not lapped can replay the ring, or report a gap and copy the table. Replay loses nothing and
takes time in proportion to the lag. A snapshot takes constant time and loses the individual updates.

One reader of 40,000 instruments at 10M/s sleeps repeatedly. The time is from waking to live, in ms, as the median and range
of three runs' p50, at 85e7faa on a quiet 32-vCPU AMD EPYC guest.

    bench/local/compare --columns recovery_p50_ns "furlong --replay-until-lapped" "furlong --max-lag-us 500" \
        -- --readers 1 --stalled-readers 1 --stall-ms LAG --sample 1000

| Lag, ms | Replay | Snapshot |
|---|---|---|
| 2 | 0.41 (0.41-0.41) | 1.6 (1.5-1.6) |
| 5 | 1.1 (0.9-1.2) | 1.5 (1.5-1.8) |
| 20 | 3.7 (3.5-4.7) | 1.7 (1.7-2.1) |
| 45 | 8.1 (7.7-10.4) | 2.1 (1.7-2.2) |

On time alone the snapshot wins from about 8 ms of lag: two updates for each instrument. With a callback that reads the clock, replay
took 1.6 ms for a lag of 2 and 4.1 ms for 5 (at 635bcdb), so there it wins from 2 ms. The default
`max_lag_ns` is nevertheless 50 ms. Virtual machines deschedule a healthy reader for up to 13 ms, and a limit below that would
turn each such stall into lost trades for a program that did nothing wrong. It is told that it is stale during the replay,
so the cost is time and never a wrong price. A program that needs only the latest state should set 2-10 ms.

Three rules keep the choice from going wrong:

| Rule | Without it |
|---|---|
| A backlog of 8,192 records or fewer is replayed whatever its age | At a low rate, a pause would cost a gap for a few updates that replay in microseconds |
| The time that the last snapshot and its callback took is allowed on top of `max_lag_ns` (bab6c3d) | With 1.5M instruments that time was 170 ms, so each snapshot ended too late and the reader stayed blind |
| Live needs an empty backlog or half of `max_age` to spare (1557bde) | A barely fresh reader became stale during its own `on_status` callback, at every poll, and never gained |

## The snapshot's own time

A lapped reader, from waking to live (`--stall-ms 120 --ring-slots 1048576`):

| Change | Before, ms | After, ms |
|---|---|---|
| Entries copied by word pairs, symbols compared inline (6b41881) | 2.82 (1.84-3.21) | 1.82 (1.80-1.98) |
| The segment in [huge pages](huge-pages.md) (3721bb2) | 2.16 (2.03-2.75) | 1.90 (1.74-2.03) |
| Prefetches, huge pages for the state, and no second pass to list the changes (fff108a to 85e7faa) | 1.92 (1.43-2.16) | 1.57 (1.52-2.13) |
| A prefetch distance of 48 entries instead of 16 (e0e249c; on a busy host) | 1.87 (1.61-1.90) | 1.56 (1.47-1.80) |
| The last two together, on another machine | 1.44 (1.38-1.98) | 1.72 (1.57-1.90) |

So only the first change is certain. The others are within the range between runs.

Two later changes, on a busy machine, in sets of five and of seven alternating runs. Both sets have the same order, but their ranges overlap:

| Build | First set, ms | Second set, ms |
|---|---|---|
| Before | 2.42 (1.82-2.49) | 2.33 (1.82-3.70) |
| One inlined mark of a changed instrument for each entry | 2.26 (1.98-2.46) | 2.05 (1.49-3.87) |
| The replay prefetches 16 records ahead from a slot's first word, and skips the lookup of an id that is its own handle | 1.79 (1.65-2.79) | 1.70 (1.44-2.95) |
