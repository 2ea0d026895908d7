# One misnumbered datagram blinds readers (open)

**Found by** independent model-run tests: `cluster/k13_misnumbered_datagram_blinds_readers.py`.

**Symptom.** After a datagram whose sequence is 1,000,000 too high, readers have a feed conflict until `furlong reset-feed`.

**Cause.** The position follows it, and the true feed then has lower sequences with later times.

**Why it is open.** A true jump, followed by a restart under the same session start, looks alike. Readers have had the higher position, so only a
reset may take them back. Holding a jump until a second datagram confirms it was not tried; it would delay the gap of a sparse feed.

**Test.** `AmbiguousFeed.TrueFeedContinuesAfterAMisnumberedMessage` is expected to fail. The script exits with 1.
