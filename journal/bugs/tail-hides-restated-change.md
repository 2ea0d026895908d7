# `tail` hid a change that a refresh made

**Found by** independent model-run tests: `tools/tail_hides_restated_change.py`.

**Symptom.** The last line said `volume 0 trading` while readers had 5,000 and `halted`.

**Cause.** Until its first feed gap, `tail` skipped every update with the refresh flag.

**Fix.** It prints a refresh if the values differ from those that it printed last, or a gap came between them. The first fix compared whole lines, which made `tail` stale and repeat 40,000 unchanged instruments
(`files/tail_repeats_unchanged_instruments.py`, which now exits with 0).

**Cost.** It keeps each instrument's last state.

**Test.** `test_refresh_is_printed_only_if_it_changes_the_line`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
