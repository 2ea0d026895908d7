# A linked handler once exited without a message (not reproduced)

**Found by** an independent model-run test, in one run of `publisher/restatement_fuzz.py`. Its exit status was not recorded.

**Cause.** Unknown. The library ends its process only through `std::terminate`, if a segment cannot be copied, and that prints a message. So a signal, or the end of the handler's input, is more likely.

**Tried.** 7 runs of that script and 15 of `election/load/fuzz.py`, which reports each handler's exit status, on three later commits. No handler exited by itself. No sanitizer build was run.

**Test.** None, since no trigger is known.
