# Open: the watchdog kills a receiver that installs millions of instruments

**Found by** independent model-run tests: `cluster/watchdog_kills_long_install.py`.

**Symptom.** With 16,000,000 defined instruments, a supervised receiver is killed at every attempt, and its host stays blind.

**Cause.** `SegmentWriter::install` copies the table and builds the symbol directory in one pass of the loop, and the watchdog's timeout is 1 s.
The longest pass took 74 ms for 500,000 instruments in one run, which puts the limit near 6,000,000.

**Not fixed; nothing was tried.** The install must report progress, or proceed in bounded steps.

**Test.** tests/cli/test_long_install.py is expected to fail. It extrapolates from 500,000 instruments, since the script needs 25 GB of memory.
