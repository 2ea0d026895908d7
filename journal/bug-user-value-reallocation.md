# A reader's address space grew

**Found by.** The audit (audit.md, finding R).

**How it showed.** It grew by 12 MiB after a segment was replaced.

**Cause.** By reading: `reserve_ids` allocated a new table of user values before it freed the old one.

**Fix.** The table is kept unless the number of kinds changes. The long audit was not repeated.

**Tests.** `InstrumentTable.ReusesItsUserValuesForANewSegment`. Each fails on 95b4f1a.

**Cost.** None.
