"""Faults of a live feed's sender and lines, with two publisher daemons and a reader on each of three hosts."""

import itertools
import json
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import furlong
import pytest

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, LoopbackCluster, wait_until
from support.probe_responder import ProbeResponder

MILLISECOND_NS = 1_000_000
MAX_FRESH_AGE_NS = 50 * MILLISECOND_NS
DECLARED_CLOCK = 'max_clock_error = "0s"'
PUBLISHER_HOSTS = ("alpha", "beta")


class Market:
    """Sends a higher bid in each step, and checks every reader's fresh bid against the time that it was replaced."""

    def __init__(self, cluster: LoopbackCluster) -> None:
        self.cluster = cluster
        ports = [cluster.base_port + 10, cluster.base_port + 9]
        cluster.edit_config("[feed]\n", f'[feed]\nline_b = "0.0.0.0:{ports[1]}"\nsession_file = "session"\n')
        self.publishers = {host: cluster.start_daemon("publisher", host) for host in PUBLISHER_HOSTS}
        for role, host in (("recovery", "alpha"), ("recovery", "beta"), ("receiver", "gamma")):
            cluster.start_daemon(role, host)
        self.readers = {
            host: furlong.Subscriber("demo", ["IBM"], directory=cluster.directory / host) for host in HOST_NAMES
        }
        self.lines = FeedLines(["127.0.0.1", "127.0.0.2"], ports)
        self.session = FeedSession(self.lines)
        self.responder = ProbeResponder(self.lines, lambda: self.session)
        self.actions: list[Callable[[], object]] = [self.send_quote]
        self.quote_times_ns: list[int] = []  # By bid.
        self.newest_bids = dict.fromkeys(HOST_NAMES, -1)
        self.fresh_bids: dict[str, int] = {}

    def send_quote(self) -> None:
        self.session.send_updates(encode_instrument("IBM", len(self.quote_times_ns)))
        self.quote_times_ns.append(time.monotonic_ns())

    def run_step(self) -> None:
        for action in self.actions:
            action()
        time.sleep(0.002)
        self.fresh_bids = {}
        for host, reader in self.readers.items():
            reader.poll()
            now_ns = time.monotonic_ns()
            if quote := reader.get_fresh_quote(0):
                bid = quote.bid_price
                assert self.newest_bids[host] <= bid < len(self.quote_times_ns), f"a wrong bid is fresh on {host}"
                if bid + 1 < len(self.quote_times_ns):
                    assert now_ns - self.quote_times_ns[bid + 1] <= MAX_FRESH_AGE_NS, f"an old bid is fresh on {host}"
                self.fresh_bids[host] = self.newest_bids[host] = bid

    def run_for(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            self.run_step()

    def run_until(self, condition: Callable[[], object], timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        deadline = time.monotonic() + timeout_seconds
        self.run_step()
        while not condition():
            assert time.monotonic() < deadline, self.get_stale_reasons()
            self.run_step()

    def expect_live(self, timeout_seconds: float = 1) -> None:
        """Waits until every host with a writer has a fresh bid that is at least that of the next step."""
        start_time = time.monotonic()
        self.run_step()
        bid = len(self.quote_times_ns) - 1
        hosts = ["gamma", *(host for host, publisher in self.publishers.items() if publisher.poll() is None)]
        self.run_until(lambda: all(self.fresh_bids.get(host, -1) >= bid for host in hosts), timeout_seconds)
        print(f"live after {1000 * (time.monotonic() - start_time):.0f} ms")

    def get_stale_reasons(self) -> list[str]:
        return [reader.describe_staleness() for reader in self.readers.values()]

    def expect_stale(self, reason: str) -> None:
        self.run_until(lambda: not self.fresh_bids and all(reason in text for text in self.get_stale_reasons()), 1)

    def run_command(self, *arguments: object) -> str:
        process = self.cluster.start_command(*arguments)
        self.run_until(lambda: process.poll() is not None)
        assert process.returncode == 0
        return process.log_path.read_text()

    def get_counter(self, host: str, name: str) -> int:
        processes = json.loads(self.run_command("top", "--config", self.cluster.config_path, "--host", host, "--json"))
        return sum(process["counters"][name] for process in processes if process["role"] == "publisher")

    def sum_counters(self, name: str) -> int:
        return sum(self.get_counter(host, name) for host in PUBLISHER_HOSTS)

    def wait_for_standby(self) -> None:
        self.run_until(lambda: self.sum_counters("is_active") == self.sum_counters("is_standby_ready") == 1)

    def expect_line_b_fills_losses(self) -> None:
        gap_count = self.sum_counters("feed_gaps")
        for _ in range(50):
            # Line B's copy leaves after line A's next datagram.
            self.lines.delays_ns = [None, MILLISECOND_NS]
            self.send_quote()
            self.lines.delays_ns = [0, 0]
            self.run_step()
        self.expect_live()
        assert self.sum_counters("feed_gaps") == gap_count


@pytest.fixture
def clock_keys() -> str:
    """By default, the publishers probe the sender's clock."""
    return ""


@pytest.fixture
def market(cluster: LoopbackCluster, clock_keys: str) -> Iterator[Market]:
    cluster.edit_config("[feed]\n", f'[feed]\n{clock_keys}\nhold_timeout = "40ms"\n')  # Longer than a step.
    market = Market(cluster)
    market.expect_live(TIMEOUT_SECONDS)
    market.wait_for_standby()
    yield market
    market.responder.stop_thread()
    market.lines.socket.close()
    for reader in market.readers.values():
        reader.close()


@pytest.mark.parametrize("pause_seconds", [0, 1.5], ids=["restart", "next_day"])
def test_later_session_is_live_at_once(market: Market, pause_seconds: float) -> None:
    for _ in range(2):
        market.actions = []
        market.run_for(pause_seconds)
        market.session = FeedSession(market.lines)
        market.actions = [lambda: market.session.send_updates([])]
        market.run_for(pause_seconds / 5)
        assert not (pause_seconds and market.fresh_bids)
        market.actions = [market.send_quote]
        market.expect_live()
        market.expect_line_b_fills_losses()


def test_reused_session_start_is_a_conflict_until_a_reset(market: Market) -> None:
    for _ in range(2):
        old_sequence = market.session.next_sequence
        market.session = FeedSession(market.lines, market.session.start_ns)
        market.expect_stale("reason=feed_conflict")
        while market.session.next_sequence < old_sequence + 100:
            market.run_step()
            assert not market.fresh_bids
        market.run_command("reset-feed", market.cluster.config_path)
        market.expect_live()
        market.wait_for_standby()
        market.expect_line_b_fills_losses()


def test_reset_needs_no_active_publisher(market: Market) -> None:
    market.actions = []
    restart_publishers_together(market)
    market.session = FeedSession(market.lines, market.session.start_ns)
    market.run_for(1)
    market.actions = [market.send_quote]
    market.run_until(lambda: market.sum_counters("feed_conflict") == 2)
    assert not market.fresh_bids and market.sum_counters("is_active") == 0
    market.run_command("reset-feed", market.cluster.config_path)
    market.expect_live()
    market.wait_for_standby()


def test_reset_undoes_a_wrong_position(market: Market) -> None:
    other = FeedSession(market.lines, market.session.start_ns)
    other.next_sequence, other.clock_error_ns = 2**40, 3_600_000 * MILLISECOND_NS
    market.actions = []
    other.send_updates(encode_instrument("BAC", -1))
    market.run_for(0.2)
    market.actions = [market.send_quote]
    market.run_for(0.1)
    assert not market.fresh_bids
    market.run_command("reset-feed", market.cluster.config_path)
    market.expect_live()
    market.wait_for_standby()
    market.expect_line_b_fills_losses()


def test_old_sender_is_ignored_by_running_and_restarted_publishers(market: Market) -> None:
    old_session, market.session = market.session, FeedSession(market.lines)
    market.actions.append(lambda: old_session.send_updates(encode_instrument("IBM", -2)))
    market.expect_live()
    market.expect_line_b_fills_losses()
    del market.actions[0]
    for host in PUBLISHER_HOSTS:
        market.publishers[host].kill()
        market.publishers[host].wait()
        market.publishers[host] = market.cluster.start_daemon("publisher", host)
    market.run_for(1.5)
    assert not market.fresh_bids
    market.actions.append(market.send_quote)
    market.expect_live()


def test_heartbeats_of_another_session_or_position_do_not_disturb_arbitration(market: Market) -> None:
    later, ahead = FeedSession(market.lines), FeedSession(market.lines, market.session.start_ns)
    ahead.next_sequence = 2**40
    market.actions += [lambda: later.send_updates([]), lambda: ahead.send_updates([])]
    market.expect_line_b_fills_losses()
    restart_publishers_in_turn(market)
    del market.actions[1:]
    market.expect_line_b_fills_losses()


@pytest.mark.parametrize("start_ns", [2**62, 2**62 - 2**40, -5, 7], ids=["2^62", "future", "private", "counter"])
def test_impossible_session_start_is_counted_and_changes_nothing(market: Market, start_ns: int) -> None:
    epoch = market.readers["gamma"].get_epoch()
    FeedSession(market.lines, start_ns).send_updates(encode_instrument("IBM", -2))
    market.expect_line_b_fills_losses()
    assert market.sum_counters("feed_datagrams_dropped") + market.sum_counters("updates_rejected") / 3 == 4
    assert market.readers["gamma"].get_epoch() == epoch


def test_earlier_format_is_refused_with_the_upgrade_step(market: Market) -> None:
    market.lines.send_datagram(struct.pack("<4sIHHIQQ", b"FURF", 0, 2, 0, 0, 1, 1))
    market.run_until(lambda: "upgrade its sender" in market.publishers["alpha"].log_path.read_text())
    market.expect_live()


def restart_publishers_in_turn(market: Market) -> None:
    for host in PUBLISHER_HOSTS * 2:
        publisher = market.publishers[host]
        publisher.kill()
        market.run_until(lambda: publisher.poll() is not None)  # noqa: B023
        market.run_for(0.06)
        market.expect_live()
        market.publishers[host] = market.cluster.start_daemon("publisher", host)
        market.run_until(lambda: market.get_counter(host, "is_standby_ready"))  # noqa: B023


def test_publishers_restart_in_turn_while_the_feed_has_only_heartbeats(market: Market) -> None:
    market.actions = [lambda: market.session.send_updates([])]
    restart_publishers_in_turn(market)
    market.actions = [market.send_quote]
    market.expect_live()
    assert market.sum_counters("feed_gaps") == 0


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("clock_keys", ["", DECLARED_CLOCK], ids=["probed", "declared"])
def test_feed_that_is_held_before_the_socket_is_not_fresh(market: Market, has_failover: bool) -> None:
    active_host = "alpha" if market.get_counter("alpha", "is_active") else "beta"
    # The delay grows slowly, so that the sockets are never silent for max_age.
    for delay_ms in itertools.chain(range(0, 300, 3), [300] * 100):
        market.lines.delays_ns = [delay_ms * MILLISECOND_NS] * 2
        market.run_step()
    if has_failover:
        market.publishers[active_host].kill()
    market.run_for(1)
    assert not market.fresh_bids
    market.lines.delays_ns = [0, 0]
    market.expect_live()


@pytest.mark.parametrize("clock_keys", [DECLARED_CLOCK])
def test_source_clock_beyond_its_declared_error_is_stale_until_it_is_corrected(market: Market) -> None:
    gap_count = market.sum_counters("feed_gaps")
    for error_ms in (300, -300):
        market.session.clock_error_ns = error_ms * MILLISECOND_NS
        market.expect_stale("reason=feed_late")
        market.session.clock_error_ns = 0
        market.expect_live()
    market.wait_for_standby()
    assert market.sum_counters("feed_gaps") == gap_count
    assert market.sum_counters("feed_clock_disagreements") > 0


def restart_publishers_together(market: Market) -> None:
    for publisher in market.publishers.values():
        publisher.kill()
        publisher.wait()
    market.publishers = {host: market.cluster.start_daemon("publisher", host) for host in PUBLISHER_HOSTS}


def test_sender_that_answers_no_probe_is_never_fresh_and_the_log_has_the_remedy(market: Market) -> None:
    market.responder.is_muted = True
    market.session = FeedSession(market.lines)
    market.expect_stale("reason=feed_late")
    for publisher in market.publishers.values():
        market.run_until(lambda: "max_clock_error" in publisher.log_path.read_text())  # noqa: B023
    assert not market.fresh_bids
    market.responder.is_muted = False
    market.expect_live()
    market.wait_for_standby()


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("delay_name", ["read_delay_ns", "reply_delay_ns"])
def test_delay_that_the_probes_share_is_not_fresh(market: Market, delay_name: str, has_restart: bool) -> None:
    setattr(market.responder, delay_name, 80 * MILLISECOND_NS)
    market.lines.delays_ns = [80 * MILLISECOND_NS] * 2
    if has_restart:
        restart_publishers_together(market)
    else:
        market.session = FeedSession(market.lines)
    market.run_for(1)
    assert not market.fresh_bids
    setattr(market.responder, delay_name, 0)
    market.lines.delays_ns = [0, 0]
    market.expect_live()


def test_late_replies_leave_a_timely_feed_fresh(market: Market) -> None:
    market.responder.reply_delay_ns = 300 * MILLISECOND_NS
    market.session = FeedSession(market.lines)
    market.run_for(0.1)
    market.expect_live()


@pytest.mark.parametrize("step_ms", [-300, 300])
def test_step_of_a_probed_clock_needs_no_operator(market: Market, step_ms: int) -> None:
    market.session.clock_error_ns = market.responder.lead_ns = step_ms * MILLISECOND_NS
    market.run_for(0.4)
    market.expect_live()


def test_example_sender_supersedes_a_session_and_refreshes(market: Market, build_directory: Path) -> None:
    def has_bid(bid_price: int | None) -> bool:
        while reader.poll():
            pass
        quote = reader.get_fresh_quote(0)
        return (quote and quote.bid_price) == bid_price

    reader = market.readers["gamma"]
    command = [build_directory / "bin" / "feed_sender", market.cluster.config_path, "IBM"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as sender:
        for line, bid_price in ((b"1.25 2\n", 1_250_000_000), (b"text\n", None), (b"182.01 183\n", 182_010_000_000)):
            sender.stdin.write(line)
            wait_until(lambda: has_bid(bid_price), f"the bid is {bid_price}")  # noqa: B023
        for publisher in market.publishers.values():
            publisher.kill()
            publisher.wait()
        sender.stdin.write(b"7 8\n")
        market.cluster.start_daemon("publisher", "alpha")
        wait_until(lambda: has_bid(7_000_000_000), "a refresh restates the missed quote")
    assert sender.returncode == 0


def test_loss_before_a_quiet_period_is_a_feed_gap(market: Market) -> None:
    market.session.next_sequence += 1
    market.actions = [lambda: market.session.send_updates([])]
    market.run_until(lambda: market.sum_counters("feed_gaps") > 0, 5)
    market.run_until(lambda: not market.fresh_bids and market.readers["gamma"].get_status() == furlong.Status.LIVE, 5)
    market.actions = [market.send_quote]
    market.expect_live()


def test_reset_in_a_quiet_market_leaves_readers_live(market: Market) -> None:
    market.actions = [lambda: market.session.send_updates([])]
    market.run_command("reset-feed", market.cluster.config_path)
    market.run_for(0.3)
    market.run_until(lambda: not market.fresh_bids and market.readers["gamma"].get_status() == furlong.Status.LIVE, 5)
    market.actions = [market.send_quote]
    market.expect_live()
