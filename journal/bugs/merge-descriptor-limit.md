# A merge of 1,500 files failed

**Found by** independent model-run tests: `inputs/merge_fails_at_descriptor_limit.py`.

**Symptom.** "Too many open files" at the usual soft limit.

**Cause.** Files that overlap in time are all open at once.

**Fix.** A merge raises the soft limit to its file count plus 512, within the hard limit. Beyond that, the error names the remedy.

**Cost.** A backtest of that many files changes its program's soft limit.

**Test.** `InputSequence.MergesMoreFilesThanTheSoftDescriptorLimit`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
