"""Real daemons under steps of the wall clock."""

import glob
import time

import pytest

from support.loopback_cluster import wait_for_output, wait_until

HOUR_MS = 3_600_000


def create_fake_wall_clock(cluster):
    """Returns the environment of a process that uses the clock, and the function that sets its offset."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    offset_path = cluster.directory / "wall-clock-offset"

    def step_wall_clock(offset):
        offset_path.with_suffix(".new").write_text(offset)
        offset_path.with_suffix(".new").replace(offset_path)

    environment = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    return environment, step_wall_clock


def test_publisher_that_starts_with_a_wall_clock_ahead_probes_the_sender(cluster):
    environment, step_wall_clock = create_fake_wall_clock(cluster)
    step_wall_clock("+1h")
    cluster.edit_config("[feed]\n", '[feed]\nsession_file = "feed-session"\n')
    cluster.start_daemon("publisher", "alpha", environment)
    cluster.start_daemon("recovery", "alpha")
    cluster.start_daemon("receiver", "gamma")
    cluster.start_command("feed", cluster.config_path, "--sleep")
    cluster.wait_for_fresh_price("gamma")
    assert cluster.get_counter("alpha", "publisher", "feed_clock_disagreements") == 0


def test_wall_clock_step_causes_no_takeover_no_false_freshness_and_no_lower_epoch(cluster):
    environment, step_wall_clock = create_fake_wall_clock(cluster)

    def get_epoch_counter():
        return cluster.get_counter("gamma", "receiver", "epoch_counter")

    def start_feed():
        return cluster.start_command("feed", cluster.config_path, "--sleep", environment=environment)

    step_wall_clock("+1h")
    cluster.edit_config('takeover_timeout = "200ms"', 'takeover_timeout = "1s"')
    cluster.edit_config("[feed]\n", '[feed]\nsession_file = "feed-session"\n')
    publishers = {host: cluster.start_daemon("publisher", host, environment) for host in ("alpha", "beta")}
    for role, host in (("recovery", "alpha"), ("recovery", "beta"), ("receiver", "gamma")):
        cluster.start_daemon(role, host, environment)
    feed = start_feed()
    active_host, standby_host = cluster.wait_for_standby()
    cluster.wait_for_fresh_price("gamma")
    first_counter = get_epoch_counter()
    assert first_counter > time.time() * 1000 + HOUR_MS / 2, "the daemons do not see the offset"

    for offset in ("+2h", "-1h"):
        step_wall_clock(offset)
        time.sleep(1.2)  # Longer than takeover_timeout.
        cluster.wait_for_fresh_price("gamma")
        assert get_epoch_counter() == first_counter

    publishers[active_host].kill()
    wait_until(lambda: get_epoch_counter() > first_counter, "the standby starts a higher epoch")
    second_counter = get_epoch_counter()

    tail = cluster.start_command("tail", "--config", cluster.config_path, "--host", "gamma", environment=environment)
    wait_for_output(tail, " fresh ")
    feed.kill()
    step_wall_clock("-2h")
    wait_for_output(tail, "blind")

    start_feed()  # Its wall clock is three hours before its predecessor's session start.
    wait_until(lambda: get_epoch_counter() > second_counter, "the new session starts a higher epoch")
    for host in (standby_host, "gamma"):
        cluster.wait_for_fresh_price(host)
