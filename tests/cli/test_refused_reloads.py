"""All processes that serve a stream apply a reload or none does, and one stream's failure leaves the others running."""

import re
import signal
import socket

import pytest

from support.expected_failure import OpenBugError, expect_failure
from support.loopback_cluster import fetch_text, is_process_running, wait_for_output, wait_until
from support.venue_cluster import VenueCluster


@pytest.fixture
def venues(furlong_binary, source_directory):
    with VenueCluster.open_temporary(furlong_binary, source_directory / "examples" / "venues.toml") as cluster:
        yield cluster


def start_daemon(cluster, role, host, *options):
    daemon = cluster.start_command(role, *options, cluster.config_path, "--host", host)
    wait_for_output(daemon, "running:")
    return daemon


def remove_stream(cluster, name):
    table = re.search(rf'\[\[streams]]\nname = "{name}"\n.*?\n\n', cluster.config_path.read_text(), re.DOTALL)[0]
    cluster.edit_config(table, "")


@pytest.mark.parametrize("is_stream_removed", [False, True])
def test_change_of_a_streams_publisher_is_refused_by_every_process(venues, is_stream_removed):
    supervisor = start_daemon(venues, "publisher", "alpha", "--supervise")
    daemons = [supervisor, start_daemon(venues, "recovery", "alpha"), start_daemon(venues, "receiver", "gamma")]
    for stream in ("nyse", "iex"):
        wait_for_output(supervisor, f"running: stream={stream}")
    publishers = venues.find_daemons("alpha", "publisher")
    venues.edit_config('publishers = ["alpha"]', 'publishers = ["gamma"]')
    if is_stream_removed:
        venues.edit_config('streams = ["nyse", "arca"]', 'streams = ["nyse"]')
        remove_stream(venues, "arca")
    for daemon in daemons:
        daemon.send_signal(signal.SIGHUP)

    venues.wait_for_counter("alpha", "publisher", "iex", "has_reload_failed", 1)
    for host, role in (("alpha", "recovery"), ("gamma", "receiver")):
        for stream in ("nyse", "iex"):
            venues.wait_for_counter(host, role, stream, "has_reload_failed", 1)
    venues.wait_for_counter("gamma", "receiver", "arca", "has_reload_failed", 1)
    assert all(is_process_running(publisher["process_id"]) for publisher in publishers.values())
    metrics = fetch_text(re.search(r"serving metrics: (\S+)", daemons[2].log_path.read_text())[1])
    assert set(re.findall(r'furlong_has_reload_failed{.*stream="(\w+)".*} 1', metrics)) == {"nyse", "arca", "iex"}


def test_bad_key_file_of_the_feed_keeps_the_clusters_key(cluster):
    feed_key_path = cluster.directory / "feed.key"
    cluster.run_command("key", "create", feed_key_path)
    cluster.edit_config("\n[feed]\n", f'\n[feed]\nkey_file = "{feed_key_path}"\n')
    cluster.remove_standby()
    publisher = start_daemon(cluster, "publisher", "alpha")
    start_daemon(cluster, "recovery", "alpha")
    start_daemon(cluster, "receiver", "gamma")
    cluster.start_command("feed", "--sleep", cluster.config_path)
    cluster.wait_for_fresh_price("gamma")
    cluster.key_path.unlink()
    cluster.run_command("key", "create", cluster.key_path)
    feed_key_path.chmod(0o644)
    publisher.send_signal(signal.SIGHUP)
    wait_for_output(publisher, "the reload was refused")

    def get_counter(name):
        return cluster.get_counter("gamma", "receiver", name)

    end_sequence = get_counter("sequence") + 5000
    wait_until(lambda: get_counter("sequence") > end_sequence or get_counter("datagrams_unauthenticated"), "updates")
    assert get_counter("datagrams_unauthenticated") == 0


def test_supervisor_runs_the_other_streams_until_one_can_start(venues):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_program:
        other_program.bind(("127.0.0.1", venues.get_line_port(3)))
        supervisor = venues.start_command("publisher", "--supervise", venues.config_path, "--host", "alpha")
        wait_for_output(supervisor, "publisher iex exited with status 1; restarting it in 1s")
        wait_for_output(supervisor, "running: stream=nyse")
    wait_for_output(supervisor, "running: stream=iex")


def test_supervisor_exits_if_no_stream_can_start(venues):
    venues.directory.joinpath("cluster.key").write_text("damaged\n")
    venues.run_command("publisher", "--supervise", venues.config_path, "--host", "alpha", expected_status=78)


def test_restarted_receiver_deletes_a_removed_streams_segment_after_its_last_reader(venues):
    receiver = start_daemon(venues, "receiver", "gamma")
    reader = venues.start_tail("gamma", "--stream", "iex")
    wait_until(lambda: "iex" in venues.find_daemons("gamma", "reader"), "the reader has attached")
    remove_stream(venues, "iex")
    receiver.send_signal(signal.SIGHUP)
    wait_for_output(receiver, "stopped the stream")
    receiver.terminate()
    receiver.wait()
    start_daemon(venues, "receiver", "gamma")
    assert venues.directory.joinpath("gamma", "furlong-iex.segment").exists()
    reader.terminate()
    paths = [venues.directory / "gamma" / f"furlong-iex.{suffix}" for suffix in ("segment", "removed")]
    wait_until(lambda: not any(path.exists() for path in paths), "the segment and its mark are deleted")


def test_change_of_the_partitions_starts_and_stops_no_publisher(venues):
    supervisor = start_daemon(venues, "publisher", "alpha", "--supervise")
    wait_for_output(supervisor, "running: stream=iex")
    venues.edit_config("number = 3\n", "number = 3\npartitions = 2\n")
    supervisor.send_signal(signal.SIGHUP)
    venues.wait_for_counter("alpha", "publisher", "iex", "has_reload_failed", 1)
    assert "iex+0" not in supervisor.log_path.read_text()


def test_daemons_reload_after_a_stream_that_they_do_not_serve_has_changed_its_partitions(venues):
    daemons = [start_daemon(venues, "publisher", "beta", "--supervise"), start_daemon(venues, "recovery", "beta")]
    for stream in ("nyse", "arca"):
        wait_for_output(daemons[0], f"running: stream={stream}")
    venues.edit_config("number = 3\n", "number = 3\npartitions = 2\n")
    for daemon in daemons:
        daemon.send_signal(signal.SIGHUP)
        wait_until(lambda: daemon.log_path.read_text().count("] reloaded") == 2, "both streams reload")  # noqa: B023
        assert "refused" not in daemon.log_path.read_text()


@expect_failure("reload-judged-by-each-process")
def test_publisher_of_another_stream_refuses_the_file_too(venues):
    publisher = start_daemon(venues, "publisher", "alpha", "--stream", "nyse")
    venues.edit_config('publishers = ["alpha"]', 'publishers = ["gamma"]')
    publisher.send_signal(signal.SIGHUP)
    pattern = "] (reloaded|the reload was refused)"
    verdict = wait_until(lambda: re.search(pattern, publisher.log_path.read_text()), "the reload is judged")
    if verdict[1] == "reloaded":
        raise OpenBugError("the publisher applied a file that its host's recovery server refuses")
