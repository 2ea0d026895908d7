# Truncating a segment ends its readers

**Found by.** Independent model-run tests.

**How it showed.** In `api/truncated_segment_kills_readers.py`, readers get SIGBUS when the file's owner empties it in
place. No wrong price was seen.

**Cause.** A load from a shared mapping beyond the end of its file raises that signal.

**Open.** Not attempted. A file of tmpfs cannot be sealed, and a check of its size would race. A fix needs a SIGBUS
handler in the user's process, or a sealed memfd that readers get by another way than a path.

**Tests.** `RemovedSegment.TruncationDoesNotEndTheProgram` is expected to fail.
