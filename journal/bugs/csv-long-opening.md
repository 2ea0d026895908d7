# A CSV with a long opening started in 1970

**Found by** independent model-run tests: `tools/csv_of_quiet_opening_starts_in_1970.py`.

**Symptom.** A replay never reached its first quote if over a million refresh rows preceded it.

**Cause.** The opening ended after 2^20 rows, and the schedule then counted from the first restated time.

**Fix.** A second reader finds the first row after such an opening.

**Cost.** A pipe with such an opening is refused.

**Test.** `CsvIntegrity.ScheduleStartsAfterAnOpeningOfAnyLength`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
