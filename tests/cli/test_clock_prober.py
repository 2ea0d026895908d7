"""The thread that probes the feed sender's clock."""

import os
from pathlib import Path

import pytest


def test_only_the_writing_thread_is_pinned_to_writer_cpu(cluster):
    cpus = os.sched_getaffinity(0)
    if len(cpus) < 2:
        pytest.skip("it needs two CPUs")
    cluster.edit_config('name = "alpha"', f'name = "alpha"\nwriter_cpu = {max(cpus)}')
    cluster.edit_config("[feed]\n", '[feed]\nsession_file = "feed-session"\n')
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.start_command("feed", cluster.config_path, "--sleep")
    cluster.wait_for_fresh_price("alpha")
    thread_ids = [int(path.name) for path in Path(f"/proc/{publisher.pid}/task").iterdir()]
    assert [os.sched_getaffinity(thread_id) for thread_id in thread_ids].count({max(cpus)}) == 1
