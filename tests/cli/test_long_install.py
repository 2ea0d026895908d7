"""A pass of the main loop can take as long as the largest table needs, and no longer."""

import ctypes
import os
import socket
import time

import pytest

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WATCHDOG_TIMEOUT_SECONDS = 0.1


def trace_thread(request, thread_id):
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())


def receive_keepalive_times(manager):
    """Returns when none has come for 1 s."""
    manager.settimeout(1)
    start_time = time.monotonic()
    times = [0]
    try:
        while times[-1] < 20:
            if manager.recv(256) == b"WATCHDOG=1":
                times.append(time.monotonic() - start_time)
    except TimeoutError:
        pass
    return times


# The largest table needs 25 GB of memory, so a stopped main thread stands for the pass. An install of 1,000,000
# instruments takes 0.2 s on an idle machine.
@pytest.mark.parametrize(("role", "host"), [("receiver", "gamma"), ("recovery", "alpha")])
def test_keepalives_continue_for_the_time_of_an_install(cluster, role, host):
    cluster.edit_config("max_instruments = 4096", "max_instruments = 1000000")
    socket_path = str(cluster.directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(socket_path)
        manager.settimeout(60)
        environment = {"NOTIFY_SOCKET": socket_path, "WATCHDOG_USEC": str(int(WATCHDOG_TIMEOUT_SECONDS * 1e6))}
        daemon = cluster.start_daemon(role, host, environment)
        while manager.recv(256) != b"WATCHDOG=1":
            pass
        trace_thread(PTRACE_SEIZE, daemon.pid)
        trace_thread(PTRACE_INTERRUPT, daemon.pid)
        os.waitpid(daemon.pid, 0)
        try:
            times = receive_keepalive_times(manager)
        finally:
            trace_thread(PTRACE_DETACH, daemon.pid)
    assert 0.6 < times[-1] < 10
