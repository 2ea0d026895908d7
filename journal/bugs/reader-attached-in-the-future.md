# A reset does not reach a reader that attached with a clock in the future

**Found by** simulation seeds 910094138, 910003418 and 910035475. It has not been shown on real processes.

**Symptom.** A reader stays blind after `furlong reset-feed`, until it is restarted or true time reaches the wrong time. It gives no wrong answer, and its reason names the restart.
It takes three faults: a publisher's wall clock that was far ahead dated the reader's state, every segment then lost that time, and the reader's own
wall clock was far ahead when it attached to its host's new segment.

**Cause.** Such a state is voided only by [a reset that follows the attachment](past-reset-repeats.md), and the attachment is dated in the future too.

**Considered.** The reader could date its attachment from the present wall clock and the monotonic time since. But then any later step back of its clock would make an old reset look new,
and take its prices back. That trades a named outage for a wrong answer, so it was not built.

**Test.** Expected to fail: `FutureState.IsVoidedByOneResetIfTheReadersClockWasAheadAtItsAttachment`.

**Closed** by [rule 4](../feed-rules.md): a reset is a generation.
