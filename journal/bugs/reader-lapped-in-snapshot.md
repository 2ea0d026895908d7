# A reader of a large table was lapped in each of its snapshots

**Found by** the scenario `large-table-recovery`.

**Symptom.** At 10M updates/s, a restarted reader of all 1.5M instruments took 24 snapshots in 5 s and delivered no update. It was blind until the feed ended.

**Cause.** A snapshot is exact at the end of its replay. Moving it into the reader's table and the program's `on_snapshot` then took over 105 ms, which is how long a plain host's
default ring of 2^20 slots lasted. Only publishers' and recovery hosts had rings that grew with the table. Faster machines finished just in time, which hid it.

**Fix.** Every host's default ring has at least twice `max_instruments` slots once that key is above its default. The reader is then live 0.6 s after its start, with one snapshot.

**Cost.** 204 MiB more shared memory on a plain host with 1.5M instruments, and none up to 524,288 with one stream.

**Test.** `StreamsConfigTest.SizesPlainHostsRingForALargeTable`, and that scenario.
