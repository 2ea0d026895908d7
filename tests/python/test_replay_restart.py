"""A file or generator publisher that starts again, or later, while a reader follows the run."""

import os
import signal
import subprocess
import time

import furlong
import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output

GENERATOR_TABLE = """[feed]
source = "generator"
instrument_count = 2
dormant_fraction = 0
rate = 2000
trade_fraction = 0.5
halts_per_second = 0
listings_per_second = 0
"""


class Replay:
    """Host alpha publishes, and a reader on host gamma records the fresh volumes of SYM0."""

    def __init__(self, cluster, source="generator"):
        self.cluster = cluster
        self.pipe_command = None
        cluster.replace_feed_table(GENERATOR_TABLE)
        if source != "generator":
            path = cluster.directory / "input.feed"
            options = "--instrument-count 2 --dormant-fraction 0 --rate 2000 --trade-fraction 0.5 --halts-per-second 0"
            cluster.run_command("convert", "--generate", *options.split(), "--duration", "100s", path)
            feed_path = path.with_suffix(".pipe") if source == "pipe" else path
            cluster.replace_feed_table(f'[feed]\nsource = "file"\npath = "{feed_path}"\n')
        if source == "pipe":
            os.mkfifo(feed_path)
            self.pipe_command = ["timeout", str(TIMEOUT_SECONDS), "cp", path, feed_path]
        self.receiver = cluster.start_daemon("receiver", "gamma")
        self.server = cluster.start_daemon("recovery", "alpha")
        self.start_publisher()
        self.reader = furlong.Subscriber("demo", ["SYM0"], directory=cluster.directory / "gamma")
        self.volumes = []
        self.epochs = []
        self.run_until(lambda: len(self.volumes) >= 200)

    def start_publisher(self):
        self.publisher = self.cluster.start_daemon("publisher", "alpha")
        if self.pipe_command:
            subprocess.run(self.pipe_command, check=True)

    def run_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert time.monotonic() < deadline, f"timeout: volume_count={len(self.volumes)}"
            time.sleep(0.002)
            self.reader.poll(on_snapshot=lambda snapshot: self.epochs.append(snapshot.epoch))
            volume = self.reader.get_fresh_volume(0)
            if volume is not None and [volume] != self.volumes[-1:]:
                self.volumes.append(volume)

    def stop_publisher(self, signal_number):
        self.publisher.send_signal(signal_number)
        self.publisher.wait(TIMEOUT_SECONDS)

    def wait_for_volumes_of_next_epoch(self):
        epoch = self.epochs[-1]
        self.run_until(lambda: self.epochs[-1] != epoch)
        volume_count = len(self.volumes)
        self.run_until(lambda: len(self.volumes) >= volume_count + 5)

    def has_volume_decreased(self):
        return self.volumes != sorted(self.volumes)


@pytest.mark.parametrize("source", ["generator", "file", "pipe"])
def test_crashed_publisher_resumes_its_run(cluster, source):
    cluster.remove_standby()
    replay = Replay(cluster, source)
    replay.stop_publisher(signal.SIGKILL)
    replay.start_publisher()
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, 0])
def test_publisher_without_a_segment_resumes_only_a_crashed_run(cluster, signal_number):
    cluster.edit_config('roles = ["publisher"]  # The standby.', 'roles = ["recovery"]')
    for role in ("receiver", "recovery"):
        cluster.start_daemon(role, "beta")
    replay = Replay(cluster)
    segment_path = cluster.directory / "alpha" / "furlong-demo.segment"
    if signal_number == 0:  # The publisher then exits with an error.
        segment_path.unlink()
    replay.stop_publisher(signal_number)
    replay.server.kill()
    replay.server.wait(TIMEOUT_SECONDS)
    segment_path.unlink(missing_ok=signal_number == 0)
    server_reader = furlong.Subscriber("demo", ["SYM0"], directory=cluster.directory / "beta")
    replay.run_until(lambda: server_reader.poll() >= 0 and server_reader.get_status() == furlong.Status.BLIND)
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert replay.has_volume_decreased() == (signal_number == signal.SIGINT)


@pytest.mark.parametrize("has_standby", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_crashed_run_that_only_a_plain_host_has_is_resumed(cluster, signal_number, has_standby):
    if not has_standby:
        cluster.remove_standby()
    replay = Replay(cluster)
    replay.stop_publisher(signal_number)
    replay.server.kill()
    replay.server.wait(TIMEOUT_SECONDS)
    (cluster.directory / "alpha" / "furlong-demo.segment").unlink()
    replay.run_until(lambda: replay.reader.get_status() == furlong.Status.BLIND)
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert replay.has_volume_decreased() == (signal_number == signal.SIGINT)


@pytest.mark.parametrize("fault", ["receiver_restart", "slow_start"])
def test_only_publisher_finds_the_run_of_a_plain_host(cluster, fault):
    cluster.remove_standby()
    replay = Replay(cluster)
    replay.server.kill()
    replay.stop_publisher(signal.SIGKILL)
    replay.server.wait(TIMEOUT_SECONDS)
    (cluster.directory / "alpha" / "furlong-demo.segment").unlink()
    replay.run_until(lambda: replay.reader.get_status() == furlong.Status.BLIND)
    if fault == "receiver_restart":
        replay.receiver.terminate()
        replay.receiver.wait(TIMEOUT_SECONDS)
        wait_for_output(cluster.start_daemon("receiver", "gamma"), "running")
    else:  # Allocating the tables can take longer than the publisher listens.
        cluster.edit_config("max_instruments = 4096", "max_instruments = 1048576")
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()


# The mark is not strict: if the publisher stalls just before the stop, the receiver has already reported it as lost.
STOPPED_RECEIVER_MARK = pytest.mark.xfail(reason="restarted-replay", raises=AssertionError, strict=False)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, pytest.param(signal.SIGTERM, marks=STOPPED_RECEIVER_MARK)])
def test_run_is_resumed_if_the_plain_host_missed_the_crash(cluster, signal_number):
    cluster.remove_standby()
    replay = Replay(cluster)
    replay.receiver.send_signal(signal_number)
    replay.receiver.wait(TIMEOUT_SECONDS)
    for daemon in (replay.server, replay.publisher):
        daemon.kill()
        daemon.wait(TIMEOUT_SECONDS)
    (cluster.directory / "alpha" / "furlong-demo.segment").unlink()
    wait_for_output(cluster.start_daemon("receiver", "gamma"), "running")
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()


def test_standby_with_an_old_segment_resumes_where_a_plain_host_is(cluster):
    replay = Replay(cluster)
    standby_daemons = [cluster.start_daemon(role, "beta") for role in ("recovery", "publisher")]
    replay.run_until(lambda: cluster.get_counter("beta", "publisher", "is_standby_ready"))
    for daemon in standby_daemons:
        daemon.kill()
        daemon.wait(TIMEOUT_SECONDS)
    volume_count = len(replay.volumes)
    replay.run_until(lambda: len(replay.volumes) >= volume_count + 400)
    replay.server.kill()
    replay.stop_publisher(signal.SIGKILL)
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "beta")
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()


# The publisher plays as fast as it can, and reading ahead is not several times faster than that.
@pytest.mark.xfail(reason="slow-replay-resume", raises=AssertionError, strict=False)
def test_long_run_is_resumed_within_a_second(cluster):
    cluster.remove_standby()
    cluster.replace_feed_table(GENERATOR_TABLE.replace("rate = 2000", "rate = 1e8"))
    publisher = cluster.start_daemon("publisher", "alpha")
    wait_for_output(publisher, "became active")
    time.sleep(4)
    publisher.kill()
    publisher.wait(TIMEOUT_SECONDS)
    publisher = cluster.start_daemon("publisher", "alpha")
    wait_for_output(publisher, "running")
    start_time = time.monotonic()
    wait_for_output(publisher, "became active")
    assert time.monotonic() - start_time < 1


def test_standby_that_starts_after_the_crash_resumes_the_run(cluster):
    replay = Replay(cluster)
    replay.stop_publisher(signal.SIGKILL)
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "beta")
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()


def test_clean_stop_ends_the_run(cluster):
    cluster.remove_standby()
    replay = Replay(cluster)
    replay.stop_publisher(signal.SIGTERM)
    cluster.start_daemon("publisher", "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert replay.has_volume_decreased()


def test_another_input_starts_at_its_first_update(cluster):
    cluster.remove_standby()
    replay = Replay(cluster)
    replay.stop_publisher(signal.SIGKILL)
    cluster.edit_config("rate = 2000", "rate = 1999")
    cluster.start_daemon("publisher", "alpha")
    replay.wait_for_volumes_of_next_epoch()
    assert replay.has_volume_decreased()


def test_later_standby_joins_the_run(cluster):
    replay = Replay(cluster)
    replay.run_until(lambda: len(replay.volumes) >= 400)
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "beta")
    replay.run_until(lambda: cluster.get_counter("beta", "publisher", "is_standby_ready"))
    replay.stop_publisher(signal.SIGTERM)
    assert "handed over" in replay.publisher.log_path.read_text()
    replay.wait_for_volumes_of_next_epoch()
    assert not replay.has_volume_decreased()
