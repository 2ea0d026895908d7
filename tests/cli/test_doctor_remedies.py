"""The commands that `furlong doctor` prints, run in a shell."""

import os
import re
import subprocess

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to change a file's owner")
@pytest.mark.parametrize("directory_name", ["gamma", "gamma 2's"])
def test_removal_command_removes_only_the_files_of_its_stream(cluster, directory_name):
    cluster.edit_config('directory = "gamma"', f'directory = "{directory_name}"')
    own_paths = [cluster.directory / directory_name / f"furlong-demo.{suffix}" for suffix in ("lock", "control")]
    other_paths = [cluster.directory / name / "furlong-demo.b.lock" for name in (directory_name, "gamma")]
    for path in own_paths + other_paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
        os.chown(path, 61002, 61002)
    arguments = ("doctor", cluster.config_path, "--host", "gamma", "--noise-duration", "20ms")
    command = re.search(r"rm -.*", cluster.run_command(*arguments, expected_status=1).stdout)[0]
    subprocess.run(["sh", "-c", command], cwd=cluster.directory, check=True)
    assert [path for path in own_paths + other_paths if path.exists()] == other_paths
