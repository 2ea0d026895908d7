# Python reported no expiry after a read that timed out

**Found by** an independent model-run test: `clients/python_timeout_hides_expiry.py`.

**Symptom.** `read_batch` returned empty at its timeout, the state expired while the program worked, and a newer heartbeat was still fresh at the next read. No `STALE` or `LIVE` followed, so a program
that had found the price expired stayed out until that instrument changed. No wrong value was given.

**Cause.** Such a read ended with a wait, which clears the recorded deadline. Only a poll records it again.

**Fix.** `read_batch` and `read_changes` always end with a poll.

**Test.** `test_expiry_after_a_read_that_timed_out_is_reported` fails without the fix, for both methods. The script exits with 0 in 5 of 5 runs, and with `--control`.

**Cost.** One more poll for each timeout.
