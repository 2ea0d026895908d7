"""A cluster file with several streams, on real daemons: examples/venues.toml and examples/best_price.cpp."""

import json
import re
import signal

import pytest

from support.loopback_cluster import fetch_text, is_process_running, wait_for_output, wait_until
from support.venue_cluster import STREAM_NAMES, VenueCluster


@pytest.fixture
def venues(furlong_binary, source_directory):
    with VenueCluster.open_temporary(furlong_binary, source_directory / "examples" / "venues.toml") as cluster:
        yield cluster


def make_stream_table(venues):
    return (
        '[[streams]]\nname = "bats"\nnumber = 4\npublishers = ["beta"]\n'
        f'feed.line_a = "0.0.0.0:{venues.get_line_port(4)}"\n\n'
    )


def remove_stream(venues, name):
    text = venues.config_path.read_text()
    venues.edit_config(re.search(rf'\[\[streams]]\nname = "{name}"\n.*?\n\n', text, re.DOTALL)[0], "")


def test_best_price_drops_a_dead_venue_until_it_returns(venues, build_directory):
    def wait_for_prices(text):
        wait_until(lambda: program.log_path.read_text().endswith(f"{text}\n"), f"the last output is {text}")

    def start_feed(stream, bid_price, ask_price):
        path = venues.directory / f"{stream}.csv"
        path.write_text(f"time_ns,symbol,bid_price,ask_price\n0,IBM,{bid_price},{ask_price}\n")
        return venues.start_command("feed", venues.config_path, "--stream", stream, "--file", path, "--sleep")

    # The example has no signal handler, and a shell ignores SIGINT for its background jobs.
    command = ["env", "--default-signal=INT", build_directory / "bin" / "best_price", "IBM", "nyse", "arca"]
    program = venues.start_program(command, {"FURLONG_DIRECTORY": str(venues.directory / "gamma")})
    wait_for_output(venues.start_command("up", venues.config_path, "--no-feed"), "the cluster is up")
    nyse_feed = start_feed("nyse", 101, 104)
    wait_for_prices("bid 101@nyse ask 104@nyse")
    arca_feed = start_feed("arca", 100, 103)
    wait_for_prices("bid 101@nyse ask 103@arca")
    nyse_feed.kill()
    wait_for_prices("bid 100@arca ask 103@arca")
    arca_feed.kill()
    wait_for_prices("bid @none ask @none")
    start_feed("nyse", 101, 104)
    wait_for_prices("bid 101@nyse ask 104@nyse")


def test_documented_file_is_valid(venues, source_directory):
    text = (source_directory / "docs" / "streams.md").read_text()
    venues.config_path.write_text(re.search(r"```toml\n(.*?)```", text, re.DOTALL)[1])
    assert venues.get_processes("trade2") == []


def test_commands_name_their_streams(venues):
    venues.start_cluster()
    selection = ("--config", venues.config_path, "--host", "gamma")
    receivers = venues.find_daemons("gamma", "receiver")
    assert set(receivers) == set(STREAM_NAMES)
    assert len({receiver["process_id"] for receiver in receivers.values()}) == 1
    assert {process["stream"] for process in venues.get_processes("beta")} == {"nyse", "arca"}

    report = venues.run_command("top", *selection, "--once", "--interval", "50ms").stdout
    assert tuple(re.findall(r"^stream (\w+)", report, re.MULTILINE)) == STREAM_NAMES
    assert venues.run_command("tail", *selection, "--stream", "arca", "-n", "1").stdout.startswith("# stream: arca\n")
    assert "one of nyse, arca, iex" in venues.run_command("tail", *selection, expected_status=1).stderr
    recording = ("record", venues.directory / "iex.rec", *selection, "--stream", "iex", "--duration", "500ms")
    assert "stream=iex" in venues.run_command(*recording).stdout
    wait_until(
        lambda: {event["stream"] for event in json.loads(venues.run_command("events", *selection, "--json").stdout)}
        == set(STREAM_NAMES),
        "each stream has an event",
    )
    assert venues.run_command("events", *selection).stdout.startswith("STREAM ")
    findings = venues.run_command("doctor", venues.config_path, "--host", "gamma", "--noise-duration", "1ms").stdout
    assert tuple(re.findall(r"configuration +stream=(\w+)", findings)) == STREAM_NAMES

    targets = json.loads(venues.run_command("targets", venues.config_path).stdout)[0]["targets"]
    samples = [re.findall(r'furlong_process_id{stream="(\w+)",host="(\w+)",role="(\w+)"} [1-9]',
                          fetch_text(f"http://{target}/metrics")) for target in targets]
    assert len(targets) == 8
    assert sorted(sum(samples, [])) == sorted(
        (process["stream"], host, process["role"])
        for host in ("alpha", "beta", "gamma")
        for process in venues.get_processes(host)
        if process["role"] != "reader"
    )

    assert "pass --stream" in venues.run_command("handover", venues.config_path, expected_status=78).stderr
    assert "stream arca: host" in venues.run_command("handover", venues.config_path, "--stream", "arca").stdout
    venues.wait_for_fresh_price("gamma", "arca")


@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_reload_adds_and_removes_streams_without_disturbing_others(venues, transport):
    venues.edit_config("[network]\n", f'[network]\ntransport = "{transport}"\n')
    venues.edit_config('name = "gamma"\n', 'name = "gamma"\nwriter_threads = 2\n')
    venues.edit_config('name = "alpha"\n', 'name = "alpha"\nrecovery_threads = 2\n')
    supervisor = venues.start_cluster()
    first_receiver = venues.find_daemons("gamma", "receiver")["nyse"]
    tail = venues.start_tail("gamma", "--stream", "nyse")
    wait_for_output(tail, " fresh ")
    removed_tail = venues.start_tail("gamma", "--stream", "iex")
    wait_for_output(removed_tail, " fresh ")

    venues.edit_config('[[hosts]]\nname = "alpha"', make_stream_table(venues) + '[[hosts]]\nname = "alpha"')
    remove_stream(venues, "iex")
    supervisor.send_signal(signal.SIGHUP)
    for host in ("alpha", "gamma"):  # alpha had no receiver.
        wait_until(lambda: "bats" in venues.find_daemons(host, "receiver"), f"{host} receives the new stream")
        venues.wait_for_fresh_price(host, "bats")
    assert (venues.directory / "gamma" / "furlong-iex.segment").exists()
    removed_tail.terminate()
    wait_until(lambda: not list(venues.directory.glob("*/furlong-iex.segment")), "the segments are removed")
    metrics = fetch_text(f"http://127.0.0.3:{venues.base_port}/metrics")
    assert set(re.findall(r'stream="(\w+)"', metrics)) == {"nyse", "arca", "bats"}

    receiver = venues.find_daemons("gamma", "receiver")["nyse"]
    assert receiver["process_id"] == first_receiver["process_id"]
    assert receiver["counters"]["snapshots_installed"] == first_receiver["counters"]["snapshots_installed"]
    assert receiver["counters"]["datagrams_foreign"] == receiver["counters"]["has_reload_failed"] == 0
    assert venues.find_daemons("gamma", "reader")["nyse"]["counters"]["gaps"] == 0

    venues.edit_config("number = 1\n", "number = 1\ntypo = 1\n")
    supervisor.send_signal(signal.SIGHUP)
    venues.wait_for_counter("gamma", "receiver", "nyse", "has_reload_failed", 1)


def test_receiver_restarts_only_the_stream_whose_segment_was_removed(venues):
    venues.start_cluster()
    first_receivers = venues.find_daemons("gamma", "receiver")
    path = venues.directory / "gamma" / "furlong-iex.segment"
    path.unlink()
    wait_until(path.exists, "the segment exists again")
    venues.wait_for_fresh_price("gamma", "iex")
    receivers = venues.find_daemons("gamma", "receiver")
    assert receivers["iex"]["process_id"] == first_receivers["iex"]["process_id"]
    assert receivers["nyse"]["counters"]["sequence"] > first_receivers["nyse"]["counters"]["sequence"]


def test_receiver_starts_although_one_stream_cannot(venues):
    obstacle = venues.directory / "gamma" / "furlong-arca.segment"
    obstacle.mkdir(parents=True)
    receiver = venues.start_daemon("receiver", "gamma")
    wait_for_output(receiver, "running:")
    assert set(venues.find_daemons("gamma", "receiver")) == {"nyse", "iex"}
    obstacle.rmdir()
    wait_until(lambda: "arca" in venues.find_daemons("gamma", "receiver"), "the stream has started")


def test_supervised_publisher_runs_a_process_for_each_stream_of_its_host(venues):
    assert "one of nyse, arca" in venues.run_command(
        "publisher", venues.config_path, "--host", "beta", expected_status=78
    ).stderr
    supervisor = venues.start_command("publisher", "--supervise", venues.config_path, "--host", "beta")
    wait_for_output(supervisor, "running: stream=nyse")
    wait_for_output(supervisor, "running: stream=arca")
    first_publishers = venues.find_daemons("beta", "publisher")

    venues.edit_config('streams = ["nyse", "arca"]', "streams = []")
    venues.edit_config('[[hosts]]\nname = "alpha"', make_stream_table(venues) + '[[hosts]]\nname = "alpha"')
    remove_stream(venues, "arca")
    supervisor.send_signal(signal.SIGHUP)
    wait_for_output(supervisor, "running: stream=bats")
    wait_until(lambda: not is_process_running(first_publishers["arca"]["process_id"]), "arca's publisher has exited")
    assert venues.find_daemons("beta", "publisher")["nyse"]["process_id"] == first_publishers["nyse"]["process_id"]
