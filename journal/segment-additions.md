# A segment format that later releases can extend

Every release so far changed the segment's version, so all strategies had to be rebuilt when the daemons were. Format 6 is meant to be the last such change.
[The format](../docs/segment-format.md#additions) has the rules.

**Strides alone are not enough.** A writer whose structs are larger needs another file, and its readers get a gap. So each struct also has room in place: the geometry is
padded with zeros, a checkpoint states its size, and an entry has two spare words. A checksum covers what the writer stored, not what the reader knows.

| Question | Chosen | Rejected |
|---|---|---|
| How does a reader learn that a field is maintained? | Zero, or the default, means that it is not. A writer that resumes a table clears the spare words that it does not know. | A revision in the header. A downgrade would then have to replace the file. |
| Checkpoints | A size word | Padding to the capacity, which triples the loads of each snapshot and of each model check |
| User values | In the entry's row, which the stride covers | An array of their own, which needs a second address for each prefetch |
| The feed position in the stream state | It stays an offset from the stream sequence | An explicit feed sequence. A filtered reader skips records, and the offset gives it an upper bound, which it needs when a segment is damaged. Each partition has its own feed sequence, so none needs placeholders. |

**Test.** `tests/segment/later_release` builds two writers from patched copies of the source. One keeps every size, and takes turns with this build's writer under a
subscriber that gets no gap. The other has larger entries and a region that moves all the rest. Both add a control record before every update.

That test found one rule that was not written down: a reader takes a record with an instrument id beyond the table for a damaged one, so a control record's id must be 0.
Writing it also showed that a writer compared the whole geometry before it kept a file, so any added field would have cost a gap.

**The model check can shrink unnoticed.** It stops choosing values once a word has been loaded six times. One more read of the header before a first snapshot cut
`symbol_changed_filtered` from 48.7M executions to 1,679, and every test still passed. Only its run time showed that. The read is now skipped where it has no effect,
and `SearchReachesTheEntriesOfAFirstSnapshot` fails if the search collapses again.

**Whole daemons.** `tests/later_release` builds a publisher, a receiver and a recovery server with one more field in each message and segment struct. A second whole build would take a third of the CI's time.
It compiles only the 70 sources that include a changed header, at `-Og` with a precompiled header, and links this build's libraries for the rest: about 2 core-minutes. With the command line's own sources it was 2.75.
A transport that inserts a field into each datagram would be cheaper still, but misses the datagrams inside fragments and every `sizeof`.
In `rolling-upgrade` each daemon changes to that build and back, at 1M updates/s over the rotation with 1% loss. No reader had a gap, and the product needed no change.

**Not covered.** New kinds of updates, as opposed to control records, and a new writer that appends a region to an existing file.
