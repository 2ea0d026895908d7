# Another instrument's record splits a DBN event (open)

**Symptom.** A DBN file has a trade without `F_LAST`, then another instrument's record with it, then the first instrument's book change. Readers get two events, and between them the trade is fresh beside the book that preceded it.
Each value is one that the file stated, but P9 does not hold for the source's event. It was found by reading, and shown with a file that the test builds.

**Cause.** DBN ends events for each instrument, and a stream has one open event.

**Options.** Holding each trade until its instrument's `F_LAST` would change its scheduled time, and reorder it with the corrections between publishers. Withholding every event end while any instrument is open keeps the order,
but one record that lacks its `F_LAST` would then keep all instruments from being fresh. Bounding that by the trade's `ts_event` is safe, and leaves the case of another channel's record. None of these could be tried on real data, since no file of several instruments with books was at hand.

**Test.** `Dbn.KeepsATradeWithItsBookChangeAcrossAnotherInstrumentsEvent`, expected to fail.
