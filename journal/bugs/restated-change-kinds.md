# The change of a restated instrument lacked kinds

**Found by.** Independent model-run tests.

**How it showed.** A program that tests `has_kind` never got a quote that arrived while the instrument was invalid.

**Cause.** The change that could not be fresh cleared the kinds.

**Fix.** The change after an invalid one has every kind.

**Tests.** `IncompleteState.ChangeOfARestatedInstrument*`. Each fails on 95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/restated_change_lacks_kinds.py` | 0, 0, 0, 0, 0 | 0 |
