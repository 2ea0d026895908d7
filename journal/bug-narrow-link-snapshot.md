# Open: a host on a narrow link can stay blind

**Found by** the measurements of [recovery-pacing.md](recovery-pacing.md), which left it as a documented limit.

**Symptom.** If a snapshot takes longer than the extended reorder window lasts (4.4 s at 2M updates/s by default), the host never becomes live.
In `TimedCluster`, with 4,000 instruments, a window of 8,192 and a link of 1.02 times the stream, it is not live 3 s after an outage.

**Cause, by reading.** A snapshot is exact at one sequence, so the host must hold every later update until the last chunk arrives.

**Not fixed; nothing was tried.** The host would have to apply live updates to the entries that it has, and take each further chunk from a newer
snapshot. The other recorded form, a queue of 0.2 ms under a rate that swings by 40%, was not run again.

**Test.** `NarrowLinkWithSmallWindow.CarriesASnapshotThatOutlastsTheWindow` is expected to fail.
