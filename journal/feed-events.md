# Whole feed events

## The problem

Ten levels of a book, published in one call, reached readers as ten independent updates. After 74 to 77% of polls some fresh book mixed two
events, and up to 60% of those were crossed. So did 0.6 to 0.8% of conflated changes, and 1.5% of snapshots on another host. A filtered
reader could not even test `kEndOfEventFlag`, because the event may end on an instrument that it does not get.

## What an event is

Two marks exist. The feed step says that a message has more updates, and the flag says that an upstream event has ended. The `make_` functions
set the flag on every update, and a C program that zeroes its updates never sets it.

| Rule | Why not |
|---|---|
| The flag alone | A message of `make_` updates would be ten events, and a feed without flags one endless event. The C API's own tests publish such a feed |
| The message alone | Batches, the live feed's datagrams, files and the generator have one update a message |
| A call or a datagram ends an event | A handler that publishes a trade and its quote in two calls would get a false end, and its readers' tests of the flag would break |
| An event ends when time advances | A live feed has no lookahead, so each update of a feed without flags would wait for the next record |
| A new flag for "continues" | Safe, but no existing feed or stored file would keep the promise |

Chosen: an event ends with the first message whose last update has the flag. It needs no state, so every host and reader agrees. A refresh and
a message without updates also end one, since handlers assign `flags = kRefreshFlag`, and an upstream end can yield no update.

An update without the flag is the same input from a feed that has no flags and from one whose event goes on. The publisher first resolved that by setting the flag itself until the
feed had flagged a quote, a trade or a user value, which split [a session's first event](bugs/first-event-of-a-session.md). It now takes the flag literally, and only the C API has such a default.
A refresh continues its event with [`kRefreshInEventFlag`](bugs/refresh-inside-replayed-message.md).

Files have lookahead, so there an event also ends when both the time and the source time advance. That covers DBN records without `F_LAST`, and stored files whose feed had no flags or whose filter
removed the flagged update, so the rule cannot be deleted. Furlong's own writers never depend on it: a recording has a stale marker where an event paused. A CSV dropped that marker, and its backtest split the event
(`RecordedEvent.EventThatPausedIsWholeInACsv`). The conversion now schedules the first part at the time at which the event resumed. Moving the rest back instead would show prices early.

## How a reader keeps it whole

| Option | Verdict |
|---|---|
| The writer publishes a cursor only at event ends | Readers poll slots, not the cursor. A receiver would have to buffer, and a large event would block it |
| Queries are empty inside an event | A strategy that queries the quote in a trade's callback would silently stop trading |
| The inner loop stops at each update that continues an event | One update in ten of the generator does, which would end each run of 64 |
| Read as before, and repair the batch's tail | Chosen |

After a read, one test of the last update decides. If its event goes on, the reader scans the ring for the end. It reads up to an end that is
written. It steps back before the event if the next slot is not written yet. After 1,024 records, a heartbeat or a gap it *opens* the event:
an instrument whose state has a sequence from the event's first one on is not fresh. That is one comparison in a query, and needs no list and no timer.

A snapshot has the same number, because each writer keeps `open_event_sequence` in the stream's position, which network snapshots carry. Looking
back in the ring instead fails directly after an install.

States were already applied lazily, at the first query. They now advance to the end of the current event, so a callback's queries see all of it.
The published flags are not changed for a filtered reader: `Delivery::is_event_end` is separate.

## Cost

`update_cost`, ns for each published update in a subscriber with a backlog. Three alternating runs on a shared machine.

| Case | Before | After |
|---|---|---|
| Single updates, Zipf | 9.1, 8.9, 12.7 | 8.3, 8.5, 13.2 |
| Single updates, 400 of 40,000 instruments | 0.74, 1.11, 0.72 | 0.74, 0.71, 1.12 |
| Events of 10 | 8.7, 8.6, 8.5 | 10.0, 9.8, 9.9 |
| Events of 10, 400 of 40,000 instruments | 0.63, 0.69, 0.96 | 0.66, 0.71, 0.70 |

Single updates cost the same. Events of ten cost 1.3 ns more an update, for the scan and the second read at the end of nine batches in ten.

## What failed

An update was first judged by its instrument's validity after the whole event. The simulation found an update that was fresh under the wrong symbol: its
id was unknown, and the same event defined it later. It also found additions to a subscription that waited behind an unread clock bound.

The first version updated `open_event_sequence` beside the feed step. A standby's table had a fast path without that call, so its first epoch
began inside an event that never ended. The tests of linked publishers showed that, and the simulation now compares the number with the feed.

An independent, model-run test then sent events of 12 updates over four instruments through real daemons, and compared all fresh values in the callbacks of readers and backtests. The readers were right. The producers of
their input were not:

| Fault | Seen | Fix |
|---|---|---|
| The refresh cycle took a later call for the end of an event | Mixed values in each reader of updates, within 8 s of a `FeedSender` | It waits for the flag, once the feed has shown one |
| A refresh's own flag counted as the feed's | A feed without flags had 22% of its updates fresh | Refreshes show nothing |
| Only the process remembered that its session has flags | The first event after a restart of both publishers in a quiet market was split | The feed mark carries it |
| The recorder cut a full block inside an event | 8 of 220 parts opened with half an event, fresh | The event moves to the next block |
| A recording kept the feed step of its last subscribed update | A backtest of three symbols joined 2.6 events on average, so queries saw later prices | An end clears the step, also in stored files |
| The definition that a CSV row implies had the flag | A symbol's first row split its event | It has none inside an event |
