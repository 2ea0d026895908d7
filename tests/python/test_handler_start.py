"""Programs that construct a Publisher and then misbehave."""

import glob
import sys

import pytest

from support.loopback_cluster import wait_for_output, wait_until

# Arguments: the C library, the cluster file, and the descriptors to close first.
HANGING_HANDLER = """
import ctypes, os, signal, sys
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


def test_handler_that_hangs_before_its_first_call_is_killed(cluster, handler_command):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    environment = {"LD_PRELOAD": libraries[0], "FAKETIME": "+0 x15"}  # The start timeout of 60 s takes 4 s.
    arguments = ("publisher", "--supervise", "--", cluster.config_path, "env", "--unset=LD_PRELOAD", *handler_command)
    supervisor = cluster.start_command(*arguments, environment=environment)
    wait_until(cluster.config_path.with_suffix(".toml.opened").exists, "the publisher is constructed")
    wait_for_output(supervisor, "was killed by signal 9; restarting")
