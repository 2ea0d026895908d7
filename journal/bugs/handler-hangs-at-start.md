# A handler that hung before its first call was never restarted

**Found by** independent model-run tests: `guards/handler_hung_before_first_call_is_not_restarted.py`.

**Symptom.** It held the writer lock for 190 s, until the test ended.

**Cause.** CPU time extends the start timeout, and the library's own threads used some.

**Fix.** The supervisor counts the CPU time of the other threads, every 2 s, and kills a program that has been idle for 60 s. A fixed timeout from the
constructor was rejected: it would kill a handler that loads a large file after it.

**Cost.** None.

**Test.** `test_handler_that_hangs_before_its_first_call_is_killed`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
