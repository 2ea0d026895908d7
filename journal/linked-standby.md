# A linked standby that keeps up

A linked standby's one thread runs the handler, applies the feed to its own table, and receives the whole stream. At 7e4c913 it also
read sockets in every `poll`. `linked_standby_bench RATE UPDATES_PER_CALL` runs the documented loop in two handlers, and then freezes
the active one. All figures are from a busy development machine: medians of three alternating runs, with the range.

| Build | Feed | Lag, p50 | Takeover |
|---|---|---|---|
| 7e4c913 | 2M/s, 1 a call | 901 ms (885-978) | None, although it said ready |
| 7e4c913 | 10M/s, 8 a call | 753 ms (722-1,056) | None, although it said ready |
| Now | 2M/s, 1 a call | Under 1 µs | 52 ms (51-52) |
| Now | 10M/s, 8 a call | 1 µs (1-2) | 56 ms (55-57) |

`takeover_timeout` was 50 ms. Limiting the rate of socket reads was enough for 2M/s, and not for 10M/s, where the lag was still 737 ms.
The profile showed a trap: once the standby was a ring behind, it compared each update with the segment's table, which took about 40% of
its time and kept it behind. Sampling one update in 64 left it at the edge, with lags of 24 to 286 ms. Three more changes, each added to
those above it, with the rate that the lag implies at an offered 20M/s:

| Change | Rate |
|---|---|
| None | 8.4M/s (6.8-14.5) |
| Short messages reach the table 128 updates at a time, so that its prefetching works | 11.2M/s (8.5-16.9) |
| The retained feed is prefetched; its store misses had stalled the handler's own code | 13.1M/s (8.2-14.0) |
| A lagging standby reads the clock in every eighth short call | 18.1M/s (9.7-18.9) |

The ranges overlap, and an earlier set at 14M/s showed a gain only for the first of the three. The last two are likely gains, not proven ones.
