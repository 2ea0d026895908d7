"""The cause of a stall that is a little longer than max_age, on the publisher's host and on another."""

import re
import signal
import time
from collections import Counter

import pytest

from support.loopback_cluster import fetch_text, wait_for_output

STALL_COUNT = 8
STALL_SECONDS = 0.09  # max_age is 50 ms.
READER_ADDRESSES = {"alpha": "127.0.0.1", "gamma": "127.0.0.3"}


def count_stale_periods(cluster, host):
    """By reason."""
    text = fetch_text(f"http://{READER_ADDRESSES[host]}:{cluster.base_port}/metrics")
    samples = re.findall(r'^furlong_reader_stale_periods_total{.*\breason="([^"]*)".*} (.*)$', text, re.MULTILINE)
    return Counter({reason: int(float(value)) for reason, value in samples})


@pytest.mark.parametrize("stalled_role", ["publisher", "feed"])
def test_feed_is_blamed_only_for_its_own_stall(cluster, stalled_role):
    cluster.remove_standby()
    # A sleeping publisher would be stopped in its sleep, and never between reading its feed and reading its clock.
    cluster.edit_config('alpha"\nring_slots = 65536\nidle = "sleep"', 'alpha"\nring_slots = 65536\nidle = "spin"')
    cluster.edit_config("[feed]\n", '[feed]\nsession_file = "session"\n')
    cluster.edit_config("instrument_count = 1000", "instrument_count = 10")
    processes = {"publisher": cluster.start_daemon("publisher", "alpha")}
    cluster.start_daemon("recovery", "alpha")
    cluster.start_daemon("receiver", "gamma")
    wait_for_output(processes["publisher"], "running")
    processes["feed"] = cluster.start_command("feed", cluster.config_path)
    for host in READER_ADDRESSES:
        wait_for_output(cluster.start_tail(host), " fresh ")
    earlier_counts = {host: count_stale_periods(cluster, host) for host in READER_ADDRESSES}

    for _ in range(STALL_COUNT):
        processes[stalled_role].send_signal(signal.SIGSTOP)
        time.sleep(STALL_SECONDS)
        processes[stalled_role].send_signal(signal.SIGCONT)
        time.sleep(0.15)

    counts = {host: count_stale_periods(cluster, host) - earlier_counts[host] for host in READER_ADDRESSES}
    print(counts)
    processes["feed"].send_signal(signal.SIGINT)
    wait_for_output(processes["feed"], "max_lag=")
    was_feed_timely = re.search(r"max_lag=(1?\d(\.\d+)?ms|[\d.]+[nu]s)", processes["feed"].log_path.read_text())
    if stalled_role == "publisher" and not was_feed_timely:
        pytest.skip("the machine also stalled the feed, by 20 ms or more")
    for host_counts in counts.values():
        assert host_counts.total() >= STALL_COUNT // 2
        if stalled_role == "feed":
            assert host_counts.most_common(1)[0][0] == "feed_silent"
        else:
            assert host_counts["feed_silent"] == host_counts["feed_late"] == 0
    assert counts["alpha"].most_common(1)[0][0] == ("feed_silent" if stalled_role == "feed" else "publisher")
