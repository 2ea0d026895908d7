"""A running writer repairs its segment."""

import mmap

import pytest

from support.loopback_cluster import wait_for_output

HEADER_SIZE = 4096


@pytest.mark.parametrize("role, host", [("publisher", "alpha"), ("receiver", "gamma")])
def test_writer_repairs_erased_entries_without_a_restart(cluster, role, host):
    supervisor = cluster.start_cluster()
    process_id = cluster.find_process(host, role)["process_id"]
    path = cluster.directory / host / "furlong-demo.segment"
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as segment:
        ring_slots = int.from_bytes(segment[24:32], "little")
        table_offset = HEADER_SIZE + ring_slots * (64 + 4)
        segment[table_offset : table_offset + 1024] = bytes(1024)
    wait_for_output(supervisor, "repaired the damaged segment")
    cluster.wait_for_fresh_price(host)
    assert cluster.find_process(host, role)["process_id"] == process_id
