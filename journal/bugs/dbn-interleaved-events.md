# Another record split a DBN event

**Found by** reading, and by an independent model-run test: `operators/merged_dbn_files_show_part_of_an_event_as_fresh.py`.

**Symptom.** A trade was fresh beside the bid that it had taken. It took another instrument's record between two packets of the event, or a trades file that was named before the MBP-1 file.
A time range that began between those packets did the same in release 0.4.

**Cause.** DBN ends events for each instrument, and a stream has one open event. Every record without a book also ended it, as did statuses and the corrections between publishers.

**Fix.** The decoder sets no flag any more. `DbnEventAssembler` reads ahead until an instrument's event has ended, and emits its updates together at the time of the last one.
Records of several inputs with one `ts_recv` are merged by `ts_event`, and `F_LAST` does not end an event at a time that inputs share. The property test found that order: a trades file's next event ended the MBP-1 file's current one.

| Option | Verdict |
|---|---|
| Hold each trade until `F_LAST` | TBBO has no such record, so each trade would play at the next one's time |
| Withhold every end while any instrument is open | One missing flag keeps all instruments from being fresh |
| Prefer the copy of a trade that has a book | It leaves interleaved instruments, and TBBO before MBP-1 |
| **Read ahead, and move only an event that does continue** | Chosen. One without its last record stays at its own time |

**Cost.** An event's first updates play at the time of its last. The decoder holds up to 1 s or 2^20 updates, and ends a longer event there. An event that skipped records or an error may have cut invalidates its instrument.
Two real days of CME's MBO give the same 71,463 rows in the same order, in 82 ms instead of 78.

**Tests.** `EventProperty.DbnFilesInAnyOrderTheirRangesAndTheirExportsHaveWholeEvents`, `DbnEvent.*`, and `Dbn.KeepsATradeWithItsBookChangeAcrossAnotherInstrumentsEvent`, which was an expected failure.
