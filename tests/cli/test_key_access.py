"""Whoever can read a key can forge prices, so the users who run readers must not."""

import grp
import os
import re
import signal
import struct
import subprocess

import pytest

from support.loopback_cluster import wait_for_output, wait_until

CONFIG_ERROR_STATUS = 78
ACCESS_LIST, DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"
OWNER, USER, OWNING_GROUP, GROUP, MASK, OTHERS = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
NO_ID = 2**32 - 1


def set_access_control_list(path, tag, identifier, attribute=ACCESS_LIST):
    """Gives one user or group read access, as `setfacl -m` does for a file with mode 0600."""
    entries = sorted([(OWNER, 6, NO_ID), (OWNING_GROUP, 0, NO_ID), (MASK, 4, NO_ID), (OTHERS, 0, NO_ID)]
                     + [(tag, 4, identifier)])
    try:
        os.setxattr(path, attribute, struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *each) for each in entries))
    except OSError as error:
        pytest.skip(f"needs access control lists: {error}")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to change its user id")
def test_documented_commands_give_the_key_to_the_daemons_user_alone(cluster, source_directory):
    user_id, group_id, trader_id = 61001, 61001, 61002
    page = (source_directory / "docs/authentication.md").read_text()
    commands = re.search(r"```sh\n(.*?key create.*?)```", page, re.DOTALL)[1].replace("sudo ", "")
    commands = commands.replace("/etc/furlong/cluster", "./new").replace("furlong key", f"{cluster.furlong_binary} key")
    commands = commands.replace("furlong:", f"{user_id}:").replace(":furlong", f":{group_id}")
    subprocess.run(["sh", "-ec", commands], cwd=cluster.directory, check=True)
    cluster.directory.chmod(0o755)

    def can_read_key(reader_id):
        command = ["cat", cluster.directory / "new.key"]
        return subprocess.run(command, user=reader_id, group=group_id, capture_output=True).returncode == 0

    assert can_read_key(user_id) and not can_read_key(trader_id)


@pytest.mark.parametrize("grant", ["mode", "write mode", "access control list", "mode of the feed's key"])
def test_daemons_and_doctor_refuse_a_key_that_readers_can_read(cluster, grant):
    cluster.edit_config('stream = "demo"', f'stream = "demo"\nsegment_group = "{grp.getgrgid(os.getegid()).gr_name}"')
    path = cluster.key_path
    if grant == "mode of the feed's key":
        path = cluster.directory / "feed.key"
        cluster.run_command("key", "create", path)
        cluster.edit_config("\n[feed]\n", f'\n[feed]\nkey_file = "{path}"\n')
    if grant == "access control list":
        set_access_control_list(path, GROUP, os.getegid())
    else:
        path.chmod(0o620 if grant == "write mode" else 0o640)
    for command, *options in (["up"], ["publisher", "--host", "alpha"], ["receiver", "--host", "gamma"]):
        result = cluster.run_command(command, cluster.config_path, *options, expected_status=CONFIG_ERROR_STATUS)
        assert f"chmod 400 {path}" in result.stderr and "rotate the key" in result.stderr
    arguments = ("doctor", cluster.config_path, "--host", "gamma", "--noise-duration", "1ms")
    assert re.search("ERROR +authentication .*could forge", cluster.run_command(*arguments, expected_status=1).stdout)
    path.chmod(0o400)
    cluster.start_cluster()


def test_key_that_only_another_user_may_read_by_its_list_is_accepted_until_readers_can(cluster):
    set_access_control_list(cluster.key_path, USER, 61001)
    receiver = cluster.start_daemon("receiver", "gamma")
    wait_for_output(receiver, "running")
    set_access_control_list(cluster.key_path, GROUP, os.getegid())
    receiver.send_signal(signal.SIGHUP)
    wait_until(lambda: cluster.get_counter("gamma", "receiver", "has_reload_failed"), "the reload is refused")


def test_rotation_keeps_the_access_control_list(cluster):
    set_access_control_list(cluster.key_path, USER, 61001)
    expected_list = os.getxattr(cluster.key_path, ACCESS_LIST)
    for step in ("add", "promote", "retire"):
        cluster.run_command("key", step, cluster.key_path)
        assert os.getxattr(cluster.key_path, ACCESS_LIST) == expected_list


def test_rotation_does_not_inherit_the_list_of_the_directory(cluster):
    cluster.key_path.chmod(0o640)
    set_access_control_list(cluster.directory, USER, 61001, DEFAULT_LIST)
    cluster.run_command("key", "add", cluster.key_path)
    assert ACCESS_LIST not in os.listxattr(cluster.key_path)
