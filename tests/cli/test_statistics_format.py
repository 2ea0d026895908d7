"""Counters are read by index, so a file with another list of them must not be read."""

import pytest

from support.loopback_cluster import wait_until


@pytest.mark.parametrize("magic", [b"FURLGST3", b"FURLGST4"])
def test_statistics_of_an_earlier_release_are_not_reported(cluster, magic):
    cluster.start_daemon("receiver", "gamma")
    wait_until(lambda: list(cluster.directory.glob("gamma/*.segment")), "the receiver has started")
    wait_until(lambda: cluster.get_processes("gamma"), "the receiver has statistics")
    for path in cluster.directory.glob("gamma/furlong-demo.statistics/*"):
        if path.read_bytes().startswith(b"FURLGST"):
            with path.open("r+b") as file:
                file.write(magic)
    assert cluster.get_processes("gamma") == []
