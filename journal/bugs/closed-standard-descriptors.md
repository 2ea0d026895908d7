# Messages overwrote files if the standard descriptors were closed

**Found by** independent model-run tests: `reports/closed_standard_error_damages_files.py`.

**Symptom.** After a start with `>&- 2>&-`, a recording was damaged, and `top` and `handover` did not find a publisher.

**Cause.** The process's own files got descriptors 1 and 2. A linked handler and a reader had the same fault.

**Fix.** `FileDescriptor` moves every descriptor that it owns above 2. `furlong` also opens /dev/null on closed ones, which covers the sockets of its
libraries.

**Cost.** None.

**Test.** `test_messages_reach_no_file_if_the_standard_descriptors_are_closed`, `test_publisher_uses_no_closed_standard_descriptor`, which fail
without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
