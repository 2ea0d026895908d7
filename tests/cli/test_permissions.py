"""Daemons and readers of different unprivileged users."""

import grp
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to change its user id")


@pytest.fixture
def start_as_user(cluster):
    with tempfile.TemporaryDirectory(prefix="furlong-test-") as directory:
        binary = shutil.copy(cluster.furlong_binary, directory)
        for path in (Path(directory), cluster.directory):
            path.chmod(0o755)

        def start_command(user_id, group_option, *arguments, group_id=None, environment=None, prefix=()):
            if arguments[0] in ("up", "publisher", "receiver", "recovery"):  # No other command needs the key.
                os.chown(cluster.key_path, user_id, -1)
            identity = [f"--reuid={user_id}", f"--regid={group_id or user_id}", group_option]
            return cluster.start_program(["setpriv", *identity, *prefix, binary, *arguments], environment)

        start_command.binary_path = binary
        yield start_command


def test_unprivileged_daemons_serve_only_members_of_segment_group(cluster, start_as_user):
    group = grp.getgrgid(65534)
    cluster.edit_config('stream = "demo"\n', f'stream = "demo"\nsegment_group = "{group.gr_name}"\n')
    os.chown(cluster.directory, 61001, -1)
    member_option = f"--groups={group.gr_gid}"
    wait_for_output(start_as_user(61001, member_option, "up", cluster.config_path), "the cluster is up")
    tail_arguments = ("tail", "--config", cluster.config_path, "--host", "gamma")
    environment = {"FURLONG_WRITER_USER": "61001"}
    wait_for_output(start_as_user(61002, member_option, *tail_arguments, environment=environment), " fresh ")
    assert cluster.find_process("gamma", "reader")
    wait_for_output(start_as_user(61003, "--clear-groups", *tail_arguments), "members of segment_group")
    for arguments in (("top", "--json", "--config"), ("handover",)):
        process = start_as_user(61003, "--clear-groups", *arguments, cluster.config_path, "--host", "alpha")
        wait_for_output(process, "members of segment_group")
    doctor = start_as_user(61003, "--clear-groups", "doctor", cluster.config_path, "--host", "alpha")
    wait_for_output(doctor, "a spin loop would delay")
    assert "is not running" not in doctor.log_path.read_text()


def test_second_user_runs_the_cluster_after_a_clean_stop_and_doctor_names_the_owner(cluster, start_as_user):
    cluster.directory.chmod(0o1777)  # Like /dev/shm.
    for user_id, arguments, expected_text in (
        (61001, ["up"], "the cluster is up"),
        (61002, ["up"], "the cluster is up"),
        (61002, ["receiver", "--host", "gamma"], "running"),
    ):
        process = start_as_user(user_id, "--clear-groups", *arguments, cluster.config_path)
        wait_for_output(process, expected_text)
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
    doctor = start_as_user(61001, "--clear-groups", "doctor", cluster.config_path, "--host", "gamma")
    wait_for_output(doctor, "has owner_uid=61002, so uid=61001 cannot start the daemons")


@pytest.mark.parametrize("other_group_id", [61003, 61001], ids=["outside_group", "inside_group"])
def test_reader_refuses_segment_of_another_user_and_then_accepts_the_daemons(cluster, start_as_user, other_group_id):
    cluster.directory.chmod(0o1777)
    other_cluster = start_as_user(61003, "--clear-groups", "up", cluster.config_path, group_id=other_group_id)
    wait_for_output(other_cluster, "the cluster is up")
    (cluster.directory / "gamma" / "furlong-demo.segment").chmod(0o644)
    tail_arguments = (61002, "--groups=61001", "tail", "--config", cluster.config_path, "--host", "gamma")
    tail = start_as_user(*tail_arguments)
    wait_until(lambda: tail.poll() is not None or " fresh " in tail.log_path.read_text(), "the reader has attached")
    assert "untrusted user" in tail.log_path.read_text()
    other_cluster.terminate()
    assert other_cluster.wait(TIMEOUT_SECONDS) == 0
    for host in HOST_NAMES:
        shutil.rmtree(cluster.directory / host, ignore_errors=True)
    wait_for_output(start_as_user(61001, "--clear-groups", "up", cluster.config_path), "the cluster is up")
    wait_for_output(start_as_user(*tail_arguments), " fresh ")


def test_reader_trusts_the_only_user_who_can_create_the_segment(cluster, start_as_user):
    os.chown(cluster.directory, 61001, -1)
    with tempfile.TemporaryDirectory(prefix="furlong-test-", dir="/run") as directory:
        os.chown(directory, 61001, -1)
        cluster.edit_config('directory = "gamma"', f'directory = "{directory}"')
        wait_for_output(start_as_user(61001, "--clear-groups", "up", cluster.config_path), "the cluster is up")
        cluster.wait_for_fresh_price("gamma")
        wait_for_output(cluster.start_tail("alpha"), "FURLONG_WRITER_USER=61001")
        cluster.stop_processes()


def test_reader_in_a_user_namespace_trusts_an_unmapped_owner_only_in_an_exclusive_directory(cluster, start_as_user):
    prefix = ("unshare", "--user", "--map-current-user")
    if subprocess.run(["setpriv", "--reuid=61002", *prefix, "true"]).returncode != 0:
        pytest.skip("needs unprivileged user namespaces")
    os.chown(cluster.directory, 61001, -1)
    with tempfile.TemporaryDirectory(prefix="furlong-test-", dir="/run") as directory:
        os.chown(directory, 61001, -1)
        os.chmod(directory, 0o755)
        cluster.edit_config('directory = "gamma"', f'directory = "{directory}"')
        wait_for_output(start_as_user(61001, "--clear-groups", "up", cluster.config_path), "the cluster is up")
        tail_arguments = (61002, "--groups=61001", "tail", "--config", cluster.config_path, "--host")
        for host, expected_text in (("alpha", "user namespace"), ("gamma", " fresh ")):
            tail = start_as_user(*tail_arguments, host, environment={"FURLONG_WRITER_USER": "65534"}, prefix=prefix)
            wait_until(lambda: tail.poll() is not None or " fresh " in tail.log_path.read_text(), "the reader attached")
            assert expected_text in tail.log_path.read_text()
        prefix = ("unshare", "--user", "--map-user=65534")  # The daemons' own user, shown as the overflow id.
        wait_for_output(start_as_user(61001, *tail_arguments[1:], "alpha", prefix=prefix), " fresh ")
        cluster.stop_processes()


def test_reader_with_a_file_capability_honours_the_writer_user(cluster, start_as_user):
    os.chown(cluster.directory, 61001, -1)
    wait_for_output(start_as_user(61001, "--clear-groups", "up", cluster.config_path), "the cluster is up")
    try:  # Revision 2 with the effective flag, and CAP_IPC_LOCK permitted.
        os.setxattr(start_as_user.binary_path, "security.capability", struct.pack("<5I", 0x02000001, 1 << 14, 0, 0, 0))
    except OSError:
        pytest.skip("needs file capabilities")
    arguments = (61002, "--groups=61001", "tail", "--config", cluster.config_path, "--host", "gamma")
    wait_for_output(start_as_user(*arguments, environment={"FURLONG_WRITER_USER": "61003"}), "untrusted user")
    wait_for_output(start_as_user(*arguments, environment={"FURLONG_WRITER_USER": "61001"}), " fresh ")
