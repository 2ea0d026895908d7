# Which server a host takes its clock bound from

**Problem.** A host probed the server that it uses for repairs, and asked the root only as a last resort. So every bound had two hops and
two wake-ups, about 200 µs in all. A slow path to that one server also made a healthy host blind: 5.0 blind reader-seconds in
`slow-clock-source` at 7e4c913. Avoiding the root is right for repairs, which are large and arrive together. Probes are neither: 60 hosts
send the root about 1,200 a second, and the publishing thread sees none.

Every eighth probe, and the one after an unanswered probe, now goes to all servers. The tightest sample names the source until the next comparison.

| Change, each added to those above | Added age, p50 | `slow-clock-source`, blind reader-seconds |
|---|---|---|
| 7e4c913 ([measured earlier](tail-latency.md#clock-probes)) | About 200 µs | 5.0 |
| The tightest source, with blocking servers (one run, busy development machine) | 55 µs | 0 |

A kernel receive timestamp would remove a blocking server's wake-up from the sample. It was not built: that timestamp is on the wall clock,
where a step between the arrival and the read makes the bound too tight, and so an old price fresh. A spinning server has no wait to remove.
