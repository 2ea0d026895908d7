import tempfile
from pathlib import Path

import pytest

from cli.loopback_cluster import LoopbackCluster


@pytest.fixture
def cluster(furlong_binary, source_directory):
    with tempfile.TemporaryDirectory(prefix="cli-test-", dir="/dev/shm") as directory:
        cluster = LoopbackCluster(furlong_binary, source_directory / "examples" / "cluster.toml", Path(directory))
        yield cluster
        cluster.stop_processes()
