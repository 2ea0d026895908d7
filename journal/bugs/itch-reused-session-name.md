# The ITCH example applied the next day's messages to the old books

**Found by** independent model-run tests: `connectors/itch_next_day_with_same_name_is_ignored.py`.

**Symptom.** When the next day's session had the same MoldUDP64 name, AAPL's bid was fresh as IBM's.

**Cause.** A repeated sequence counted as a new session only if its timestamp was later, and a morning's is earlier. The times of each name were also
cached for ever.

**Fix.** The handler exits at any packet of a line that appears to be over 12 hours old, whatever its sequence, and its restart finds the new session.
The age is measured on the monotonic clock. A name is forgotten 5 s after its last packet.

**Cost.** A restart for each reuse of the current name, as within a day before.

**Test.** `test_later_session_with_a_used_name_replaces_the_state`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Retest.** `files2/itch_repairs_next_day_into_old_books.py` showed the same wrong bid when the lines lost the new day's start, and it came by retransmission.
The check now also covers retransmissions of messages that are newer than the handler's start. That test's case `lose_start_of_next_day` fails without
it, and the script exits with 0 in 5 of 5 runs, and with `--control`.
