# A standby that rewinds takes over while it is far behind

**Found by** an independent model-run test.

**Symptom.** With `age_from = "arrival"` and a stream that had had a feed gap, a standby that replayed its session made all readers blind for seconds. They then had bids as fresh that were 2 s old.

**Cause.** Its table was more complete as soon as it had passed the gap. The only test of its timeliness was an age, which is always 0 with ages from the arrival. It froze its segment, and started its epoch at that position.

**Fix.** A standby whose feed trails the stream by over an election timeout acts only on silence. That is in `plan_takeover`, so it also covers the deficit, which used the same age.
[The comparison of fields](rewind-displaces-valid-stream.md) now also covers a standby whose own gap is earlier than the stream's, as after a rewind through a stated loss.

**Cost.** A standby that is constantly over an election timeout behind never supplies a field. A limit on the frozen segment was not needed: the lag ends that state.

**Tests.** `SlowRewind.*`.
