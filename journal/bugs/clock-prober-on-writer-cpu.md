# The clock prober was pinned to `writer_cpu`

**Found by** an independent model-run test: `clocks/clock_prober_shares_writer_cpu.py`.

**Symptom.** Under `SCHED_FIFO` no price was ever fresh. With the default policy, the prober preempted the writer 220 times a second.

**Cause.** The publisher's node pins the calling thread, and the source, which needs the node's counters, started its thread afterwards.

**Fix.** `FeedPublisher` opens the source with the affinity that it had before.

**Test.** `test_only_the_writing_thread_is_pinned_to_writer_cpu`.

**Cost.** Four system calls at the start.
