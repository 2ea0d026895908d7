# Instrument state, feed gaps and symbols

## Stamps are sequences

The starting design stamped an entry with a host-local ring position. A snapshot would then have to be restamped on each
host. The sequence is the same everywhere, it tells a reader which instruments changed in a gap without comparing them, and
it serves as the entry's seqlock version, since it increases with each write. That saved a word, so a quote changes only the
entry's first cache line. Stamps were at first zeroed when an epoch started. They are now kept, because a new epoch continues
the numbering, which [partial snapshots](partial-snapshots.md) rely on.

## A feed gap is O(1)

Clearing 40,000 entries' validity in the writer and in each reader would take about 0.1 ms for each gap, and 40 times as long
with 1.5M instruments, while a lossy line can produce thousands of gaps a second. Instead, validity bits count only if the
entry's sequence is after the last gap's. That costs one comparison for each update.

An instrument that is first defined after a gap starts invalid, because its real definition, halt and trades may have been in
the gap. We considered trusting a definition without the refresh flag as new. A feed that repeats definitions without the flag
would then reset the volume to a valid zero. The cost of the safe choice is that, in a session that had a gap, a mid-day listing
is usable only after its status is stated or refreshed.

The reader's status stays live after a feed gap. Making it stale until all subscribed instruments are restated would let one
instrument that is never refreshed blind a reader of 40,000.

## Updates before a definition are ignored

After a gap, a quote can precede the definition of its id. If the table applied it, a filtered reader, which could not know
that the id was its own, would differ from the table. Ignoring it makes the state a function of what every subscriber of that
symbol receives.

## A symbol change is a gap

Options for a definition that contradicts a binding:

1. Refuse it in the publisher. That breaks the one-to-one mapping of feed sequences, and later quotes would be shown as fresh
   under the old symbol.
2. Start a new epoch. Simple for clients, but each rename stalls 60 hosts.
3. Rebind in the client. A strategy driven by callbacks would never hear that its instrument is gone.
4. Chosen: the table starts a new instrument, and only the subscribers concerned take a local snapshot, reported as a gap.

## Two passes in `poll`

Callbacks are inlined templates, but the segment's layout should not be compiled into every strategy. So compiled code
validates up to 64 slots into a private buffer and prefetches their entries, and an inline loop applies each and calls the
handler. The ring's layout could then be changed for speed without touching a public header's contract.
