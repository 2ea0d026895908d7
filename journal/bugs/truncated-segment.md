# Truncating a segment ended its readers

**Found by** independent model-run tests: `api/truncated_segment_kills_readers.py`.

**Symptom.** Readers got SIGBUS when the file's owner emptied it in place. No wrong price was seen.

**Cause.** A load from a shared mapping beyond the end of its file raises that signal.

**Fix.** `TruncationGuard` handles SIGBUS for a segment's addresses, and replaces that mapping by private zeros. Zeros fail every checksum
([damaged-segment.md](damaged-segment.md)), so a read in progress fails as a lost race. Readers and the writer then treat the file as removed.
A file of tmpfs cannot be sealed, a check of its size would race, and a sealed memfd would need a socket to reach its readers.

**Cost.** A process has a SIGBUS handler while it maps a segment. Other faults go to the handler that it had before. A handler that the program installs
later must call this one, or the program loses the protection.

**Tests.** `TruncatedSegment.EndsNoProgram*` ends with SIGBUS without the fix. It replaces the expected failure `RemovedSegment.TruncationDoesNotEndTheProgram`,
which reset the handler after subscribing, and also requires recovery. The script exits with 0 in 5 of 5 runs, and with `--control`.
