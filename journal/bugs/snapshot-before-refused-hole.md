# A host repeated a snapshot that it could not continue

**Found by** simulation seed 910010314. It has not been shown on real processes.

**Symptom.** A host stayed stale with `packet_loss` for over a second after the faults had ended.

**Cause.** During a throttled snapshot, a host also repairs the updates after it. If the servers refuse such a hole, it starts again, but it asked only for a snapshot
beyond its own table. The server still had a request for the old one, and sent that again from its first entry, so the transfer never got further than the refusal.

**Fix.** After such a refusal, the host asks for a snapshot beyond the hole.

**Cost.** None.

**Test.** `ThrottledSnapshot.IsReplacedIfTheUpdatesAfterItCannotBeRepaired` took 364 ms without the fix, and allows 150 ms. The seed passes.
