"""Replacing and removing publisher hosts, under a feed that states its definition only once."""

import signal
import time

import furlong
import pytest

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output

SOURCE_SPECIFIC_GROUPS = 'live_group = "232.1.2.1"\nrepair_group = "232.1.2.2"\n'
pytestmark = pytest.mark.usefixtures("declared_feed_clock")


class RunningCluster:
    """Host alpha is active, host beta is not started, and a reader on host gamma records its gaps."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.daemons = {("gamma", "receiver"): cluster.start_daemon("receiver", "gamma")}
        self.start_host("alpha")
        lines = FeedLines(["127.0.0.1", "127.0.0.2", "127.0.0.9"], [cluster.base_port + 10] * 2)
        lines.delays_ns[1] = None
        self.session = FeedSession(lines)
        self.reader = furlong.Subscriber("demo", ["IBM"], directory=cluster.directory / "gamma")
        self.gap_causes = []
        self.bid = 0  # The feed has only heartbeats while it is 0.
        self.wait_for_counter("alpha", "publisher", "is_active", 1)
        self.bid = 1
        self.session.send_updates(encode_instrument("IBM", self.bid))
        self.wait_for_new_bid()

    def run_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert time.monotonic() < deadline, f"timeout: gap_causes={self.gap_causes}"
            self.bid += 1 if self.bid else 0
            self.session.send_updates(encode_instrument("IBM", self.bid)[2:] if self.bid else [])
            time.sleep(0.005)
            self.reader.poll(on_gap=lambda gap: self.gap_causes.append(gap.cause.name))

    def wait_for_counter(self, host, role, name, expected_value):
        self.run_until(lambda: self.cluster.get_counter(host, role, name) == expected_value)

    def wait_for_new_bid(self):
        old_bid = self.bid
        self.run_until(lambda: (quote := self.reader.get_fresh_quote(0)) and quote.bid_price > old_bid)

    def start_host(self, host):
        for role in ("publisher", "recovery"):
            self.daemons[host, role] = self.cluster.start_daemon(role, host)

    def stop_host(self, host):
        for role in ("publisher", "recovery"):
            daemon = self.daemons.pop((host, role))
            daemon.terminate()
            self.run_until(lambda: daemon.poll() is not None)

    def reload_hosts(self):
        for daemon in self.daemons.values():
            log_offset = len(daemon.log_path.read_text())
            daemon.send_signal(signal.SIGHUP)
            self.run_until(lambda: "reload" in daemon.log_path.read_text()[log_offset:])
            assert "reloaded the hosts" in daemon.log_path.read_text()[log_offset:]


def remove_first_host(cluster):
    header, _, *host_tables = cluster.config_path.read_text().split("[[hosts]]")
    cluster.config_path.write_text("[[hosts]]".join([header, *host_tables]))


@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_both_publisher_hosts_are_replaced_by_reloads(cluster, transport):
    cluster.edit_config("[network]\n", f'[network]\ntransport = "{transport}"\n')
    hosts = RunningCluster(cluster)
    for new_host, old_host, addresses in (
        ("beta", "alpha", ("127.0.0.2", "127.0.0.9")),
        ("alpha", "beta", ("127.0.0.1", "127.0.0.2")),
    ):
        cluster.edit_config(*(f'address = "{address}"' for address in addresses))
        hosts.reload_hosts()
        hosts.start_host(new_host)
        hosts.wait_for_counter(new_host, "publisher", "is_standby_ready", 1)
        hosts.stop_host(old_host)
        hosts.wait_for_new_bid()
    assert "FEED_GAP" not in hosts.gap_causes


def test_active_publisher_host_is_removed_by_a_reload(cluster):
    hosts = RunningCluster(cluster)
    hosts.start_host("beta")
    hosts.wait_for_counter("beta", "publisher", "is_standby_ready", 1)
    hosts.stop_host("alpha")
    remove_first_host(cluster)
    hosts.reload_hosts()
    hosts.wait_for_new_bid()
    assert "FEED_GAP" not in hosts.gap_causes


def test_plain_host_accepts_roles_of_a_host_whose_removal_it_did_not_reload(cluster):
    original_text = cluster.config_path.read_text()
    cluster.remove_standby()
    receiver = cluster.start_daemon("receiver", "gamma")
    wait_for_output(receiver, "running")
    cluster.config_path.write_text(original_text)
    receiver.send_signal(signal.SIGHUP)
    wait_for_output(receiver, "reloaded the hosts")
    cluster.start_command("feed", cluster.config_path, "--sleep")
    for role in ("recovery", "publisher"):
        cluster.start_daemon(role, "beta")
    cluster.wait_for_fresh_price("gamma")


@pytest.mark.parametrize("groups", ["", SOURCE_SPECIFIC_GROUPS], ids=["any", "specific"])
def test_second_publisher_host_is_added_by_a_reload(cluster, groups):
    cluster.edit_config("[network]\n", f"[network]\n{groups}")
    original_text = cluster.config_path.read_text()
    header, alpha_table, _, gamma_table = original_text.split("[[hosts]]")
    cluster.config_path.write_text("[[hosts]]".join([header, alpha_table, gamma_table]))
    hosts = RunningCluster(cluster)
    cluster.config_path.write_text(original_text)
    hosts.reload_hosts()
    hosts.start_host("beta")
    hosts.wait_for_counter("beta", "publisher", "is_standby_ready", 1)
    hosts.stop_host("alpha")
    hosts.wait_for_new_bid()
    assert "FEED_GAP" not in hosts.gap_causes


def test_publisher_whose_file_omits_the_active_one_waits_for_it_to_stop(cluster):
    cluster.edit_config('name = "gamma"\n', 'name = "gamma"\nroles = ["recovery"]\n')
    cluster.start_daemon("recovery", "gamma")
    hosts = RunningCluster(cluster)
    hosts.run_until(lambda: cluster.get_counter("gamma", "recovery", "last_poll_time_ns"))
    remove_first_host(cluster)
    hosts.start_host("beta")
    hosts.run_until(lambda: (cluster.get_counter("beta", "publisher", "feed_line_a_datagrams") or 0) > 50)
    assert cluster.get_counter("beta", "publisher", "takeovers") == 0
    hosts.stop_host("alpha")
    hosts.wait_for_new_bid()
    assert "FEED_GAP" not in hosts.gap_causes
