# A snapshot of over 2^24 entries was malformed

**Found by** independent model-run tests: `cluster/former_symbols_overflow_chunk_id.py`.

**Symptom.** With the largest `max_instruments` and three former symbols, no host could take a snapshot.

**Cause.** An entry's index in a chunk has 24 bits, and former symbols follow the instruments.

**Fix.** The index counts from the chunk's first id, and a chunk ends before it would overflow.

**Cost.** A change in wire format 5.

**Tests.** `EncodingLimits.SnapshotHasMoreEntriesThanAnIdOf24BitsCounts` fails without the fix.
