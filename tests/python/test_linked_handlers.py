"""Two C feed handlers whose feeds have different delays and losses, with a reader on each of three hosts."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import furlong
import pytest

from scheduled_handler import MESSAGE_INTERVAL_NS, UPDATE_INTERVALS
from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS

MAX_AGE_MESSAGE_COUNT = 50
with_both_feed_kinds = pytest.mark.parametrize("feed_kind", ["sequenced", "unsequenced"])


class Handlers:
    """Each step checks that a fresh bid or volume was true within max_age, and is no earlier than the last one."""

    def __init__(self, cluster, build_directory, feed_kind):
        self.cluster = cluster
        self.start_ns = time.time_ns() - 5000 * MESSAGE_INTERVAL_NS
        self.command = [sys.executable, Path(__file__).with_name("scheduled_handler.py"),
                        build_directory / "src/c_api/libfurlong_publisher.so", cluster.config_path]
        self.feed_kind = feed_kind
        self.processes = {}
        self.servers = {host: cluster.start_daemon("recovery", host) for host in ("alpha", "beta")}
        self.receiver = cluster.start_daemon("receiver", "gamma")
        self.readers = {host: furlong.Subscriber("demo", list(UPDATE_INTERVALS), directory=cluster.directory / host)
                        for host in HOST_NAMES}
        self.gap_causes = {host: [] for host in HOST_NAMES}
        self.newest_sequences = {}
        self.fresh_counts = {}  # Of bids and volumes in the last step, by host.

    def start_handler(self, host, delay_ms=0):
        log_path = self.cluster.directory / f"handler-{len(self.cluster.processes)}.log"
        with log_path.open("w") as log_file:
            process = subprocess.Popen([*self.command, host, self.feed_kind, str(self.start_ns), str(delay_ms)],
                                       stdin=subprocess.PIPE, stderr=log_file, bufsize=0)
        process.log_path = log_path
        self.cluster.processes.append(process)
        self.processes[host] = process

    def start_both_handlers(self):
        self.start_handler("alpha")
        self.expect_fresh("gamma")
        self.start_handler("beta")
        self.wait_for_counter("beta", "is_standby_ready")
        self.run_for(0.2)  # An unsequenced standby has had a refresh.
        self.gap_causes["gamma"].clear()

    def send_command(self, host, line):
        self.processes[host].stdin.write(f"{line}\n".encode())

    def wipe_host(self, host, *processes):
        for process in processes:
            process.kill()
            process.wait()
        (self.cluster.directory / host / "furlong-demo.segment").unlink()

    def check_reader(self, host):
        reader = self.readers[host]
        reader.poll(on_gap=lambda gap: self.gap_causes[host].append(gap.cause.name))
        self.fresh_counts[host] = 0
        for index, interval in enumerate(UPDATE_INTERVALS.values()):
            min_sequence = (time.time_ns() - self.start_ns) // MESSAGE_INTERVAL_NS - MAX_AGE_MESSAGE_COUNT - interval
            quote, volume = reader.get_fresh_quote(index), reader.get_fresh_volume(index)
            for field, sequence in (("bid", quote and quote.bid_price), ("volume", volume and volume * interval)):
                if sequence is not None:
                    key = host, index, field
                    assert sequence >= max(min_sequence, self.newest_sequences.get(key, 0)), key
                    self.newest_sequences[key] = sequence
                    self.fresh_counts[host] += 1

    def run_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            time.sleep(0.002)
            for host in HOST_NAMES:
                self.check_reader(host)
            if condition():
                return
            assert time.monotonic() < deadline, [reader.describe_staleness() for reader in self.readers.values()]

    def run_for(self, seconds):
        end_time = time.monotonic() + seconds
        self.run_until(lambda: time.monotonic() > end_time)

    def expect_fresh(self, *hosts):
        self.run_for(2 * MAX_AGE_MESSAGE_COUNT * MESSAGE_INTERVAL_NS / 1e9)
        self.run_until(lambda: all(self.fresh_counts[host] == 2 * len(UPDATE_INTERVALS) for host in hosts))

    def expect_nothing_fresh(self):
        self.run_for(1)
        assert not any(self.fresh_counts.values())

    def wait_for_counter(self, host, name):
        self.run_until(lambda: self.cluster.get_counter(host, "publisher", name))


@pytest.fixture
def handlers(cluster, declared_feed_clock, build_directory, feed_kind):
    handlers = Handlers(cluster, build_directory, feed_kind)
    yield handlers
    for reader in handlers.readers.values():
        reader.close()


@with_both_feed_kinds
@pytest.mark.parametrize("is_handover", [False, True])
def test_takeover_is_a_gap_only_without_sequences(handlers, feed_kind, is_handover):
    handlers.start_both_handlers()
    handlers.send_command("beta", "delay 10")
    if is_handover:
        handlers.cluster.start_command("handover", handlers.cluster.config_path, "--host", "alpha")
    else:
        handlers.processes["alpha"].kill()
    handlers.wait_for_counter("beta", "is_active")
    handlers.expect_fresh("beta", "gamma")
    assert bool(handlers.gap_causes["gamma"]) == (feed_kind == "unsequenced")


@with_both_feed_kinds
@pytest.mark.parametrize("fault", ["crash", "restart_of_the_standby", "loss_of_every_segment"])
def test_standby_whose_feed_is_3_s_late_makes_nothing_fresh(handlers, fault):
    handlers.start_both_handlers()
    handlers.send_command("beta", "delay 3000")
    handlers.processes["alpha"].kill()
    if fault != "crash":
        handlers.run_for(0.5)
        handlers.wipe_host("beta", handlers.processes["beta"], handlers.servers["beta"])
        if fault == "loss_of_every_segment":
            handlers.wipe_host("alpha", handlers.servers["alpha"])
            handlers.wipe_host("gamma", handlers.receiver)
            handlers.cluster.start_daemon("receiver", "gamma")
        handlers.cluster.start_daemon("recovery", "beta")
        handlers.start_handler("beta", delay_ms=3000)
    handlers.expect_nothing_fresh()
    handlers.send_command("beta", "delay 0")
    handlers.expect_fresh("beta", "gamma")


@with_both_feed_kinds
def test_paused_publisher_and_a_slower_standby_take_nothing_back(handlers):
    handlers.start_both_handlers()
    handlers.send_command("beta", "delay 20")
    handlers.processes["alpha"].send_signal(signal.SIGSTOP)
    handlers.wait_for_counter("beta", "is_active")
    handlers.processes["alpha"].send_signal(signal.SIGCONT)
    handlers.expect_fresh(*HOST_NAMES)


@with_both_feed_kinds
@pytest.mark.parametrize("hosts", [["alpha"], ["beta"], ["alpha", "beta"]], ids="-".join)
def test_state_is_valid_again_after_a_loss_and_a_reset(handlers, hosts):
    handlers.start_both_handlers()
    for host in hosts:
        handlers.send_command(host, "lose 750")  # That includes an update of each instrument.
    handlers.run_for(0.8)
    handlers.expect_fresh(*HOST_NAMES)
    reset = handlers.cluster.start_command("reset-feed", handlers.cluster.config_path, "--host", hosts[0])
    handlers.newest_sequences.clear()
    handlers.run_until(lambda: reset.poll() == 0)
    handlers.expect_fresh(*HOST_NAMES)


@pytest.mark.parametrize("feed_kind", ["rewinding"])
@pytest.mark.parametrize("hosts", [["alpha", "beta"], ["beta", "alpha"]], ids="-".join)
@pytest.mark.parametrize("interval_seconds", [0, 0.01, 0.2])
def test_loss_that_both_handlers_state_is_a_feed_gap(handlers, hosts, interval_seconds):
    handlers.start_both_handlers()
    for host in hosts:
        handlers.send_command(host, "snapshots 0")
    for host in hosts:
        handlers.send_command(host, "report 0")
        time.sleep(interval_seconds)
    handlers.run_until(lambda: "FEED_GAP" in handlers.gap_causes["gamma"])
    handlers.expect_nothing_fresh()
    handlers.send_command("beta", "snapshots 1")
    handlers.expect_fresh(*HOST_NAMES)


@pytest.mark.parametrize("feed_kind", ["sequenced"])
@pytest.mark.parametrize("late_host", ["alpha", "beta"])
@pytest.mark.parametrize("delay_ms", [200])
def test_loss_in_a_message_of_both_handlers_is_a_feed_gap(handlers, late_host, delay_ms):
    handlers.start_both_handlers()
    gap_sequence = (time.time_ns() - handlers.start_ns) // 1_000_000 + 1000
    for host in ("alpha", "beta"):
        handlers.send_command(host, "snapshots 0")
        handlers.send_command(host, f"gap {gap_sequence}")
    handlers.run_for(0.7)
    handlers.send_command(late_host, f"delay {delay_ms}")
    handlers.run_until(lambda: "FEED_GAP" in handlers.gap_causes["gamma"])
    handlers.expect_nothing_fresh()
    handlers.send_command(late_host, "delay 0")
    handlers.send_command("beta", "snapshots 1")
    handlers.expect_fresh(*HOST_NAMES)


@pytest.mark.parametrize("feed_kind", ["sequenced"])
def test_handler_that_rewinds_costs_no_gap_if_a_snapshot_has_made_every_field_valid(handlers):
    handlers.start_handler("alpha")
    handlers.expect_fresh("gamma")
    handlers.gap_causes["gamma"].clear()
    handlers.feed_kind = "rewinding"
    handlers.start_handler("beta")
    handlers.run_until(lambda: any(handlers.cluster.get_counter(host, "publisher", "is_standby_ready")
                                   for host in ("alpha", "beta")))
    handlers.run_for(0.5)
    assert handlers.gap_causes["gamma"] == []


@pytest.mark.parametrize("feed_kind", ["unsequenced"])
@pytest.mark.parametrize(
    "clock_keys, remedy",
    [("", 'age_from = "arrival"'), ('age_from = "arrival"', "max_clock_error"), ('max_delay = "5ms"', "path_delay")],
)
def test_handler_without_a_bound_of_its_clock_is_refused_with_the_remedy(handlers, clock_keys, remedy):
    handlers.cluster.edit_config('max_clock_error = "0s"', clock_keys)
    handlers.start_handler("alpha")
    handlers.run_until(lambda: remedy in handlers.processes["alpha"].log_path.read_text())
    handlers.expect_nothing_fresh()
