# A reader's address space grew

**Found by.** The audit (audit.md, finding R).

**How it showed.** It grew by 12 MiB after a segment was replaced.

**Cause.** By reading: `reserve_ids` allocated a new table of user values before it freed the old one.

**Fix.** The table is kept unless the number of kinds changes. The long audit was not repeated. Its rule `resource_growth` has no exception for this step: the only one for a
reader, from 1be774a, is a restart of its host with a larger `max_instruments`.

**Tests.** `InstrumentTable.ReusesItsUserValuesForANewSegment`. Each fails on 95b4f1a.

**Cost.** None.
