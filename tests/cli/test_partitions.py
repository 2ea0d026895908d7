"""The daemons of a stream with partitions: examples/partitions.toml."""

import fcntl
import os
import re
import signal
from contextlib import contextmanager

import pytest

from support.loopback_cluster import fetch_text, wait_for_output, wait_until
from support.partition_cluster import PARTITION_NAMES, PartitionCluster


@pytest.fixture
def options(furlong_binary, source_directory):
    with PartitionCluster.open_temporary(furlong_binary, source_directory / "examples" / "partitions.toml") as cluster:
        yield cluster


@contextmanager
def state_demand(cluster, host, index):
    """As docs/segment-format.md describes it."""
    with (cluster.directory / host / "furlong-options.partitions").open("rb") as file:
        fcntl.lockf(file, fcntl.LOCK_SH, 1, index)
        yield


def wait_for_updates(cluster, host, stream, role="receiver"):
    def read_sequence():
        if stream in cluster.list_segments(host):
            return cluster.find_daemons(host, role).get(stream, {}).get("counters", {}).get("sequence")

    first_sequence = wait_until(read_sequence, f"{host} has {stream}")
    wait_until(lambda: (read_sequence() or 0) > first_sequence + 1000, f"{host} gets updates of {stream}")


@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_host_takes_a_partition_while_it_has_demand(options, transport):
    options.edit_config('transport = "multicast"', f'transport = "{transport}"')
    supervisor = options.start_cluster()
    wait_for_updates(options, "gamma", "options+0")
    assert options.list_segments("gamma") == ["options+0"]
    with state_demand(options, "gamma", 2):
        wait_for_updates(options, "gamma", "options+2")
        assert options.list_segments("gamma") == ["options+0", "options+2"]
    wait_until(lambda: options.list_segments("gamma") == ["options+0"], "gamma has left partition 2")
    metrics = fetch_text(f"http://127.0.0.3:{options.base_port}/metrics")
    assert 'stream="options+0"' in metrics and 'stream="options+2"' not in metrics
    with state_demand(options, "gamma", 2):
        wait_for_updates(options, "gamma", "options+2")
    supervisor.send_signal(signal.SIGINT)
    assert supervisor.wait(30) == 0
    assert [path for path in options.directory.glob("*/furlong-*") if path.suffix not in (".events", ".stopped")] == []


def test_partitions_fail_over_and_hand_over_by_themselves(options):
    def wait_for_active_hosts(expected_hosts):
        for stream, host in zip(PARTITION_NAMES, expected_hosts):
            options.wait_for_counter(host, "publisher", stream, "is_active", 1)
            standby_host = "beta" if host == "alpha" else "alpha"
            options.wait_for_counter(standby_host, "publisher", stream, "is_standby_ready", 1)

    options.start_cluster()
    wait_for_active_hosts(["alpha", "alpha", "alpha", "beta"])
    os.kill(options.find_daemons("alpha", "publisher")["options+0"]["process_id"], signal.SIGKILL)
    wait_for_active_hosts(["beta", "alpha", "alpha", "beta"])
    wait_for_updates(options, "gamma", "options+0")
    options.run_command("handover", options.config_path, "--stream", "options", "--host", "alpha")
    wait_for_active_hosts(["beta"] * 4)


def test_host_with_another_rule_receives_nothing(options):
    other_path = options.directory / "other.toml"
    other_path.write_text(options.config_path.read_text().replace('"T"]', '"U"]'))
    options.start_cluster("--host", "alpha", "--host", "beta")
    options.start_command("feed", options.config_path, "--sleep")
    receiver = options.start_command("receiver", other_path, "--host", "gamma")
    wait_for_updates(options, "alpha", "options+0", "publisher")
    wait_for_output(receiver, "this host's readers are not live")
    counters = options.find_daemons("gamma", "receiver")["options+0"]["counters"]
    assert counters["sequence"] == 0 and counters["datagrams_foreign"] > 0


def test_reload_pins_partitions_and_refuses_another_rule(options):
    supervisor = options.start_cluster()
    options.edit_config('pinned_partitions = ["options+0"]', 'pinned_partitions = ["options+1", "options+3"]')
    supervisor.send_signal(signal.SIGHUP)
    wait_until(lambda: options.list_segments("gamma") == ["options+1", "options+3"], "gamma has the pinned partitions")
    # The feed reads the file at its start, and each daemon some time after the signal.
    for stream in ("options+1", "options+3"):
        wait_for_updates(options, "gamma", stream)
    options.edit_config('"T"]', '"U"]')
    supervisor.send_signal(signal.SIGHUP)
    wait_for_output(supervisor, 'the partitions of stream "options" changed')
    wait_for_updates(options, "gamma", "options+3")


def test_publishers_take_their_parts_of_the_generator(options):
    options.edit_config('publishers = ["alpha", "beta"]', 'publishers = ["alpha"]')
    options.edit_config('["beta", "alpha"]', '["beta"]')
    text = options.config_path.read_text()
    options.edit_config(text[text.index('source = "udp"') : text.index("instrument_count")], "")
    options.start_cluster()
    wait_for_updates(options, "gamma", "options+0")
    with state_demand(options, "alpha", 3):
        wait_for_updates(options, "alpha", "options+3")


def test_commands_span_partitions(options):
    options.start_cluster()
    wait_for_updates(options, "gamma", "options+0")
    directory = ("--directory", options.directory / "gamma")
    report = options.run_command("top", *directory, "--once", "--interval=10ms").stdout
    assert [line.split()[1] for line in report.splitlines() if line.startswith("stream ")] == list(PARTITION_NAMES)
    assert report.count("not received") == 3
    options.run_command("events", *directory)
    arguments = ("--host=gamma", "--stream=options", "--noise-duration=1ms")
    doctor = options.run_command("doctor", options.config_path, *arguments)
    assert doctor.stdout.count("stream=options+") == 4

    tail = options.start_tail("gamma")
    wait_for_output(tail, "# status: live")
    assert all(f"# snapshot: partition={index} " in tail.log_path.read_text() for index in range(4))
    pattern = re.compile(r"(?ms)^([G-M]\S*) +fresh .*?^([T-Z]\S*) +fresh ")
    symbols = wait_until(lambda: pattern.search(tail.log_path.read_text()), "tail has prices").groups()
    tail.terminate()

    path = options.directory / "day.rec"
    output = options.run_command("record", path, *symbols, *directory, "--duration=500ms").stdout
    assert sorted(re.findall(r"stream=(\S+)", output)) == ["options+1", "options+3"]
    for index, symbol in zip((1, 3), symbols):
        options.run_command("convert", f"{path}+{index}", options.directory / f"{index}.csv")
        assert symbol in (options.directory / f"{index}.csv").read_text()
    assert not path.exists() and len(list(options.directory.glob("day.rec+*"))) == 2


def test_restart_with_fewer_partitions_removes_the_other_segments(options):
    options.edit_config('pinned_partitions = ["options+0"]', 'pinned_partitions = ["options"]')
    receiver = options.start_daemon("receiver", "gamma")
    wait_until(lambda: options.list_segments("gamma") == list(PARTITION_NAMES), "gamma has every partition")
    receiver.kill()
    receiver.wait()
    options.edit_config('partitions = 4\npartition_boundaries = ["G", "N", "T"]', "partitions = 2")
    options.edit_config('partition.3.publishers = ["beta", "alpha"]', "")
    options.start_daemon("receiver", "gamma")
    wait_until(lambda: options.list_segments("gamma") == ["options+0", "options+1"], "gamma has two partitions")


def test_recovery_server_does_not_serve_the_segment_of_another_rule(options):
    options.start_command("publisher", options.config_path, "--host", "alpha", "--stream", "options+0")
    options.start_command("feed", options.config_path, "--sleep")
    wait_for_updates(options, "alpha", "options+0", "publisher")
    options.stop_processes()
    assert "options+0" in options.list_segments("alpha")
    options.edit_config('["G", "N", "T"]', '["C", "N", "T"]')
    options.start_daemon("recovery", "alpha")
    publisher = options.start_command("publisher", options.config_path, "--host", "beta", "--stream", "options+0")
    wait_for_output(publisher, "this host's readers are not live")
    assert options.find_daemons("beta", "publisher")["options+0"]["counters"]["snapshots_installed"] == 0


@pytest.mark.parametrize("streams", [["options"], PARTITION_NAMES], ids=["one sender", "a sender for each"])
def test_reader_gets_a_file_from_every_partition(options, streams):
    prices = {"AAPL": 101, "IBM": 202, "ZM": 303, "ABT": 404}  # Partition 2 has no symbol.
    path = options.directory / "prices.csv"
    rows = [f"{index},{symbol},{price},{price + 1}\n" for index, (symbol, price) in enumerate(prices.items())]
    path.write_text("time_ns,symbol,bid_price,ask_price\n" + "".join(rows))
    options.start_cluster("--no-feed")
    for stream in streams:
        options.start_command("feed", options.config_path, "--stream", stream, "--file", path, "--sleep")
    tail = options.start_tail("gamma", "--stream", "options")
    wait_for_output(tail, "# status: live")
    for symbol, price in prices.items():
        pattern = rf"{symbol} .*\b{price}\b.*\b{price + 1}\b"
        wait_until(lambda: re.search(pattern, tail.log_path.read_text()), f"the reader has the price of {symbol}")
