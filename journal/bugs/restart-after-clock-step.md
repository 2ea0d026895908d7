# A publisher that restarted after a step of the wall clock was stale

**Found by** independent model-run tests: `feed2/restart_after_clock_step_blinds_readers.py`.

**Symptom.** The shared wall clock was corrected by 300 ms, and readers stayed live. After a publisher's restart they were blind until the sender
restarted. Release 0.3.0 did not have this.

**Cause.** The sender [follows no step](sender-clock-step.md), and a new publisher [checked only its own wall clock](decayed-feed-delay.md).

**Fix.** The feed mark carries the publisher's reference clock, which is its wall clock without the steps. It is an upper bound: hosts take it only from
a probe's reply, date it by the probe, and let it run fast. So a mark that has waited is stricter, and never hides a delay. A successor adopts it if that
makes its feed timely. If no mark is left, a [round trip to the sender](decayed-feed-delay.md) does the same.

**Cost.** The mark takes two ring records, and its fields changed in wire format 5 and segment format 5. The bound loosens by `clock_drift_ppm` while no
publisher runs, so after 8 minutes a source without probes is judged by the wall clock again.

**Test.** `FeedClock.SuccessorIgnoresAStepOfTheWallClockAsItsPredecessorDid` and `FeedDelay.PromptProbeReplyMakesTheWallClockIrrelevant` were expected
failures; the second one's status now has the new field. `MarksReferenceStaysExactWhileHeartbeatsHaveNoTime` is new.
The script exits with 0 in 5 of 5 runs, and with `--control`.
