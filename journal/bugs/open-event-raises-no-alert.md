# An event without an end raised no alert

**Found by** an independent model-run test: `operators/event_without_end_raises_no_alert.py`.

**Symptom.** A sender stopped setting the end flag. Readers were live but had no fresh price, and no counter, log line or alert showed it.

**Cause.** An open event changes neither a reader's status nor any field's validity.

**Fix.** `invalid_instruments` includes the instruments of an event that three consecutive counts have found open. Its log line and `FurlongInvalidInstruments` then apply, so no new gauge or alert is needed.

**Cost.** While such an event lasts, each count reads the whole table.

**Test.** `InvalidInstrumentCounter.CountsTheInstrumentsOfAnEventThatStaysOpen`.
