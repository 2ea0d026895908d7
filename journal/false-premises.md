# Checking rules by their premises

**Problem.** Random faults rarely produce a bad update inside an event, or a restart across a change of the configuration. So someone who had not written the code read the newest rules, stated what each assumes,
and built the case in which that is false. The verdicts are model-labelled. A row without a test is a reading, and no evidence from a run.

## Premises that were false

| Rule | Its premise | Promise | Entry |
|---|---|---|---|
| The refresh cycle waits for the end of an event | An invalid update's replacement has its flags | P9 | [Fixed](bugs/refresh-after-invalid-update.md) |
| A definition with too high an id invalidates its symbol | The same | P9 | [Fixed](bugs/refresh-after-invalid-update.md) |
| A time range opens with a snapshot | An event has one scheduled time | P9 | [Fixed](bugs/file-splits-event.md) |
| A replay restates a new symbol's defaults | A definition ends its event | P9 | [Fixed](bugs/file-splits-event.md) |
| The router sends a marker to all partitions | Only a trace has such kinds | P1 | [Fixed](bugs/routed-marker-kind.md) |
| A partition without a position starts at its snapshot | The boundaries have not changed | P2 | [Fixed](bugs/resume-across-rule-change.md) |
| An added partition has no gap | The program subscribes through its options | P2 | [Fixed](bugs/resume-across-rule-change.md) |

Four of them have one form: code that replaces, inserts or cuts updates must keep the event's flags. The router's test had compared the flags of its input, which cannot show that. It now compares the tables' open events.

## Events of DBN files

In a day of CME's MBO for one contract, 2,735 of 2,973 trades had another `ts_recv` than the record after them that ends an event or is a trade, and all had its `ts_event`. So the time range's premise is false in real data.
DBN ends events for each instrument, and a stream has one open event. With several instruments, another's record can therefore separate a trade from its book change, as it did on the exchange's feed. That follows the
documented rule for files, and was left: holding each trade until its instrument's `F_LAST` would change its scheduled time, and reorder it with the corrections between publishers. No such file was at hand.

## Premises that held

| Suspicion | Why no answer is wrong |
|---|---|
| A UDP feed's arrival bound stands still near the publisher's limit | It is a lower bound, and an origin time is never above it. Prices look older, so that costs live time and not P6 |
| A racing thread holds a datagram while the owner finds its socket empty | The origin time is also at most what the feed time allows. With `age_from = "arrival"`, no thread races for the feed |
| A racing helper is paused for over a lap | The owner waits at the last checkpoint before it would lap the claim. Its readers become stale |
| A gateway answers a probe with a time from before the probe | Every loop reads its clock after the receive call. `min_link_delay` applies only to a host of another site |
| A replayed datagram reaches a host that has joined | An update or a chunk has its own age. A bound needs a reply with that process's nonce |
| A book is copied in the middle of a restatement | Its missing levels are part of the row, and of every restatement of it |
| A gap hides that an id has moved to another partition | `PartitionRouter/RandomFeed` now also has gaps, refreshes and invalidations, and passes |
| A segment is replaced during the scan of an added partition | The scan starts again |
| A binding for 0.3 passes its options | Its first word is an address, which is refused as a size |
| A reader of `full-scale` reports `blind` late | The timeout starts at the first poll that finds it stale, so time without a CPU does not count. No price is fresh meanwhile |

## What 0.3 programs can miss

- Every linked handler of 0.3 fails at start-up, because neither key for its clock existed, and that error names `publish_feed_gap`. Once the file has a key, only the first call logs [its narrower meaning](stated-losses.md).
  No signature can tell a sequenced use from the others at compile time.
- A program that flags its first quote and leaves later updates without a flag gets no error. Such an update is not fresh until the next flagged one, which is safe, but has no message.
