"""A file or generator publisher that starts again, while a reader follows the run."""

import os
import signal
import subprocess
import time

import furlong
import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output

INTERRUPTION_TEXT = "`furlong reset-feed` plays it from the start"
FILE_TABLE = '[feed]\nsource = "file"\npath = "input.feed"'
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

    def __init__(self, cluster, source="generator", beta_roles=()):
        self.cluster = cluster
        self.pipe_command = None
        cluster.edit_config('roles = ["publisher"]  # The standby.', f"roles = {list(beta_roles)}")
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
        self.reader = furlong.Subscriber("demo", ["SYM0"], directory=cluster.directory / "gamma")
        self.volumes = []
        self.epochs = []

    def start_daemons(self):
        self.receiver = self.cluster.start_daemon("receiver", "gamma")
        self.server = self.cluster.start_daemon("recovery", "alpha")
        self.start_publisher()
        self.run_until(lambda: len(self.volumes) >= 200)
        return self

    def start_publisher(self):
        self.publisher = self.cluster.start_daemon("publisher", "alpha")
        if self.pipe_command:
            subprocess.run(self.pipe_command, check=True)

    def run_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert time.monotonic() < deadline, f"timeout: {self.reader.describe_staleness()}"
            time.sleep(0.002)
            self.reader.poll(on_snapshot=lambda snapshot: self.epochs.append(snapshot.epoch))
            volume = self.reader.get_fresh_volume(0)
            if volume is not None and [volume] != self.volumes[-1:]:
                self.volumes.append(volume)

    def stop_daemon(self, daemon, signal_number=signal.SIGKILL):
        daemon.send_signal(signal_number)
        self.run_until(lambda: daemon.poll() is not None)

    def get_segment_path(self, host):
        return self.cluster.directory / host / "furlong-demo.segment"

    def wipe_publisher_host(self, signal_number=signal.SIGKILL):
        """With signal 0, the publisher exits with an error because its segment is removed."""
        if signal_number == 0:
            self.get_segment_path("alpha").unlink()
        self.stop_daemon(self.publisher, signal_number)
        self.stop_daemon(self.server)
        self.get_segment_path("alpha").unlink(missing_ok=signal_number == 0)
        self.get_segment_path("alpha").with_suffix(".stopped").unlink(missing_ok=True)  # As a reboot does.
        self.run_until(lambda: self.reader.get_status() == furlong.Status.BLIND)

    def start_publisher_host(self):
        self.server = self.cluster.start_daemon("recovery", "alpha")
        self.start_publisher()

    def expect_new_run(self):
        epoch, volume_count = self.epochs[-1], len(self.volumes)
        self.run_until(lambda: self.epochs[-1] != epoch)
        self.run_until(lambda: self.volumes != sorted(self.volumes) and len(self.volumes) >= volume_count + 200)
        while self.volumes[0] < self.volumes[1]:
            del self.volumes[0]
        del self.volumes[0]
        assert self.volumes == sorted(self.volumes)

    def expect_nothing_fresh(self):
        end_time = time.monotonic() + 0.7
        self.run_until(lambda: time.monotonic() > end_time)
        assert self.volumes == sorted(self.volumes) and self.reader.get_fresh_volume(0) is None

    def reset_feed(self):
        self.cluster.run_command("reset-feed", self.cluster.config_path, "--timeout", f"{TIMEOUT_SECONDS // 2}s")

    def expect_new_run_only_after_a_reset(self):
        self.run_until(lambda: INTERRUPTION_TEXT in self.publisher.log_path.read_text())
        self.expect_nothing_fresh()
        self.reset_feed()
        self.expect_new_run()


@pytest.mark.parametrize("source", ["generator", "file", "pipe"])
def test_crashed_publisher_waits_for_a_reset(cluster, source):
    replay = Replay(cluster, source).start_daemons()
    for _ in range(2):  # The second run has a generation.
        replay.stop_daemon(replay.publisher)
        replay.start_publisher()
        replay.expect_new_run_only_after_a_reset()


def test_crashed_publisher_with_another_input_waits_for_a_reset(cluster):
    replay = Replay(cluster).start_daemons()
    replay.stop_daemon(replay.publisher)
    cluster.edit_config("rate = 2000", "rate = 1999")
    replay.start_publisher()
    replay.expect_new_run_only_after_a_reset()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_clean_stop_ends_the_run(cluster, signal_number):
    replay = Replay(cluster).start_daemons()
    for _ in range(2):
        replay.stop_daemon(replay.publisher, signal_number)
        replay.start_publisher()
        replay.expect_new_run()


def test_clean_stop_of_a_waiting_publisher_ends_the_run_too(cluster):
    replay = Replay(cluster).start_daemons()
    replay.stop_daemon(replay.publisher)
    replay.start_publisher()
    wait_for_output(replay.publisher, INTERRUPTION_TEXT)
    replay.stop_daemon(replay.publisher, signal.SIGTERM)
    replay.start_publisher()
    replay.expect_new_run()


@pytest.mark.parametrize("beta_roles", [[], ["recovery"]], ids=["plain_host", "recovery_host"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, 0])
def test_publisher_without_a_segment_finds_the_run_of_another_host(cluster, signal_number, beta_roles):
    replay = Replay(cluster, beta_roles=beta_roles)
    for role in ("receiver", "recovery") if beta_roles else ():
        cluster.start_daemon(role, "beta")
    replay.start_daemons()
    replay.wipe_publisher_host(signal_number)
    replay.start_publisher_host()
    replay.expect_new_run_only_after_a_reset()


@pytest.mark.parametrize("fault", ["receiver_restart", "slow_start"])
def test_only_publisher_finds_the_run_of_a_plain_host(cluster, fault):
    replay = Replay(cluster).start_daemons()
    replay.wipe_publisher_host()
    if fault == "receiver_restart":
        replay.stop_daemon(replay.receiver, signal.SIGTERM)
        wait_for_output(cluster.start_daemon("receiver", "gamma"), "running")
    else:  # Allocating the tables can take longer than the publisher listens.
        cluster.edit_config("max_instruments = 4096", "max_instruments = 1048576")
    replay.start_publisher_host()
    replay.expect_new_run_only_after_a_reset()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_run_is_found_if_the_plain_host_missed_the_crash(cluster, signal_number):
    replay = Replay(cluster).start_daemons()
    replay.stop_daemon(replay.receiver, signal_number)
    replay.wipe_publisher_host()
    wait_for_output(cluster.start_daemon("receiver", "gamma"), "running")
    replay.start_publisher_host()
    replay.expect_new_run_only_after_a_reset()


@pytest.mark.parametrize("has_generation", [False, True])
@pytest.mark.parametrize("is_segment_removed", [False, True], ids=["host", "reader"])
def test_run_that_the_publisher_could_not_find_refuses_the_next(cluster, is_segment_removed, has_generation):
    replay = Replay(cluster).start_daemons()
    if has_generation:
        replay.stop_daemon(replay.publisher, signal.SIGTERM)
        replay.start_publisher()
        replay.expect_new_run()
    replay.stop_daemon(replay.receiver, signal.SIGTERM)
    replay.wipe_publisher_host()
    if is_segment_removed:
        replay.get_segment_path("gamma").unlink()
    replay.start_publisher_host()
    cluster.wait_for_fresh_price("alpha")
    wait_for_output(cluster.start_daemon("receiver", "gamma"), "running")
    replay.expect_nothing_fresh()
    assert "reset-feed" in replay.reader.describe_staleness()
    replay.reset_feed()
    volume_count = len(replay.volumes)
    replay.run_until(lambda: len(replay.volumes) >= volume_count + 5)


def test_reset_of_a_running_replay_takes_no_volume_back(cluster):
    replay = Replay(cluster).start_daemons()
    epoch = replay.reader.get_epoch()
    replay.reset_feed()
    replay.run_until(lambda: replay.reader.get_epoch() != epoch)
    volume_count = len(replay.volumes)
    replay.run_until(lambda: len(replay.volumes) >= volume_count + 5)
    assert replay.volumes == sorted(replay.volumes)


def test_supervisor_restarts_a_crashed_replay_once_and_it_waits(cluster):
    replay = Replay(cluster)
    replay.publisher = cluster.start_cluster()  # Its log has the publisher's lines.
    replay.run_until(lambda: len(replay.volumes) >= 200)
    os.kill(cluster.find_process("alpha", "publisher")["process_id"], signal.SIGKILL)
    replay.expect_new_run_only_after_a_reset()
    assert replay.publisher.log_path.read_text().count("restarting") == 1


def test_supervisor_can_start_after_a_crashed_replay(cluster):
    replay = Replay(cluster).start_daemons()
    for daemon in (replay.publisher, replay.server, replay.receiver):
        replay.stop_daemon(daemon)
    replay.publisher = cluster.start_command("up", cluster.config_path)
    replay.expect_new_run_only_after_a_reset()
    wait_for_output(replay.publisher, "the cluster is up")


@pytest.mark.parametrize("table", [GENERATOR_TABLE, FILE_TABLE], ids=["generator", "file"])
@pytest.mark.parametrize("arguments", [["up"], ["publisher", "--host=beta"]], ids=" ".join)
def test_standby_is_refused_with_its_remedy(cluster, table, arguments):
    cluster.replace_feed_table(table)
    error_text = cluster.run_command(*arguments, cluster.config_path, expected_status=78).stderr
    assert "only one publisher" in error_text and 'feed.source = "udp"' in error_text


def test_standby_is_refused_by_a_reload(cluster):
    replay = Replay(cluster).start_daemons()
    cluster.edit_config("roles = []", 'roles = ["publisher"]')
    replay.publisher.send_signal(signal.SIGHUP)
    wait_for_output(replay.publisher, "only one publisher")
    replay.run_until(lambda: len(replay.volumes) >= 400)
    assert len(replay.epochs) == 1
