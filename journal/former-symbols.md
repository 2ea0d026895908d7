# Symbols that lost their ids

**Problem.** A definition gives a new instrument a valid status and a volume of 0. That is wrong for a symbol that was halted or had traded under an
earlier id. Release 0.2 remembered such symbols in a Bloom filter of 32 bits for each field. After 40 renames it denied 733 of 1,000 new listings a fresh
quote, and after 100 renames 972. A symbol that was defined with an id of `max_instruments` or more was not remembered at all.

| Option | Result |
|---|---|
| A larger filter | Validity would still depend on a hash |
| Treat a returning symbol as new | Two symbols that exchange ids lose a halt |
| A set in the publisher's memory | A publisher that starts from a snapshot lacks it, and would differ from its standby |
| The previous symbol in each entry's 24 spare bytes | A second rename of one id loses it, and an id over the limit has no entry |
| **A list in the segment, which snapshots carry after the instruments** | Exact on every host, for at most 2.5 MiB |

Every host derives the list from the updates, so the stream has no new record. A control record with the list's length was rejected: a snapshot
between that record and its definition would differ from another of the same sequence. Each element has its update's sequence instead, which also lets a
partial snapshot leave it out.

The list is bounded. Once it is full, every new listing waits for its status, which is safe. Files do not store it: their writer sets the flags of a
returning symbol's definition, so reading can start at any keyframe.
