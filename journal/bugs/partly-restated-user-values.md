# A snapshot that lacked some user values had no feed gap event

**Found by.** A model, by reading, during the fix of unreported-incomplete-snapshot.md.

**How it showed.** After a feed gap and the restatement of one of two kinds, a new subscriber of that symbol got no
`kFeedGap`. The query of the other kind was correctly empty.

**Cause.** The first restated value cleared the other bits of `user_kinds`, so the state no longer showed that they
existed.

**Fix.** They move to `InstrumentState::lost_user_kinds`, which takes two reserved bytes, until their own restatement.

**Cost.** Such an entry has two more bytes in a snapshot of wire format 5. An instrument counts in `invalid_instruments` until the feed has
restated every kind that it had. A recording's snapshot holds only valid fields, so it lacks this mask.

**Tests.** `IncompleteState.LostUserValueIsReportedAfterAnotherKindWasRestated` fails without the fix. It has no script.
