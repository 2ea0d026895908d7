"""Daemons with a spinning mirror thread, one of whose threads is paused for a second."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cli.test_paths import add_line_b, add_mirror, start_hosts, wait_for_increase
from furlong_scenario.threads import pause_thread
from support.loopback_cluster import wait_for_output, wait_until

pytestmark = [pytest.mark.bridged, pytest.mark.thread_sanitize]

PAUSE_NS = 1_000_000_000


def start_racing_hosts(cluster, publishers):
    add_mirror(cluster)
    add_line_b(cluster)
    cluster.edit_config("ring_slots = 65536", "ring_slots = 262144")  # A quarter of it outlasts a pause.
    cpus = sorted(os.sched_getaffinity(0))
    for index, host in enumerate((*publishers, "gamma")):
        text = cluster.config_path.read_text()
        table = text[text.index(f'name = "{host}"') :].partition("[[hosts]]")[0]
        thread_keys = f'idle = "spin"\nmirror_cpu = {cpus[(os.getpid() + index) % len(cpus)]}'
        cluster.edit_config(table, table.replace('idle = "sleep"', thread_keys))
    daemons = start_hosts(cluster, publishers, is_feed_first=False)
    # With the stream's max_age, a reader that the spinning threads deprive of CPU time would skip its backlog.
    wait_for_output(cluster.start_tail("gamma", "--max-age", "10s"), " fresh ")
    return daemons


def find_thread_id(process, name):
    tasks = Path(f"/proc/{process.pid}/task")
    return next(int(path.parent.name) for path in tasks.glob("*/comm") if path.read_text() == f"{name}\n")


def is_pause_hidden(cluster, process, thread_id):
    """Whether gamma's reader gets updates in the middle of the pause."""
    with ThreadPoolExecutor() as executor:
        pause = executor.submit(pause_thread, process.pid, thread_id, PAUSE_NS)
        time.sleep(0.3)
        first_count = cluster.get_counter("gamma", "reader", "updates_delivered")
        time.sleep(0.2)
        is_hidden = cluster.get_counter("gamma", "reader", "updates_delivered") > first_count and not pause.done()
        pause.result()
    # Repeated at once, this would be one long pause of the thread, which the other hides for a quarter of the ring.
    cluster.wait_for_fresh_price("gamma")
    return is_hidden


@pytest.mark.parametrize("host, role", [("alpha", "publisher"), ("gamma", "receiver")])
def test_reader_gets_updates_while_either_racing_thread_is_paused(cluster, host, role):
    cluster.remove_standby()
    daemon = start_racing_hosts(cluster, ("alpha",))[host, role]
    feed_gap_count = cluster.get_counter("alpha", "publisher", "feed_gaps")
    for thread_id in daemon.pid, find_thread_id(daemon, "furlong-mirror"):
        # A pause can start in one of the owner's short exclusive writes.
        wait_until(lambda: is_pause_hidden(cluster, daemon, thread_id), f"a pause of thread_id={thread_id} is hidden")
    wait_for_increase(cluster, "gamma", "receiver", "sequence")
    assert cluster.get_counter(host, role, "mirror_thread_updates") > 1000
    assert cluster.get_counter("gamma", "reader", "gaps") == 0
    assert cluster.get_counter("alpha", "publisher", "feed_gaps") == feed_gap_count


@pytest.mark.parametrize("host, role", [("alpha", "publisher"), ("gamma", "receiver")])
def test_back_to_back_pauses_of_the_racing_threads_cost_no_update(cluster, host, role):
    """Each thread resumes with the backlog of its own pause while the other is paused."""
    cluster.remove_standby()
    daemon = start_racing_hosts(cluster, ("alpha",))[host, role]
    feed_gap_count = cluster.get_counter("alpha", "publisher", "feed_gaps")
    for thread_id in daemon.pid, find_thread_id(daemon, "furlong-mirror"), daemon.pid:
        pause_thread(daemon.pid, thread_id, PAUSE_NS)
    cluster.wait_for_fresh_price("gamma")
    end_sequence = cluster.get_counter("gamma", "receiver", "sequence")
    wait_until(lambda: cluster.get_counter("gamma", "reader", "sequence") > end_sequence, "the reader has caught up")
    assert cluster.get_counter("gamma", "reader", "gaps") == 0
    assert cluster.get_counter("alpha", "publisher", "feed_gaps") == feed_gap_count


def test_racing_publishers_hand_over_without_a_gap(cluster):
    start_racing_hosts(cluster, ("alpha", "beta"))
    for _ in range(2):
        active_host, standby_host = cluster.wait_for_standby()
        wait_for_increase(cluster, standby_host, "publisher", "mirror_thread_updates")
        cluster.run_command("handover", cluster.config_path, "--host", active_host)
    wait_for_increase(cluster, "gamma", "reader", "updates_delivered")
    assert cluster.get_counter("gamma", "reader", "gaps") == 0
