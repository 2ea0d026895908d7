# A paused supervisor stopped its recorder

**Found by** an independent model-run test: `operators/paused_supervisor_stops_the_recorder.py`.

**Symptom.** A second after SIGSTOP on `furlong record --supervise`, the child stopped reading, and was lapped.

**Cause.** The polling thread sends the keepalive, and each send waited up to 5 s for space in the supervisor's queue.

**Fix.** `WATCHDOG=1` never waits, in any daemon. A full queue already has messages to read, and the next keepalive follows. `READY=1` and `STOPPING=1` still wait, since nothing repeats them. It costs nothing.

**Test.** `ServiceNotifier.KeepaliveDoesNotWaitForAPausedSupervisor`.
