"""Daemons and readers of different unprivileged users."""

import grp
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from support.loopback_cluster import wait_for_output


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to change its user id")
def test_unprivileged_daemons_serve_only_members_of_segment_group(cluster):
    group = grp.getgrgid(65534)
    cluster.edit_config('stream = "demo"\n', f'stream = "demo"\nsegment_group = "{group.gr_name}"\n')
    binary = shutil.copy(cluster.furlong_binary, tempfile.mkdtemp(prefix="furlong-test-"))
    for path in (Path(binary).parent, cluster.directory):
        path.chmod(0o755)
    os.chown(cluster.directory, 61001, -1)

    def start_as_user(user_id, group_option, *arguments):
        identity = [f"--reuid={user_id}", f"--regid={user_id}", group_option]
        return cluster.start_program(["setpriv", *identity, binary, *arguments])

    try:
        member_option = f"--groups={group.gr_gid}"
        wait_for_output(start_as_user(61001, member_option, "up", cluster.config_path), "the cluster is up")
        tail_arguments = ("tail", "--config", cluster.config_path, "--host", "gamma")
        wait_for_output(start_as_user(61002, member_option, *tail_arguments), " fresh ")
        assert cluster.find_process("gamma", "reader")
        wait_for_output(start_as_user(61003, "--clear-groups", *tail_arguments), "members of segment_group")
    finally:
        shutil.rmtree(Path(binary).parent)
