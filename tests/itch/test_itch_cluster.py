"""Faults of two ITCH handlers and of their feed. Each function that takes a Cluster runs in a sandbox."""

import fcntl
import glob
import os
import subprocess
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

import pytest

from furlong_scenario.hosts import PREFIX_LENGTH, get_link_commands, run_ip_commands
from furlong_scenario.sandbox import SandboxUnavailableError, call_in_sandbox
from furlong_scenario.system import SECOND_NS

from .checker import compute_vwap, find_violations, list_trades, select_records
from .cluster import ARRIVAL_AGES, DECLARED_CLOCK, MAX_AGE_NS, PUBLISHER_HOSTS, REMOTE_HOST, Cluster, Result, run_case
from .market import SYMBOLS

LATE_FEED_ROLE = "its feed is late, or has not reached the stream"
SILENT_FEED_ROLE = "its feed has no message, and no heartbeat at its position"
Runner = Callable[..., Result]
with_both_age_rules = pytest.mark.parametrize("feed_keys", [DECLARED_CLOCK, ARRIVAL_AGES], ids=["declared", "arrival"])


@pytest.fixture
def feed_keys() -> str:
    return DECLARED_CLOCK


@pytest.fixture
def run_cluster(furlong_binary: Path, tmp_path: Path, feed_keys: str) -> Iterator[Runner]:
    def run_in_sandbox(case: Callable[[Cluster], None], handler_name: str = "itch_handler") -> Result:
        try:
            handler_binary = furlong_binary.with_name(handler_name)
            return call_in_sandbox(run_case, case, furlong_binary, handler_binary, tmp_path, feed_keys)
        except SandboxUnavailableError as error:
            pytest.skip(str(error))

    yield run_in_sandbox
    for path in sorted([*tmp_path.glob("*.log"), *tmp_path.glob("*-handler.out")]):
        print(path.name, path.read_text()[-3000:], sep="\n")


def assert_no_violation(result: Result) -> None:
    for host_name, records in result.records.items():
        assert find_violations(result.history, records, result.max_true_age_ns) == {}, f"host={host_name}"


def assert_no_gap(result: Result, host_names: Sequence[str] = (REMOTE_HOST,)) -> None:
    assert_no_violation(result)
    for host_name in host_names:
        assert select_records(result.records[host_name], "gap") == [], f"host={host_name}"
        assert list_trades(result.records[host_name]) == result.history.trades, f"host={host_name}"


def count_epochs(result: Result) -> int:
    return len(select_records(result.records[REMOTE_HOST], "epoch"))


def lose_packets(cluster: Cluster) -> None:
    cluster.open_market()
    for link in cluster.links.values():
        link.loss_probability = 0.1
    cluster.run_for(2)


@with_both_age_rules
def test_messages_with_0_1_or_2_updates_give_one_epoch_and_every_trade_once(run_cluster: Runner) -> None:
    result = run_cluster(lose_packets)
    assert result.history.update_counts == {0, 1, 2}
    assert result.request_count > 0
    assert_no_gap(result, list(result.records))
    assert count_epochs(result) == 1
    trades = list_trades(result.records[REMOTE_HOST])
    for symbol in SYMBOLS:
        assert compute_vwap(trades, symbol) == compute_vwap(result.history.trades, symbol)


def fail_over_and_hand_back(cluster: Cluster) -> None:
    cluster.open_market()
    cluster.kill_handler("alpha")
    cluster.wait_for_role("beta", "active")
    cluster.start_handler("alpha")
    cluster.wait_for_role("alpha", "ready")
    cluster.handlers["beta"].terminate()
    assert cluster.wait_for_exit("beta") == 0


def test_handlers_fail_over_and_hand_back_without_a_gap(run_cluster: Runner) -> None:
    result = run_cluster(fail_over_and_hand_back)
    assert_no_gap(result)
    assert count_epochs(result) == 3


def crash_and_restart(cluster: Cluster, host_names: Sequence[str], uses_snapshot: bool = False) -> None:
    cluster.open_market(sorted(host_names))
    cluster.run_for(3.5)  # The replay must outlast a restarted handler's wait for its takeover.
    for name in sorted(host_names, reverse=True):
        cluster.kill_handler(name)
    cluster.run_for(0.3)
    for name in host_names:
        cluster.start_handler(name, uses_snapshot)
    cluster.wait_until_fresh(("quote", "status") if uses_snapshot else ("quote", "status", "volume"))
    if len(host_names) > 1:
        cluster.wait_for_standby()


@pytest.mark.parametrize("host_names", [PUBLISHER_HOSTS, PUBLISHER_HOSTS[::-1]], ids="-".join)
@with_both_age_rules
def test_both_handlers_crash_and_replay_the_session(run_cluster: Runner, host_names: Sequence[str]) -> None:
    assert_no_gap(run_cluster(partial(crash_and_restart, host_names=host_names)))


@with_both_age_rules
def test_both_handlers_crash_and_restart_from_a_snapshot(run_cluster: Runner) -> None:
    result = run_cluster(partial(crash_and_restart, host_names=PUBLISHER_HOSTS, uses_snapshot=True))
    assert_no_violation(result)
    assert result.snapshot_count == 2
    assert {"kind": "gap", "cause": "FEED_GAP"} in result.records[REMOTE_HOST]


def rewind_beside_a_snapshot(cluster: Cluster) -> None:
    crash_and_restart(cluster, ["alpha"], uses_snapshot=True)
    cluster.start_handler("beta")
    cluster.wait_until_fresh()


def test_handler_that_rewinds_supplies_the_volumes_that_a_snapshot_lacked(run_cluster: Runner) -> None:
    assert_no_violation(run_cluster(rewind_beside_a_snapshot))


def join_from_a_snapshot(cluster: Cluster, is_trading: bool) -> None:
    cluster.open_market(["alpha"])
    cluster.exchange.is_trading = is_trading
    cluster.start_handler("beta", uses_snapshot=True)
    cluster.wait_for_role("beta", "ready")
    cluster.run_for(0.5)
    cluster.kill_handler("alpha")
    cluster.wait_for_role("beta", "active")
    cluster.exchange.is_trading = True
    cluster.wait_until_fresh()


@pytest.mark.parametrize("is_trading", [True, False])
@with_both_age_rules
def test_handler_that_joins_from_a_snapshot_takes_over_without_a_gap(run_cluster: Runner, is_trading: bool) -> None:
    result = run_cluster(partial(join_from_a_snapshot, is_trading=is_trading))
    assert result.snapshot_count == 1
    assert_no_gap(result)
    assert count_epochs(result) == 2


def reset_feed_of_unequal_handlers(cluster: Cluster) -> None:
    cluster.open_market(["alpha"])
    cluster.start_handler("beta", uses_snapshot=True)
    for name in ("beta", "alpha", "beta"):
        cluster.wait_for_standby()
        command = [cluster.furlong_binary, "reset-feed", cluster.config_path, "--host", name]
        process = cluster.start_process(name, "reset", command)
        cluster.wait_until(lambda: process.poll() == 0, "the feed is reset")  # noqa: B023
        cluster.run_for(0.3)
        cluster.wait_until_fresh()


def test_volumes_are_valid_after_a_reset_if_one_handler_has_them(run_cluster: Runner) -> None:
    assert_no_violation(run_cluster(reset_feed_of_unequal_handlers))


def hold_feed(cluster: Cluster, host_names: Sequence[str] = PUBLISHER_HOSTS) -> None:
    """First the link releases everything at once, and then it stays 300 ms late for a while."""
    cluster.open_market(host_names)
    for duration_seconds in (0.3, 1.0):
        for link in cluster.links.values():
            link.delay_seconds = 0.3
        cluster.run_for(duration_seconds)
        for link in cluster.links.values():
            link.delay_seconds = 0
        assert cluster.wait_until_fresh() < 1


def test_feed_that_is_held_for_300_ms_is_not_fresh(run_cluster: Runner) -> None:
    assert_no_gap(run_cluster(hold_feed))


def fail_over_to_a_late_feed(cluster: Cluster, is_late_from_start: bool) -> None:
    cluster.open_market(["alpha"] if is_late_from_start else PUBLISHER_HOSTS)
    cluster.links["beta"].delay_seconds = 2
    if is_late_from_start:
        cluster.start_handler("beta", uses_snapshot=True)
    cluster.run_for(2.2)
    cluster.wait_for_role("beta", LATE_FEED_ROLE)
    cluster.kill_handler("alpha")
    cluster.run_for(3)
    cluster.links["beta"].delay_seconds = 0
    assert cluster.wait_until_fresh() < 1


@pytest.mark.parametrize("is_late_from_start", [False, True])
def test_standby_with_a_feed_2_s_late_is_neither_ready_nor_fresh(run_cluster: Runner, is_late_from_start: bool) -> None:
    assert_no_gap(run_cluster(partial(fail_over_to_a_late_feed, is_late_from_start=is_late_from_start)))


def restart_during_heartbeats(cluster: Cluster, uses_snapshot: bool) -> None:
    cluster.open_market()
    cluster.exchange.is_trading = False
    cluster.run_for(0.3)
    for name, other_name in (PUBLISHER_HOSTS, PUBLISHER_HOSTS[::-1]):
        cluster.kill_handler(name)
        cluster.wait_for_role(other_name, "active")
        cluster.start_handler(name, uses_snapshot)
        cluster.wait_for_role(name, "ready")
    cluster.check_heartbeat_freshness()
    cluster.exchange.is_trading = True


@pytest.mark.parametrize("uses_snapshot", [False, True])
@with_both_age_rules
def test_handlers_restart_in_turn_while_the_feed_has_only_heartbeats(run_cluster: Runner, uses_snapshot: bool) -> None:
    assert_no_gap(run_cluster(partial(restart_during_heartbeats, uses_snapshot=uses_snapshot)))


def send_only_heartbeats(cluster: Cluster) -> None:
    """Then the lines fail, just before trading resumes."""
    cluster.open_market()
    cluster.exchange.is_trading = False
    cluster.run_for(2.5)
    cluster.check_heartbeat_freshness()
    for link in cluster.links.values():
        link.loss_probability = 1
    cluster.exchange.is_trading = True
    cluster.check_nothing_fresh(0.5)
    for link in cluster.links.values():
        link.loss_probability = 0


@with_both_age_rules
def test_one_second_heartbeats_keep_the_epoch_and_hide_no_outage(run_cluster: Runner) -> None:
    result = run_cluster(send_only_heartbeats)
    assert_no_gap(result)
    assert count_epochs(result) == 1


def check_readiness_between_heartbeats(cluster: Cluster) -> None:
    cluster.open_market()
    role_count = len(cluster.list_roles("beta"))
    cluster.exchange.is_trading = False
    cluster.run_for(2.5)
    assert cluster.list_roles("beta")[role_count - 1 :] == ["ready"], cluster.list_roles("beta")
    cluster.links["beta"].loss_probability = 1
    cluster.run_for(2.2)
    assert cluster.list_roles("beta")[role_count:] == [SILENT_FEED_ROLE], cluster.list_roles("beta")
    cluster.links["beta"].loss_probability = 0
    cluster.exchange.is_trading = True


def test_standby_stays_ready_in_a_quiet_market_until_it_misses_a_heartbeat(run_cluster: Runner) -> None:
    assert_no_gap(run_cluster(check_readiness_between_heartbeats))


def start_next_session(cluster: Cluster, is_name_reused: bool) -> None:
    cluster.open_market()
    cluster.exchange.start_session(cluster.exchange.session_name if is_name_reused else b"000000001A")
    if is_name_reused:
        assert [cluster.wait_for_exit(name) for name in PUBLISHER_HOSTS] == [1, 1]
        for name in PUBLISHER_HOSTS:
            cluster.start_handler(name)
    cluster.run_for(0.1)
    assert cluster.wait_until_fresh() < 0.9
    cluster.wait_for_standby()


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_next_session_replaces_the_state(run_cluster: Runner, is_name_reused: bool) -> None:
    result = run_cluster(partial(start_next_session, is_name_reused=is_name_reused))
    assert_no_violation(result)
    assert {"kind": "gap", "cause": "EPOCH_CHANGE"} in result.records[REMOTE_HOST]


def start_next_day_with_the_same_name(cluster: Cluster) -> None:
    """The first session's timestamps count from yesterday's midnight, so the second one's are a day lower."""
    day_ns = 24 * 3600 * SECOND_NS
    cluster.exchange.market.midnight_ns -= day_ns
    cluster.open_market(["alpha"])
    cluster.exchange.market.midnight_ns += day_ns
    cluster.exchange.start_session(cluster.exchange.session_name)
    assert cluster.wait_for_exit("alpha") == 1
    assert "sequence=1 is of a later day" in cluster.get_output_path("alpha", "handler").with_suffix(".log").read_text()
    cluster.start_handler("alpha")
    cluster.wait_until_fresh()


def lose_start_of_next_day(cluster: Cluster) -> None:
    """Only heartbeats and retransmissions of the second session arrive."""
    day_ns, exchange = 24 * 3600 * SECOND_NS, cluster.exchange
    exchange.market.midnight_ns -= day_ns
    cluster.open_market(["alpha"])
    exchange.market.midnight_ns += day_ns
    message_count = exchange.sent_message_count
    exchange.start_session(exchange.session_name)
    exchange.market.messages += [exchange.market.encode_message(b"I", 1, bytes(39))] * message_count
    exchange.sent_message_count, exchange.is_trading = len(exchange.market.messages), False
    assert cluster.wait_for_exit("alpha") == 1
    exchange.is_trading = True
    cluster.start_handler("alpha")
    cluster.wait_until_fresh()


def return_to_an_earlier_name(cluster: Cluster) -> None:
    cluster.open_market(["alpha"])
    first_name = cluster.exchange.session_name
    cluster.exchange.start_session(b"000000001A")
    cluster.run_for(5.5)  # The handler remembers a name for 5 s.
    cluster.exchange.start_session(first_name)
    cluster.run_for(0.2)
    cluster.wait_until_fresh()


@pytest.mark.parametrize("case", [start_next_day_with_the_same_name, lose_start_of_next_day, return_to_an_earlier_name])
def test_later_session_with_a_used_name_replaces_the_state(run_cluster: Runner, case: Callable[..., None]) -> None:
    result = run_cluster(case)
    assert_no_violation(result)
    assert {"kind": "gap", "cause": "EPOCH_CHANGE"} in result.records[REMOTE_HOST]


def start_handler_after_an_idle_day(cluster: Cluster, host_name: str, faketime_library: str) -> None:
    cluster.open_market(["alpha"])
    cluster.exchange.is_trading = False
    cluster.run_for(0.3)
    if host_name == "alpha":
        cluster.kill_handler("alpha")
    cluster.handler_prefix = ["env", f"LD_PRELOAD={faketime_library}", "FAKETIME=+25h", "DONT_FAKE_MONOTONIC=1"]
    cluster.start_handler(host_name)
    cluster.wait_for_role(host_name, "active" if host_name == "alpha" else "ready")
    cluster.wait_until_fresh()


@pytest.mark.parametrize("feed_keys", [ARRIVAL_AGES])  # The handler's wall clock is wrong, and no message has a time.
@pytest.mark.parametrize("host_name", PUBLISHER_HOSTS)
def test_session_that_is_idle_for_25_hours_keeps_its_date(run_cluster: Runner, host_name: str) -> None:
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    case = partial(start_handler_after_an_idle_day, host_name=host_name, faketime_library=libraries[0])
    assert_no_gap(run_cluster(case))


def deliver_old_heartbeat_during_a_repair(cluster: Cluster) -> None:
    cluster.open_market(["alpha"])
    exchange, link = cluster.exchange, cluster.links["alpha"]
    heartbeat = exchange.encode_packet(exchange.sent_message_count + 1, 0)
    exchange.serves_requests = False
    for link.loss_probability in (1, 0):
        cluster.run_for(0.3)
    for _ in range(10):
        exchange.send_packet(link, heartbeat, link.lines[1])
        cluster.run_for(0.03)
    exchange.serves_requests = True


def test_heartbeat_of_a_slower_line_makes_nothing_fresh_during_a_repair(run_cluster: Runner) -> None:
    assert_no_gap(run_cluster(deliver_old_heartbeat_during_a_repair))


def send_empty_messages(cluster: Cluster, uses_snapshot: bool) -> None:
    """They are the last before the standby starts, and the first after that."""
    cluster.open_market(["alpha"])
    cluster.exchange.is_trading = False
    cluster.exchange.market.messages += [b"", b""]
    cluster.start_handler("beta", uses_snapshot)
    cluster.wait_for_role("beta", "ready")
    cluster.exchange.market.messages.append(b"")
    cluster.exchange.is_trading = True
    cluster.run_for(0.5)
    cluster.wait_for_role("beta", "ready")
    cluster.kill_handler("alpha")
    cluster.wait_for_role("beta", "active")
    cluster.wait_until_fresh()


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_empty_message_is_published_without_updates(run_cluster: Runner, uses_snapshot: bool) -> None:
    assert_no_gap(run_cluster(partial(send_empty_messages, uses_snapshot=uses_snapshot)))


def lose_many_messages(cluster: Cluster) -> None:
    """With one reply of 30 messages for each round trip of 4 ms, the repair would exceed the cluster's timeout."""
    cluster.open_market(["alpha"])
    exchange = cluster.exchange
    exchange.reply_interval_seconds = 0
    exchange.market.messages += [exchange.market.encode_message(b"I", 1, bytes(39))] * 160_000
    exchange.sent_message_count = len(exchange.market.messages)
    cluster.run_for(0.2)
    cluster.wait_until_fresh()


@with_both_age_rules
def test_repair_has_several_requests_outstanding(run_cluster: Runner) -> None:
    assert_no_violation(run_cluster(lose_many_messages))


def recreate_interface(cluster: Cluster) -> None:
    cluster.open_market(["alpha"])
    host = cluster.hosts["alpha"]
    run_ip_commands([f"link delete {host.port_name}"])
    run_ip_commands(get_link_commands(host, "eth0", host.port_name, host.mac_address))
    address_command = f"address add {host.address}/{PREFIX_LENGTH} dev eth0"
    run_ip_commands(["link set eth0 up", address_command, "route add 224.0.0.0/4 dev eth0"], host)
    cluster.run_for(0.2)
    cluster.wait_until_fresh()


def test_lines_are_joined_again_on_a_recreated_interface(run_cluster: Runner) -> None:
    assert_no_violation(run_cluster(recreate_interface))


def start_with_a_failed_log(cluster: Cluster, is_log_closed: bool) -> None:
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    if is_log_closed:
        os.close(read_end)
    cluster.open_market(["alpha"])
    command = cluster.handlers["alpha"].args
    cluster.kill_handler("alpha")
    cluster.handlers["alpha"] = subprocess.Popen(command, stdout=write_end, stderr=write_end)
    cluster.run_for(0.2)
    cluster.wait_until_fresh()


@pytest.mark.parametrize("is_log_closed", [False, True])
def test_handler_takes_over_while_its_log_is_blocked_or_closed(run_cluster: Runner, is_log_closed: bool) -> None:
    assert_no_violation(run_cluster(partial(start_with_a_failed_log, is_log_closed=is_log_closed)))


@pytest.mark.parametrize(
    "case, expected_rules", [(hold_feed, {"old_value"}), (crash_and_restart, {"old_value", "repeated_trade"})]
)
def test_checker_finds_a_handler_that_states_its_own_times(
    run_cluster: Runner, case: Callable[..., None], expected_rules: set[str]
) -> None:
    result = run_cluster(partial(case, host_names=["alpha"]), "itch_handler_with_planted_bug")
    assert expected_rules <= set(find_violations(result.history, result.records[REMOTE_HOST], MAX_AGE_NS))
