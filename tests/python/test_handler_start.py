"""Programs that construct a Publisher and then misbehave."""

import fcntl
import glob
import os
import subprocess
import sys

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = pytest.mark.usefixtures("declared_feed_clock")

# Arguments: the C library, the cluster file, and the descriptors to close first.
HANGING_HANDLER = """
import ctypes, os, signal, sys
signal.signal(signal.SIGINT, signal.SIG_DFL)  # A background job inherits SIG_IGN.
library = ctypes.CDLL(sys.argv[1])
for descriptor in sys.argv[3:]:
    os.close(int(descriptor))
assert library.furlong_publisher_open(sys.argv[2].encode(), b"alpha", None)
os.makedirs(sys.argv[2] + ".opened", exist_ok=True)
signal.pause()
"""


@pytest.fixture
def handler_command(cluster, build_directory):
    library_path = build_directory / "src/c_api/libfurlong_publisher.so"
    return [sys.executable, "-c", HANGING_HANDLER, library_path, cluster.config_path]


def test_publisher_uses_no_closed_standard_descriptor(cluster, handler_command):
    handler = cluster.start_program([*handler_command, "0", "1", "2"])
    wait_until(cluster.config_path.with_suffix(".toml.opened").exists, "the publisher is constructed")
    wait_until(lambda: not glob.glob(f"/proc/{handler.pid}/fd/[012]"), "descriptors 0 to 2 are closed")
    assert cluster.find_process("alpha", "publisher")["process_id"] == handler.pid


@pytest.mark.parametrize("is_log_closed", [False, True])
@pytest.mark.parametrize("program, argument", [("feed_handler", "alpha"), ("feed_sender", "IBM")])
def test_library_does_not_wait_for_its_log(cluster, build_directory, program, argument, is_log_closed):
    cluster.remove_standby()
    if program == "feed_sender":
        wait_for_output(cluster.start_daemon("publisher", "alpha"), "running")
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as read_end, open(write_descriptor, "wb", buffering=0) as write_end:
        write_end.write(bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
        if is_log_closed:
            read_end.close()
        command = [build_directory / "bin" / program, cluster.config_path, argument]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=write_end, bufsize=0) as process:
            try:
                process.stdin.write(b"182.01 182.04\n")
                cluster.wait_for_fresh_price("alpha")
                if program == "feed_handler":
                    cluster.run_command("reset-feed", cluster.config_path, "--timeout", f"{TIMEOUT_SECONDS // 2}s")
            finally:
                process.kill()


def test_handler_that_hangs_before_its_first_call_is_killed(cluster, handler_command):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    environment = {"LD_PRELOAD": libraries[0], "FAKETIME": "+0 x15"}  # The start timeout of 60 s takes 4 s.
    arguments = ("publisher", "--supervise", "--", cluster.config_path, "env", "--unset=LD_PRELOAD", *handler_command)
    supervisor = cluster.start_command(*arguments, environment=environment)
    wait_until(cluster.config_path.with_suffix(".toml.opened").exists, "the publisher is constructed")
    wait_for_output(supervisor, "was killed by signal 9; restarting")
