# Checking the segment and the subscriber

## Problem

A reader must never deliver half-overwritten data, whatever word it or the writer stops at. A stress test cannot show
that: the window is one instruction wide, and x86 hides a missing fence altogether. The ring was also about to be
rewritten for speed, so a check tied to its layout would have been obsolete within the hour.

## Options

| Option | Verdict |
|---|---|
| Threads and a tiny ring | Kept as `Concurrency.*`. It cannot aim at a word, and says nothing about orderings |
| A model of the seqlock in Spin or a litmus tool | Not built: it checks a copy, and the copy would have described the first ring |
| Both sides as coroutines under a scheduler | Not built: it runs the writer again for every schedule |
| Record the real writer's stores once, and replay them under the real subscriber | Chosen |

The writer reads nothing that a reader writes, so one recording holds for every schedule. `tests/model` compiles the
product against another `shared_access.hpp`. A schedule then costs 5 to 25 us, and a writer's death is a prefix of the
recording. Every event and answer is compared with a model (`tests/support/stream_model.hpp`) that shares no logic with
the product.

The same fact makes the C++ memory model small. With one writer, a reader's view is a prefix of the writer's program,
and a load may return any store to its location from that prefix on (`weak_memory.hpp`). Non-temporal stores get a
second prefix that only `fence_streamed` advances.

The choice paid off when the ring changed from a cursor and ordered stores to polled slots with lap tags. The
interleaving tests ran unchanged. The weak-memory check needed one more race, for a slot that a dead writer had begun.

## Bugs found

The interleaving test found three in its first run, all in the local snapshot. None gave a wrong fresh price.

| Bug | Schedule | Fix |
|---|---|---|
| A torn entry reached the subscriber's table: a torn last known price, and a torn symbol could take a handle for good | The reader copies an entry while an install stores it. Only the generation guards those stores, and it was checked at the end | Check the generation after each entry |
| `changed_instruments` omitted an instrument | An attempt overwrites the state and fails. The next finds a new epoch with equal content | Mark at the overwrite |
| A last known state became empty, with a valid volume of 0 | A filtered reader replays the refresh of a symbol whose entry was already renamed | Abandon the attempt before binding |

All three come from one design choice: an attempt writes into the live table, so a failed attempt is visible. A scratch
table would rule them out, at twice the memory and one more copy for each snapshot. It was not built.

30,000 random histories (`FURLONG_PROPERTY_SEEDS=30000`, under 2 minutes) found nothing more, on either ring.

## Weak memory

| Race | Deviations | Executions |
|---|---|---|
| Two slots written | all | 257 |
| Entry overwritten once | all | 62,075 |
| Entry overwritten twice | 4 | 22,454 |
| Symbol changed, filtered reader | all | 281,823 |
| State installed | all | 1,110 |
| Checkpoint overwritten | 4 | 8,173 |
| Slot overwritten once; twice | 3; 2 | 7,202; 1,409 |
| Id index overwritten | 2 | 1,058 |

A deviation is a load that returns anything but the oldest permitted value. Races with a whole lap are bounded, because
the failed read is followed by a snapshot in the same poll and the choices multiply. After two attempts on one location
(one for a slot, in the unbounded races) the reader sees the writer's final values.

The test finds the ordering sites by searching the source, weakens each in turn, and requires a violation. Both rings
have nine. Two findings:

- On the first ring, the cursor's release and acquire were not needed for exactness: a reader that saw the cursor early
  reported a lap that had not happened. The races therefore also forbid a false `kLapped`. The second ring made both
  relaxed.
- The release and acquire of `checkpoint_number` are not needed by readers, which retry. They stay for a dead writer's
  successor, which cannot, and a separate check requires the first attempt to succeed.

## Do the tests notice a bug?

24 one-line mutants of `src/segment` and `src/client`, and one of the server's table, were run against these tests.
18 failed at least one. The other seven change nothing that a reader can observe wrongly:

| Surviving mutant | Why |
|---|---|
| No generation check at the end of `copy_table`; none in `read_head`; replay ignores the interrupt record | The generation and the interrupt record guard the same install, so either is enough |
| No fence after the generation turns odd | The fence of the interrupt record's slot follows it |
| A successor does not complete the id index | A stale line has another lap number, so readers use the slots |
| The index scan passes a special record | Reading the slots stops there |
| A gap starts before skipped, unsubscribed updates | The range is wider but true |

The three mutants of the slot's own validation failed only in `tests/model`. The thread tests were not part of this run.

## Limits

- The model of non-temporal stores is this project's reading of the x86 manuals. Compiler reordering of the writer's
  stores at the moment of its death is not modelled: a dead writer's stores are a prefix in program order.
- Only one poll of each weak-memory execution sees stale values.
