# A child of fork crashed in `~Publisher`

**Found by** independent model-run tests: `api/k21_forked_child_crashes_at_exit.py`.

**Symptom.** A child that returned from `main` got SIGSEGV.

**Cause.** The destructor used mappings and threads that the child does not have.

**Fix.** In another process it destroys nothing.

**Cost.** None.

**Test.** `LinkedFeedTest.ChildOfForkMayDestroyAPublisher` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
