# A host behind an overloaded link can need over 1 s to recover (open)

**Found by** a whole CI run of 3f58e3e3, in `test_link_limit_delays_a_stream_above_it`.

**Symptom.** A stream of 1.8 MB/s meets a link of 200 kB/s. The reader was blind for 3.91 s, until 1.13 s after the overload's declared end. No answer was wrong.

**Cause.** Not traced. In 16 runs each, it was blind for 3.19 to 3.44 s at c74142a4, and for 3.27 to 3.53 s at 3f58e3e3, without a violation; the limit is about 3.78 s. So recovery there has become about 0.1 s slower,
and the failed run had a further delay of 0.5 s. The suspect is [the probe after a timeout](duplicate-repairs.md), which costs a round trip through the full queue. No fix has been tried.

**Expected failure.** That test, for this one violation and a recovery of under 2 s. It is not strict, because the trigger is a race. Its workload, and its failure for anything else, are unchanged.
