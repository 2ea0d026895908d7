# A snapshot of over 2^24 entries was malformed

**Found by** independent model-run tests: `cluster/former_symbols_overflow_chunk_id.py`.

**Symptom.** With the largest `max_instruments` and three former symbols, no host could take a snapshot.

**Cause.** An entry's index in a chunk has 24 bits, and former symbols follow the instruments.

**Fix.** The index counts from the chunk's first id, and a chunk ends before it would overflow.

**Cost.** A change in wire format 5.

**Tests.** `EncodingLimits.SnapshotHasMoreEntriesThanAnIdOf24BitsCounts` fails without the fix.

The script then timed out in its set-up on a busy machine. It sent its only opening 4 s after the statistics files appeared, but the publisher needed 12 s to start with
that table, and had no feed socket yet. With a wait for each daemon's `running` line instead, it exits with 0: the new host was live after 22 s at a load average of 98.
