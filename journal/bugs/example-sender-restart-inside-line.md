# A restarted example sender published the tail of a line

**Found by** an independent model-run test: `clients/sender_example_restart_inside_line.py`.

**Symptom.** `examples/feed_sender.c` was restarted on a pipe while it waited for the rest of "182.03 182.06". A bid of 2.03 was then fresh. It also took "1,820" for an ask of 1.

**Cause.** It consumed a line byte by byte, and its successor cannot tell a tail from a line. It ignored text directly after the ask.

**Fix.** It copies a pipe's content with `tee`, and consumes a line in one read once it is complete. White space must follow a price.

**Test.** `test_example_sender_that_restarts_inside_a_line_sends_the_whole_line[pipe]` and the case `thousands_separator` fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
The two scripts of [the earlier bug](example-sender-input.md) still exit with 0.

**Cost.** Four system calls for each line of a pipe, instead of one for each byte.

**Regression.** Another model-run test, `resets/sender_example_deadlocks_inside_line.py --pipe`, showed a deadlock on a pipe of one page: the unconsumed partial line occupies that page, so the writer cannot complete it.
The example now enlarges a pipe to the default of 16 pages at its start, and prints an error if the kernel refuses. `test_example_sender_consumes_a_burst_that_fills_its_input[one_page_pipe]` fails without that.
The script exits with 0 in 5 of 5 runs, and with `--control`.

**What stayed open.** A socket is still consumed byte by byte, so a restart inside a line publishes its tail if that has the form of a quote. The `socket` case of the restart test is an expected failure: it gets a bid of 2 for 182.

Peeking with `MSG_PEEK` was tried, and undone. After a burst, the few unconsumed bytes kept a whole kernel buffer allocated, so the TCP window stayed 0 and the rest of the line never arrived. Readers then stayed blind
without any fault. The `tcp` case of the burst test fails with that change. Without it, the same script exits with 0 in 5 of 5 runs, and with `--control`, `--lines` and `--unix`.

A line of over 255 bytes, which is invalid, is also consumed in parts. A terminal supplies whole lines.

**Resolution.** The example refuses any input but a pipe. It discards a long line in pieces that leave a remainder that is still too long, so no restart can find a valid tail.
