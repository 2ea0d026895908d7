# Admitting a feed that misbehaves

## Problem

At 7e4c913 three places judged the feed: the datagram decoder dropped a datagram with a bad update, the line arbiter dropped
what was behind or of a lower session, and the publisher refused whole calls and called anything behind its position a repeat.
Heartbeats went on vouching for the state meanwhile. A feed that restarted under its session id gave IBM the bid of BAC; one
id over the limit invalidated everything; one heartbeat with a high sequence blinded readers for good.

Now `FeedAdmission` alone decides, and `tests/feed/admission_test.cpp` runs each mistake both as calls and as datagrams.

## Decisions

**A repeat is recognized by content.** `FeedHistory` has a 32-bit digest of the first 131,072 updates, of the newest 2,048, and
of every 1,024th of the newest 67M, in 1.6 MB. Digests of every update of 33 s at 2M/s would take 270 MB. The digest leaves out
the source time, because two handlers of one feed stamp it differently. It is computed after the update is in the ring.

**What cannot be told at once is retained.** A late datagram and the first one of a moved feed look the same. Following at once
lets one stray datagram discard the state; ignoring for a timeout, as the arbiter did, discards the new session's opening.
`FeedCandidate` keeps the updates for the timeout, and nothing vouches for either state until then.

**A bad update is replaced in place.** Dropping it would shift the numbering that continuation and mirroring rely on, and a feed
gap would invalidate 40,000 instruments for one. Reporting it to readers as a gap with a snapshot was considered, since every
client handles that already, but a feed that repeats one bad status would then cost readers of everything their trades.

**The table, not the admission, knows symbols.** The first design marked early updates and moved symbols in the admission. A
standby that starts late has not seen the definitions, so it would mark other updates than the active publisher. The table is
what a standby copies, so the knowledge is there: `SymbolDirectory` ends the other id, and writes into the definition's flags
what a filtered reader cannot know. A copy of the table that races with a move is abandoned.

**The arbiter only orders.** Forwarding all of line B to the admission would double its work, so an exact copy from another
line is dropped by its checksum. Indexing the remembered checksums by checksum was wrong: collisions forwarded some copies,
which a test that expects each update once found. They are indexed by sequence.

**A restart adds 2^48 to the published session id,** so that everything that compares sessions stays as it is. A publisher that
did not see the restart takes the stream's id once its feed matches the ring.

**An empty socket proves nothing under `gro_flush_timeout`.** The kernel holds datagrams only for a socket with `UDP_GRO`, so
the feed's sockets do without it on such an interface. Under a socket accelerator the age counts from the previous datagram.

## What failed

The simulation found a second restart inside the confirmation timeout: the candidate took the second opening for a copy of the
first and mixed them (seed 53 of `restart_same_id,udp_feed`). Overlaps are now compared.

An audit with real daemons found three wrong guesses. That 100 ms of unverifiable updates mean a restart: a publisher that joined
late followed a replayed capture, so that case now waits 10 s. That only the previous session's id is ever reused: a sample of
each superseded opening is now kept. That a message at the admitted position refutes a new opening: on a late line it does not.

It also refuted two guesses about symbols. A symbol whose id another one took was forgotten, so after an exchange of two ids it
came back with a valid volume of 0. The stream's position now has a 64-bit Bloom filter of such symbols; an exact list would have
no bound, and every snapshot would have to carry it. And a moved symbol that had been trading was given the valid status
"unspecified", to keep its quotes fresh without a restatement. That is a wrong value, so the status is now invalid.

## What no program can detect

- A restart whose updates are all lost up to exactly the sequence at which the earlier run ended.
- A wrong id that is within the limit, or a wrong price.
- An `arrival_time_ns` that is in the past but later than the truth.
- Updates for a reused id that precede its new definition: they are valid updates of the earlier symbol.
