"""`furlong record` while a stream's partitions appear and change."""

import signal
from pathlib import Path

import pytest

from support.loopback_cluster import wait_until
from support.partition_cluster import PartitionCluster


@pytest.fixture
def options(furlong_binary, source_directory):
    with PartitionCluster.open_temporary(furlong_binary, source_directory / "examples" / "partitions.toml") as cluster:
        yield cluster


def test_recorder_starts_before_its_host_and_exits_when_the_partitions_change(options):
    path = options.directory / "day.rec"
    recorder = options.start_command("record", path, "--stream=options", "--directory", options.directory / "gamma")
    wait_until(path.exists, "the recorder has started")
    supervisor = options.start_cluster()
    recording_path = Path(f"{path}+2")
    wait_until(lambda: recording_path.exists() and recording_path.stat().st_size > 20_000, "partition 2 is recorded")
    assert recorder.poll() is None and not path.exists()
    supervisor.send_signal(signal.SIGINT)
    assert supervisor.wait(30) == 0
    options.edit_config('"T"]', '"U"]')
    options.start_cluster()
    assert recorder.wait(30) == 1
    assert "the host now has other partitions" in recorder.log_path.read_text()
    options.run_command("convert", recording_path, options.directory / "2.csv")
    symbols = {line.split(",")[1] for line in (options.directory / "2.csv").read_text().splitlines()[1:]} - {""}
    assert len(symbols) > 100 and all("N" <= symbol < "T" for symbol in symbols)


def test_overwrite_replaces_every_partition_and_a_refusal_creates_none(options):
    options.start_cluster()
    path = options.directory / "day.rec"
    arguments = ["record", path, "--config", options.config_path, "--host", "gamma"]

    def list_names():
        return sorted(file.name for file in options.directory.glob("day.rec*"))

    for extra_arguments, indexes in [([], range(4)), (["--overwrite", "ZZ0"], [3])]:
        recorder = options.start_command(*arguments, *extra_arguments)
        wait_until(lambda: list_names() == [f"day.rec+{index}" for index in indexes], "these files exist")
        recorder.terminate()
        recorder.wait(30)
    assert "exists" in options.run_command(*arguments, expected_status=1).stderr
    assert list_names() == ["day.rec+3"]
