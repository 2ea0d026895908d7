# What we take from other systems, and what we reject

Read before any code was written: the Disruptor's `SingleProducerSequencer`, Firedancer's `fd_mcache.h`,
rigtorp/Seqlock, and Aeron's `aeron_loss_detector.c` and `aeron_retransmit_handler.c`.

| Source | Taken | Rejected, and why |
|---|---|---|
| Disruptor | One writer; a cursor published once for a batch; wait strategies that are the reader's choice | Gating sequences: `next()` parks until the slowest consumer has moved, which is the stall that P3 forbids. `publish()` also signals blocked consumers, so a sleeper costs the writer a call; our sleepers use a timer. |
| Firedancer mcache | Overwrite on lap; a sequence in each line, checked before and after the copy; a reader that learns of an overrun by itself; a written contract for the layout; validation at attach | Compiler fences only, which are right on x86 alone. A separate payload cache: a 40-byte update fits in the line. It tells a consumer that it was overrun but offers no state to resume from, and it cannot say that a consumer is late without being overrun. |
| rigtorp/Seqlock | Payload words as relaxed atomics between a release and an acquire fence | `load()` retries forever on an odd version. Across processes the writer can die there, so every wait is bounded. A counter per location: our version is the ring position or the sequence, which also tells a reader which value it has. |
| Aeron | State machines that take `now_ns`; a linger time after a retransmit that absorbs duplicate NAKs; a counter for each abnormal event | One gap per NAK, found by a scan. A random delay before a multicast NAK, for suppression: we have one requester per host and coalesce in the server, so the request goes at once. Retransmits from the sender's own thread (F2). Flow control, which makes the publisher wait for a receiver. No state recovery once the term buffer is gone. |

One note in `fd_mcache.h` was measured and then rejected: it can interleave the lines of consecutive sequences, to keep fast
consumers away from the line that the producer writes. With ordinary stores and a cursor, that cut p50 from 1.8 to 1.4 µs.
Non-temporal stores remove the same conflict and let readers poll slots, at 0.6 µs, and interleaving then costs 0.1 µs. So
the ring is linear, and readers that follow it do not use the Disruptor's cursor either ([ring-polling.md](ring-polling.md)).
