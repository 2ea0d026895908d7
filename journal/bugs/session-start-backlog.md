# A sender's backlog at the start of its session was fresh

**Found by** independent model-run tests: `clients/sender_backlog_at_session_start_is_fresh.py`.

**Symptom.** After a restart or `end_session()`, a `FeedSender` worked off 100 ms of input with true arrival times. Its quotes were fresh at a `max_age` of 20 ms.

**Cause.** Such a session [starts at the present time](backup-sender-backlog.md), but only feed times proved anything about the sender's clock. The backlog became the best delay.

**Fix.** A message whose feed time precedes its session start also proves that the clock has reached that start. It costs one comparison for each call.

**Test.** `FeedClock.BacklogFromBeforeTheSessionStartIsLate`. The script exits with 0 in 5 of 5 runs, with `--end-session`, and with `--control`.
