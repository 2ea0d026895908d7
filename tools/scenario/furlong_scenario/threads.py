"""Pauses one thread of a child process, which no signal can do."""

import os
import random
import time
from contextlib import suppress
from pathlib import Path

from .system import SECOND_NS, ScenarioError, call_libc, libc

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x4000_0000  # __WALL


def choose_busy_thread(process_id: int, generator: random.Random) -> int:
    """Each thread's probability is its share of the process's CPU time, so that idle threads do not dilute a fault."""
    ticks_by_thread = {}
    for path in sorted(Path(f"/proc/{process_id}/task").iterdir()):
        with suppress(OSError):  # It has just ended.
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            ticks_by_thread[int(path.name)] = int(fields[11]) + int(fields[12]) + 0.001
    return generator.choices(list(ticks_by_thread), list(ticks_by_thread.values()))[0]


def pause_thread(process_id: int, thread_id: int, duration_ns: int) -> None:
    """Blocks meanwhile, because the kernel takes ptrace requests only from the thread that attached."""
    try:
        call_libc("ptrace", PTRACE_SEIZE, thread_id, 0, 0)
    except ScenarioError:
        with suppress(OSError):
            if Path(f"/proc/{thread_id}/stat").read_text().rpartition(") ")[2][0] not in "ZX":
                raise
        return  # It has ended.
    libc.ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
    with suppress(ChildProcessError):
        # Without WNOWAIT, this could take the exit status that Process waits for.
        stop = os.waitid(os.P_PID, thread_id, os.WSTOPPED | os.WEXITED | os.WNOWAIT | WAIT_FOR_THREADS)
        time.sleep(duration_ns / SECOND_NS)
        # If a signal stopped the thread before the interrupt did, it must still be delivered.
        pending_signal = stop.si_status if stop and stop.si_status < 0x100 else 0
        if libc.ptrace(PTRACE_DETACH, thread_id, 0, pending_signal) != 0 and thread_id != process_id:
            os.waitpid(thread_id, WAIT_FOR_THREADS)  # It was killed, and only its tracer can release it.
