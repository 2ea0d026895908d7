# A snapshot that lacks some user values has no feed gap event

**Found by.** A model, by reading, during the fix of bug-unreported-incomplete-snapshot.md.

**How it showed.** After a feed gap and the restatement of one of two kinds, a new subscriber of that symbol gets no
`kFeedGap`. The query of the other kind is correctly empty.

**Cause.** The first restated value clears the other bits of `user_kinds`, so the state no longer shows that they
existed.

**Open.** Not attempted. It needs a second mask in `InstrumentState`, and so in the segment, network snapshots and
recordings.

**Tests.** `IncompleteState.LostUserValueIsReportedAfterAnotherKindWasRestated` is expected to fail.
