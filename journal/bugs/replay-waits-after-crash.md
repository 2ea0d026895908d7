# After a crash, a file or the generator plays nothing until `reset-feed` (open)

**Found by** a model-run reading of the promises against [rule 1](../feed-rules.md#1-no-order-between-two-unsequenced-feeds), which accepts this.

**Symptom.** The restarted publisher reports `replay_interrupted`, and readers are blind until an operator resets the feed. A host that had an earlier run and did not answer at a later start refuses that run likewise.

**Cause.** Each run starts at its first update, so it would take prices back.

**Why it is open.** [Resuming the run](restarted-replay.md) was built, and removed: it took prices back if only an unreachable or cleanly stopped host had the run, and its time grew with the length of the run.

**Test.** Expected to fail: `test_crashed_replay_continues_without_an_operator`. tests/python/test_replay_restart.py checks that no price goes back meanwhile.
