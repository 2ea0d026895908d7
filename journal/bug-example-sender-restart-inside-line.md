# A restarted example sender published the tail of a line

**Found by** an independent model-run test: `clients/sender_example_restart_inside_line.py`.

**Symptom.** `examples/feed_sender.c` was restarted on a pipe while it waited for the rest of "182.03 182.06". A bid of 2.03 was then fresh. It also took "1,820" for an ask of 1.

**Cause.** It consumed a line byte by byte, and its successor cannot tell a tail from a line. It ignored text directly after the ask.

**Fix.** It copies a pipe's content with `tee`, or a socket's with `MSG_PEEK`, and consumes a line in one read once it is complete. White space must follow a price.

**Test.** `test_example_sender_that_restarts_inside_a_line_sends_the_whole_line` and the case `thousands_separator` fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
The two scripts of [the earlier bug](bug-example-sender-input.md) still exit with 0.

**Cost.** Four system calls for each line of a pipe, instead of one for each byte.

**What stays.** A line of over 255 bytes, which is invalid, is still consumed in parts. A terminal supplies whole lines.
