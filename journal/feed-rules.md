# Four rules instead of the publishers' inference

## Problem

At 27ef8a3 the known issues listed 18 wrong answers, and `src/protocol/publisher` had 5,609 lines. Twelve of those answers could not be fixed as specified: two
histories gave a publisher the same inputs, and each fix added a timeout for a guess. So the specification changed. Each rule below names the two histories that it
makes distinguishable or refuses, and the argument for what remains.

## 1. No order between two unsequenced feeds

**Undecidable.** A standby whose feed is slow, and one that missed an update, see the same calls.

**Rule.**
- A file or the generator has one publisher. The cluster file is refused otherwise.
- An unsequenced linked feed has a standby only with `feed.max_clock_error` and a feed time in each call. With ages from arrival, every call gets `kUnorderedFeed`.
- Every unsequenced session starts with a feed gap, so a status or a volume is valid only once it is stated, and any takeover is a feed gap.
- A state of another unsequenced session replaces a state only if its origin time is after the last change of that state, on the local clock. The publisher
  (`try_take_over`), each host (`EpochTransition`) and a reader whose segment was replaced each apply that (`needs_later_origin`).
- Two replays are ordered: each is earlier than the other. Only a higher generation replaces one. A publisher that finds its own segment cleanly stopped starts a
  generation. After a crash, or if only another host has the earlier run, it plays nothing until `furlong reset-feed`, and its readiness is `replay_interrupted`.

**Argument.** An old update with feed time *f* had reached the host by its last change at *t*, so *f* + `path_delay` ≤ *t* on the source's clock. An origin time is a lower
bound of *f′* + `path_delay` for the new state. If it is after *t*, then *f′* > *f*. No feed time has to travel between hosts, so a partition changes nothing.

| Option | Result |
|---|---|
| No standby for any unsequenced feed | Safe, but a handler with a timestamped source loses its failover for no reason |
| Compare feed times in the stream's mark | The mark is up to 1 ms behind the ring, and a host that is ahead of the standby has a later one |
| Wait `max_age` before the takeover | A reader can choose a larger `max_age` of its own |
| Exit after a replay's crash, with a flag to start again | A supervisor restarts it in a loop, and a publisher that lost its segment cannot know. The hosts must refuse |
| **The origin time against the local time of the last change** | Chosen: one comparison, on values that every host already has |

## 2. The stream is a function of the numbered messages

**Unachievable.** A handler that states a loss and crashes before sending it leaves the same survivors as one that had no loss.

**Rule.**
- A loss is a jump in the sequence, a refused call, `publish_feed_gap()`, or a `kFeedGap` update inside a message. The first three are losses of one publisher, which another
  may supply. The last is part of the message, so every publisher has it. Its gap precedes that message, so no state has the message without the gap.
- A publisher that has stated a loss never copies or continues a table from before it, and the active one writes that gap at once. At first a stated loss was treated like
  a jump. Two handlers that stated one loss a few messages apart then each copied the other's table, and the loss vanished. A statement directly before a jump is that jump.
- `load_snapshot` replaces a publisher's whole table, if that has a feed gap which no snapshot has followed, and never behind its own position. The table then advances
  by messages like any other. It replaces the stream, as a new epoch, only once it has reached the stream's position, and only if it is more complete.
- Completeness is one total order, `FeedCoverage`: no gap; then a gap with a snapshot; then a gap without. Within each class, the earlier gap is the better.
- A table is one base plus later messages. It is copied whole, or not at all.

**Argument.** Every field of a table is then either invalid, or the result of one snapshot and the messages after it, so it is the same at every publisher that has it.

[A later change](stated-losses.md) made a stated loss that of every publisher again, and was removed. At first, `publish_feed_gap()` only kept its name. A message vouches for everything before it, so a handler that has not stated a loss has true prices, and may supply them.
Making the call a reset of the feed would have kept "every reader gets a gap", but lets the position go back. A second field for losses without a position would have
brought back the announcements, because a host that is ahead must refuse a table without that loss.

## 3. A declared or probed clock

**Undecidable.** A step, a drift and a delay give the same datagrams.

**Rule.** A message's origin time is the earlier of its arrival and (its feed time, converted by an upper bound of the source's clock, plus `feed.path_delay`).
- The bound is the best reply to a clock probe (the default for the UDP feed), or the wall clock plus `feed.max_clock_error`. `feed.age_from = "arrival"` uses none.
  A linked handler must choose one of the last two, or `Publisher` throws.
- Without a bound a message is delivered, and is not fresh. So is one whose feed time the bound shows to be in the future; that also discards a probed bound.
- A heartbeat without a feed time shows that the feed is alive, and makes nothing fresh, except with ages from arrival.

**Argument.** The source read its clock after the probe left, so the reply is an upper bound whatever the delays were. `SourceClock` keeps no statistic of the feed.

Origin times therefore never decrease in a session. That deleted the epochs in which a publisher continued its own stream after a late message, and with them
`EpochHistory`, the epoch distance in repairs and the omitted epochs of a host.

A probe's wait at the sender is now age. `FeedSender` looked for probes every 1 ms, and publishers sent ten a second, which by calculation leaves the best bound 150 to 200 µs loose.
It now looks every 50 µs, and a thread of the publisher sends 100 a second, and one at once for a new session.

## 4. Generations

**Undecidable.** Without a disk or a correct clock, an old reset and a new one have the same time.

**Rule.** A state is (generation, feed position), and the higher generation wins. `furlong reset-feed` numbers a generation like an epoch: above every counter that the
publisher knows, and at least the wall clock in milliseconds. Nothing compares it with a clock.
- A publisher that hears of a higher generation adopts it. It forgets its state if it has a conflict, or if the first epoch that it has known is from before that generation.
  Otherwise it started after the reset, on a host without a segment, and keeps its state; if active, it continues its stream in the new generation without a gap.
  Both choices are safe. The wrong one costs a feed gap, or another reset.
- After it has forgotten a state without a conflict, it refuses that session's repeats: messages before the old position, with no later feed time. The simulation showed that
  a generation numbered by a wrong wall clock can be heard long after its reset, and a slow line's copies then took prices back.
- A replay that is playing keeps its table in a reset, since it could not get it again.
- With a bounded clock, nothing is fresh after a reset unless its origin time follows the reset.
- A reader whose segment was replaced accepts a lower generation, but no earlier position. Only a generation that it has not yet followed lets its position go back.

| Option | Result |
|---|---|
| The generation in the cluster file | Survives the loss of every segment, but a reset becomes an edit and a reload on each publisher's host, and `reset-feed` breaks |
| Count from 0 | After the loss of every segment, a surviving reader needs as many resets as it has seen |
| Always forget on adoption | A host that returns with an old segment costs the whole cluster a feed gap, for good without a refresh cycle |
| Forget only if the next call contradicts the state | A standby would bring back the state that the operator meant to discard |

## The feed position stays implicit

The position is the ring's sequence plus an offset. The design review offered explicit position records, or one feed sequence for each partition. The second was chosen:
a partition has its own feed lines, as an exchange's channel does, so it needs no placeholder for another partition's messages and no record in the ring. The envelope has the partition.

## A stalled publisher is no silent feed

`kFeedSilentFlag` compared the last arrival with the present time, which after a pause of the publishing thread blames the feed for the unread backlog. The silence now ends at the previous poll.

## Size and cost

The code that `src/protocol/publisher` had, the sender included, went from 5,609 to 3,470 lines, now in `sequencer/`, `failover/`, `publisher/` and `delivery/`. Whole events, the rotation and
the fixes that testing found then brought it to 3,594, against a target of 3,500.

`admission_bench` on an idle machine, 3b4a8c3 against 42b12ce, three alternating runs, in ns an update. The gain is that of the deleted scans for restatements and forwarded gaps.

| Updates in a call | Before | After |
|---|---|---|
| 1 | 32.7; 38.3; 35.4 | 29.4; 29.9; 30.2 |
| 36 | 2.2; 2.2; 2.2 | 1.4; 1.4; 2.9 |
| 256 | 1.7; 1.4; 1.5 | 0.8; 0.8; 1.5 |

The probed bound costs 30 to 41 µs of `max_age`, and no latency. With `furlong feed` at 200,000 updates/s on loopback, a local reader's median apparent age was 38, 43 and 49 µs,
against 8 µs with `max_clock_error = "0s"`, in three alternating runs.

## Guesses that were wrong

- A reader first remembered only its last generation. Two existing tests showed that an older one, which a returning host reports, then counts as a reset again. It keeps 16.
- Refusing the heartbeats of an unsequenced feed with a standby would hang a handler that waits for `is_ready()`, with no result to show why. Only calls with updates are refused.
- `feed_excess_delay_ns` first became the whole delay, which would have fired the shipped alert on every healthy feed. It is 0 unless the feed is late.
