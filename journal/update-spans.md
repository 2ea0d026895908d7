# Spans of updates, and a subscriber without a table

## The problem

A probe reads a span of slots in 2.1 to 2.8 ns an update, and in 4.3 to 5.2 ns with a private table. A subscriber with a backlog took 8.1 ns. With the
application of its states removed it took 4.6 ns, so the table is 3.5 ns. C had one indirect call for each update, which costs Java about 200 ns.

## Decisions

- A span is the subscriber's own batch of validated slots, so nothing is copied again. It has one deadline, the first update's, because the expiry
  monitor already ends a run before any earlier one. It is split where validity differs, and in a backtest where the time does.
- The table cannot be dropped automatically. A first query would need a snapshot, and so be empty where it answers today. `updates_only` is therefore an option.
- That subscriber still applies definitions, statuses, invalidations and summaries, which decide whether an update can be fresh, and it keeps the
  table's memory for snapshots. A filtered subscriber cannot use it: it takes under 2 ns for each published update already.

## Measurements

`update_cost`, ns an update with a backlog, seven alternating runs. The machine was overloaded, and a run takes 1.6 times as long while another thread shares
its core, so the minimum compares best. These streams begin with a feed gap, which costs about 2 ns for the test of each instrument's validity.

| Reader | Single updates: minimum | Median | Maximum | Events of 10: minimum | Median | Maximum |
|---|---|---|---|---|---|---|
| Before | 9.8 | 10.4 | 15.9 | 14.8 | 22.3 | 26.1 |
| C++ `on_update` | 10.2 | 15.8 | 20.5 | 10.6 | 16.7 | 19.2 |
| C++ spans | 10.7 | 16.4 | 19.3 | 12.3 | 20.3 | 23.4 |
| C++ `updates_only` | 6.3 | 10.0 | 12.8 | 7.2 | 11.0 | 14.9 |
| C++ both | 6.9 | 11.5 | 13.7 | 8.6 | 14.1 | 16.1 |
| C `on_update` | 11.2 | 19.0 | 22.0 | 11.8 | 19.9 | 23.0 |
| C spans | 9.8 | 15.8 | 16.6 | 11.3 | 16.3 | 19.2 |
| C both | 6.5 | 7.5 | 13.4 | 8.2 | 8.6 | 14.3 |

Python's `read_batch`, with 16 instruments, takes 34.0 to 34.5 ns an update, and 29.9 to 30.4 ns with `updates_only`.

- `updates_only` saves 3.9 ns.
- Spans save C 1.4 ns, and C++ nothing: its callback was inline already, and a span needs another pass for event ends and validity.
- Events became 4 ns cheaper by a separate change. After a feed gap, each update of an event had applied the states to find its validity. One scan now
  shows that the batch changes none.

## What stands in the way

[A later entry](reader-cost.md) reduces the remaining 6.3 ns. Near the writer a reader takes 24 ns an update, mostly for each poll's own steps. That is unchanged.
