# A sender put both lines on one interface

**Found by** independent model-run tests: `connectors/sender_puts_both_lines_on_one_interface.py`.

**Symptom.** Readers were blind when network A failed.

**Cause.** Every socket had the first local sender address.

**Fix.** A line whose configured interface has a sender address, on the sender's machine at its start, uses that address. An explicit address still
applies to both.

**Cost.** None.

**Test.** `test_sender_puts_each_line_on_its_interface` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
