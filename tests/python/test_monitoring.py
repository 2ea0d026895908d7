"""What the metrics, `furlong top` and `furlong events` report about faulty readers and daemons."""

import json
import re
import signal
import socket
import struct
import time
from contextlib import ExitStack

import furlong
import pytest

from support.live_feed import END_OF_EVENT_FLAG, STATUS_KIND, FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import TIMEOUT_SECONDS, fetch_text, wait_for_output, wait_until

CLOSED_STATUS = 5
pytestmark = pytest.mark.usefixtures("declared_feed_clock")


def read_metric(cluster, name, label=""):
    """The values of host alpha's samples that have `label`."""
    text = fetch_text(f"http://127.0.0.1:{cluster.base_port}/metrics")
    return [float(value) for value in re.findall(rf"(?m)^furlong_{name}{{.*{label}.*}} (\S+)$", text)]


def open_reader(cluster):
    return furlong.Subscriber("demo", ["IBM"], directory=cluster.directory / "alpha")


def start_publisher(cluster, *prefix):
    publisher = cluster.start_program([*prefix, cluster.furlong_binary, "publisher", cluster.config_path])
    wait_for_output(publisher, "running")
    wait_until(lambda: read_metric(cluster, "process_id") == [publisher.pid], "it serves metrics")
    return publisher


def poll_until(reader, condition, description, session=None):
    def run_step():
        if session:
            session.send_updates(encode_instrument("IBM", 100))
        time.sleep(0.002)
        reader.poll()
        return condition()

    return wait_until(run_step, description)


def wait_until_fresh(reader, session):
    poll_until(reader, lambda: reader.get_fresh_quote(0), "the quote is fresh", session)


def sum_stale_seconds(cluster, cause):
    output = cluster.run_command("events", "--json", "--config", cluster.config_path, "--host", "alpha").stdout
    events = [event for event in json.loads(output) if (event["kind"], event["cause"]) == ("stale", cause)]
    return sum(event["duration_ns"] for event in events) / 1e9


def poll_for(reader, duration_seconds):
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        reader.poll()
        time.sleep(0.002)


@pytest.fixture
def session(cluster):
    cluster.remove_standby()
    return FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))


@pytest.mark.parametrize("has_heartbeats", [False, True])
def test_close_is_detected_from_the_last_update(cluster, session, has_heartbeats):
    def has_metric(expected_value):
        if has_heartbeats:
            session.send_updates([])
        return read_metric(cluster, "is_market_closed") == [expected_value]

    start_publisher(cluster)
    with open_reader(cluster) as reader:
        wait_until_fresh(reader, session)
    session.send_updates([struct.pack("<IBBHq24s", 0, STATUS_KIND, END_OF_EVENT_FLAG, 0, 0, bytes([CLOSED_STATUS]))])
    wait_until(lambda: has_metric(1), "is_market_closed=1")
    session.send_updates(encode_instrument("IBM", 100))
    wait_until(lambda: has_metric(0), "is_market_closed=0")


def test_reader_has_a_poll_age_before_its_first_poll(cluster):
    cluster.remove_standby()
    start_publisher(cluster)
    with open_reader(cluster):
        time.sleep(0.2)
        ages_seconds = read_metric(cluster, "poll_age_seconds", 'role="reader"')
    assert len(ages_seconds) == 1 and 0.19 < ages_seconds[0] < TIMEOUT_SECONDS


def test_more_readers_than_the_writer_has_descriptors_are_all_reported(cluster):
    cluster.remove_standby()
    publisher = start_publisher(cluster, "prlimit", "--nofile=80")
    with ExitStack() as readers:
        for _ in range(100):
            readers.enter_context(open_reader(cluster))
        wait_until(lambda: read_metric(cluster, "readers") == [100], "a scan has found every reader")
        time.sleep(0.5)  # Several scans of the statistics directory.
        assert read_metric(cluster, "readers") == [100]
        assert read_metric(cluster, "process_id") == [publisher.pid]


def test_idle_connections_do_not_block_a_scrape(cluster):
    cluster.remove_standby()
    publisher = start_publisher(cluster)
    with ExitStack() as connections:
        for _ in range(10):
            connections.enter_context(socket.create_connection(("127.0.0.1", cluster.base_port)))
        assert read_metric(cluster, "process_id") == [publisher.pid]


def test_stopped_standby_is_not_ready(cluster):
    cluster.start_daemon("metrics", "alpha")
    wait_until(lambda: read_metric(cluster, "process_id"), "the separate exporter has the port")
    publishers = {host: cluster.start_daemon("publisher", host) for host in ("alpha", "beta")}
    for host in publishers:
        cluster.start_daemon("recovery", host)
    cluster.start_command("feed", cluster.config_path, "--sleep")
    cluster.wait_for_standby()
    cluster.run_command("handover", cluster.config_path, "--host", "alpha")
    wait_until(lambda: read_metric(cluster, "is_standby_ready") == [1], "the standby is ready")
    publishers["alpha"].send_signal(signal.SIGSTOP)
    wait_until(lambda: read_metric(cluster, "standby_not_ready", 'reason="stalled"'), "the standby is stalled")
    assert read_metric(cluster, "is_standby_ready") == [0]
    assert cluster.find_process("alpha", "publisher")["readiness"] == "stalled"
    publishers["alpha"].send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.find_process("alpha", "publisher")["readiness"] == "ready", "it is ready again")


def test_writer_that_crashes_while_the_feed_is_silent_is_the_stale_cause(cluster, session):
    def has_reason(expected_reason):
        return cluster.find_process("alpha", "reader")["stale_reason"] == expected_reason

    publisher = start_publisher(cluster)
    with open_reader(cluster) as reader:
        wait_until_fresh(reader, session)
        poll_for(reader, 0.5)
        poll_until(reader, lambda: has_reason("feed_silent"), "the feed is silent")
        publisher.kill()
        poll_for(reader, 2.6)
        start_publisher(cluster)
        wait_until(lambda: sum_stale_seconds(cluster, "no_writer") >= 1, "the history has cause=no_writer")
        wait_until_fresh(reader, session)
        poll_for(reader, 0.5)
        poll_until(reader, lambda: has_reason("feed_silent"), "the new writer is detected")


def test_reader_keeps_its_events_and_totals_with_a_new_segment(cluster, session):
    publisher = start_publisher(cluster)
    with open_reader(cluster) as reader:
        wait_until_fresh(reader, session)
        publisher.send_signal(signal.SIGINT)
        assert publisher.wait(TIMEOUT_SECONDS) == 0
        poll_for(reader, 2.2)
        cluster.edit_config("ring_slots = 65536", "ring_slots = 131072")
        cluster.start_daemon("publisher", "alpha")
        wait_until_fresh(reader, session)
        assert cluster.get_counter("alpha", "reader", "stale_ns") > 2e9
        wait_until(lambda: sum_stale_seconds(cluster, "no_writer") >= 1, "the history has the outage")
