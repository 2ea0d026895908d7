# A listing that was held back was fresh without a status

**Found by** an independent model-run test: `held_definition_makes_unknown_status_fresh.py`.

**Symptom.** After a feed gap, the quotes of 1 to 3% of new instruments were fresh before their status, if the listing's event took two datagrams.

**Cause.** The first read bound the id, noted that not all instruments are valid, and stepped back to hold the event. A periodic check then found no invalid handle, and the second read found the id bound.
A definition with an unknown status did the same without any feed gap.

**Fix.** The binding marks its handle invalid, until the definition is delivered. Skipping the check while an event is held lost, because a busy stream can hold one at every check.

**Test.** `FeedEvent.ListingThatWasHeldIsNotFreshWithoutItsStatus`. The fix has no cost.
