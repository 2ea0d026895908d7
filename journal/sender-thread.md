# Sending from the publishing thread against a sender thread

**Problem.** The sender thread reads each update back from the ring, which costs a cache miss and a core. The publishing thread
could send what it has just written instead. Commit df63710 does that: every publish call ends with `Sender::poll`.

`furlong_fan_out --batch 1024` under `bench/local/with-hosts`, median and range of three alternating runs on a quiet 32-vCPU
machine. The publisher's latency runs from an update's scheduled time to the return of its publish call; a reader on the
publisher's host gets the update before the send, but still waits for the previous one.

| Workload | Measure, p50 | Sender thread | Publishing thread |
|---|---|---|---|
| 2,000/s, 1 host | Remote reader | 9.0 µs (7.7-9.0) | 8.8 µs (7.9-9.1) |
| | Publisher | 82 ns (78-87) | 7.1 µs (6.5-7.2) |
| 2M/s, 1 host x 16 readers | Remote reader | 12.9 µs (12.5-16.1) | 14.2 µs (12.3-15.6) |
| | Publisher | 104 ns (72-109) | 11.6 µs (10.1-13.4) |
| 10M/s, 4 hosts | Remote reader | 28.2 µs (26.1-28.9) | 33.8 µs (32.0-39.4) |
| | Publisher | 88 ns (84-97) | 25.9 µs (25.6-29.2) |

**Chosen: the sender thread.** The handoff that the variant saves is within the range between runs even at 2,000/s, its best case.
Under load it is slower for remote readers too: writing the ring and the table no longer overlaps the send, so each cycle is
longer. And it makes the feed handler wait for the kernel, whose cost grows with anything that the network does, against P3.

**Wrong guess.** The variant was expected to win by about 1 µs at low rates.
