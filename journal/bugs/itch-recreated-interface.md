# The ITCH example did not follow a recreated interface

**Found by** independent model-run tests: `connectors/itch_does_not_follow_recreated_interface.py`.

**Symptom.** The handler kept running without a feed, and its readers were blind.

**Cause.** It joined each group once.

**Fix.** It joins again every 2 s while a line is silent. If the kernel refuses another membership, it exits for its restart.

**Cost.** None.

**Test.** `test_lines_are_joined_again_on_a_recreated_interface`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
