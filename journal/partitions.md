# Partitions: a design, not built yet

**Problem.** One thread numbers a stream, and every host takes all of it. A feed of 23M updates/s has gaps, and options feeds peak at three times that.

**What exists.** [Many streams](many-streams.md) made the unit that a partition needs: its own segment, epochs, publishers, groups, inboxes and turn on a thread.
`PortMultiplexer` routes by (stream id, partition), the envelope refuses another partition, and the segment's geometry has the partition's index and count.
Nothing sets them. A first step with only the configuration was rejected: it would be a second spelling of `[[streams]]`, with nothing to keep a symbol in its partition.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| A symbol's partition | A hash of its root, the bytes before the first space or digit, modulo `partitions`. A table `partition_prefixes` can replace the hash | An option chain stays together, so an event lies in one partition and a prefix with a whole root needs one. A shorter prefix needs all, so it misses no listing. Operators can match an exchange's channels |
| Who enforces it | Admission rejects a definition of another partition's symbol, like any invalid update | Otherwise one wrong handler makes a prefix silently incomplete |
| Where readers learn it | The geometry has the count and a hash of the rule, and a small file beside the segments has the table | Readers have no cluster file |
| Configuration | `partitions = N` expands one table into N `Config`s with the numbers from `number` on | Groups, publishers' ports, threads and `batch_interval` then follow as for streams |
| Keys | The partition is under the tag already | No new derivation |
| Files | `furlong-STREAM+INDEX.*`. `+` is in no stream's name | One partition keeps today's paths |
| Feed | Each partition has its own lines, at the port of the first plus its index, and its own sequence. `FeedSender` maps the caller's ids to dense ids of each partition | A table of 1.5M ids in each of 16 segments would cost what partitions save |
| Publishers | One process for each partition, as for streams | They fail over independently, and need no new code |
| Pinning a host | `streams = ["opra:0-3"]` | It is a reload, like taking a stream |

## Later steps

1. **A spanning `Subscriber`** holds one core for each partition that it needs, and a handle's high bits select it. Gaps and freshness are the core's; the status is the worst.
   It waits on all of them as `wait_for_any` does.
2. **Joining by demand.** A reader cannot write a segment, but it has a statistics file. It states its partitions there, and `StreamPool::maintain_streams` starts and stops them as a reload does, with a
   delay of seconds before it stops one. Multicast needs nothing else. With unicast, the host list of a partition must follow the hosts' probes, which is the same mechanism as hosts that join without an edit of the file.

## Expected obstacle

A partition at 8M updates/s needs two spinning cores on each publisher host, so 8 partitions with a standby take 32. The scenario for that load does not fit one machine of 32 cores unless
the standbys sleep, or one sender thread serves several partitions. `StreamScheduler` could run those, with a ring position as the readiness test.
