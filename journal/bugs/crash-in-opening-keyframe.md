# A crash inside a part's opening keyframe lost updates that the ring still had

**Found by** the [audit](../audit.md#the-audit-of-040)'s rule `replay_gap`: `kill_recorder` hit 94,208 entries into a keyframe of 150,003. Books make keyframes long.

**Symptom.** The next run started with a snapshot. A replay had a gap of 107,000 updates, although a reader on that host had none.

**Cause.** The recorder looked for its position only in the newest part, and half a keyframe has none.

**Fix.** If a part has no entry after its opening keyframe, the recorder continues from the part before it. A replay joins parts by position, so it has no gap.
A backtest joins them by checksum, so it reports a gap, and then has every update.

**Rejected.** Replacing the cut part, as an unwritten one is: a strategy that is replaying it would be left at an offset in another file's content.

**Test.** `RecordingReplayTest.RecorderThatIsKilledInTheOpeningKeyframeOfAPartLosesNothing`.
