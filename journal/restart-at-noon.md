# A restart at noon

A strategy that restarted could not rebuild its day's VWAP. A join of a backtest and a live subscriber by hand counted trades twice, and one symbol took a scan of the whole
recording at 19M updates/s.

## Where the files are read

| Option | Why it lost, or won |
|---|---|
| In the client library | It would need zstd, zlib and fmt, for the few programs that replay |
| A replay daemon | A service, a protocol and flow control; and the client has no socket |
| A backtest that hands over to a subscriber | Two subscribers have different handles, and the program does the join. A backtest also pays for a private segment |
| **An interface in the client, implemented in `furlong::files`** | Chosen. `HistoryReader` already delivered the ring's updates before the first snapshot, and the recording goes before those |

The replay compares positions, and never asks whether a part continues another. A missing or damaged part, a recorder's gap, an overlap and a start inside a hole are then one case.
The join is tried only at the recording's present end, so the ring need only cover the recorder's delay.

A recording did not say which stream or symbols it had, so a replay of the wrong one would have been silently incomplete. Eight spare bytes of the header now do.

## Reading less

| Option | Why it lost, or won |
|---|---|
| Skip blocks by a filter of their symbols | Each block's values depend on the previous ones, and a busy symbol is in every block |
| An index file for each part, by symbol | The fastest, by estimate. But a second format, which must agree with its part after a crash, and which is left behind when parts are moved. Not built |
| **A second recording with only trades** | Chosen. It is version 2, so the reader, the restart and the rotation are the same code, and it is small enough to run on each strategy's host |

`replay_bench DIRECTORY 1000000000 trades` and `all`: the default generator with 40,000 instruments and the default refresh cycle, of which about 8% are trades. Both give the generator's totals.

| Recording | Size | Replay of 100 symbols, while other work loaded the machine |
|---|---|---|
| Everything | 8.5 GB | 56 s, on shared cores |
| Trades | 0.98 GB | 6.35 to 6.55 s in three runs, and 7.5 s on shared cores. Python 6.5 s; C 6.3, 6.5 and 9.7 s |

The time does not depend on the number of symbols. Almost half of it is zstd, and half of the entries are position markers. A column of skipped counts would remove those, but needs a version 3.
For a day of 20 billion updates, the index by symbol is the next step.
