# A linked handler once exited without a message (not reproduced)

**Found by** an independent model-run test, in one run of `publisher/restatement_fuzz.py`. Its exit status was not recorded.

**Cause.** Unknown. The library ends its process only through `std::terminate`, if a segment cannot be copied, and that prints a message. So a signal, or the end of the handler's input, is more likely.

**Tried.** 7 runs of that script and 15 of `election/load/fuzz.py`, which reports each handler's exit status, on three later commits. No handler exited by itself. No sanitizer build was run.

A model-run reading of the library and of that handler found no path that exits by itself without a message:

| Path | Finding |
|---|---|
| `exit`, `_exit`, `abort`, `kill` | Only the `furlong` command's supervisor calls any |
| An exception that leaves a thread or a `noexcept` function | `std::terminate` prints it |
| SIGPIPE | The library sends only datagrams. Its log blocks and consumes the signal |
| SIGBUS | The truncation guard passes on one that is not its own, which ends the process without a message. That needs a fault in another mapping |
| The handler itself | It calls `_exit(0)` at the end of its input, and leaves SIGPIPE at its default while it writes replies to a pipe. Both are silent |

Reading does not exclude a memory fault, or the kernel's SIGKILL on a machine without free memory. Both are silent too, and only the exit status would have shown them.

**Test.** None, since no trigger is known.
