# A filtered subscriber's snapshot

**Problem.** A subscriber of 10 symbols took as long to recover as one of 40,000, because it looked up the symbol of every entry to find its
own. At a failover in [`full-scale`](full-scale.md), 1,140 subscribers do that at once: 1.6 of 27 cores during the half second that counts.

Its bindings from before the gap would do, if it knew that no symbol had moved. Checking its own entries is not enough, since a
symbol can appear under a second id. So the writer says it: the header has the ring position of the last change of an existing id's symbol.

| Attempt | Result in `full-scale` |
|---|---|
| Any definition that is not a restatement is a change; the reader keeps the ids that its last snapshot found (8b1e07f) | Little gain. The feed lists new instruments during the day, and each listing voided every reader's ids |
| A new id is no change, and only new ids are looked up (d879253) | No gain at the failover. Most readers' last snapshot had preceded the session's definitions |
| The ids come from the bindings at the start of the gap, which following the ring keeps current | The lookups left the profile |

A lapped reader at 10M/s, from waking to live, in ms, on a machine that was also compiling:

    bench/local/compare --columns recovery_p50_ns furlong -- --readers 1 --stalled-readers 1 --subscribed N --stall-ms 120 --ring-slots 1048576

| Build | 10 subscribed | 400 | 4,000 |
|---|---|---|---|
| e5fe2ad | 1.21 (1.13-1.29) | 1.51 (1.49-1.52) | 4.9 (4.5-5.6) |
| Known ids | 0.11 (0.09-0.11) | 0.39 (0.37-0.45) | 2.8 (2.4-3.9) |
| Also a prefetch of the subscriber's own table | | 0.30 (0.30-0.31) | 2.2 (2.0-3.1) |

With 4,000 symbols it is still slower than a subscriber of everything, whose copy is sequential and needs no hash lookup.

## What keeps it exact

- A new writer, and an install whose symbols differ or are fewer, count as a change. A failover that keeps the symbols does not.
- A subscriber that has seen two ids with one of its symbols looks everything up, since only one of them is bound.
- The field is in space that format 2 left zero, so programs linked with an earlier client keep working. A second word names the generation
  for which it is maintained, because an earlier writer that takes over the segment would leave it unchanged.

Removing the writer's mark fails four tests, the random histories among them. Ignoring duplicates failed none until a test was added for it.
