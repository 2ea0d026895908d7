"""What an operator learns from an installed Furlong after an incident, by the commands of docs/runbook.md."""

import bisect
import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import datetime, timezone
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.system import MILLISECOND_NS, run_command
from support.loopback_cluster import TIMEOUT_SECONDS, LoopbackCluster, fetch_text, wait_for_output, wait_until
from support.namespaces import require_sandbox_command

INCIDENT_SECONDS = 0.3
OUTAGE_TRIGGER_PORT = 9
MAX_AGE_NS = 50 * MILLISECOND_NS
Event = dict[str, Any]


class Deployment:
    """An exchange, the publishers alpha (active) and beta, and the receiver gamma."""

    def __init__(self, cluster: LoopbackCluster, reader_program: Path) -> None:
        self.cluster, self.reader_program = cluster, reader_program

    def start_daemons(self, updates_per_datagram: int = 1) -> None:
        cluster = self.cluster
        self.publishers = {"alpha": cluster.start_daemon("publisher", "alpha")}
        self.publishers["beta"] = cluster.start_daemon("publisher", "beta")
        self.receiver = cluster.start_daemon("receiver", "gamma")
        for host, publisher in self.publishers.items():
            cluster.start_daemon("recovery", host)
            wait_for_output(publisher, "running")
        script = Path(__file__).with_name("exchange.py")
        arguments = (str(cluster.base_port + 10), str(updates_per_datagram))
        environment = {"PYTHONPATH": str(script.parents[1])}
        self.exchange = cluster.start_program([sys.executable, script, *arguments], environment)
        cluster.wait_for_standby()
        cluster.wait_for_fresh_price("gamma")

    def start_reader(self, name: str) -> subprocess.Popen[bytes]:
        reader = self.cluster.start_program([self.reader_program, self.cluster.directory / "gamma", name])
        self.wait_until_live(name)
        return reader

    def wait_until_live(self, name: str) -> None:
        wait_until(lambda: self.get_samples("reader_status", "reader").get(name) == 0, f"{name} is live")

    def get_samples(self, metric: str, label: str, host_number: int = 3) -> dict[str, float]:
        text = fetch_text(f"http://127.0.0.{host_number}:{self.cluster.base_port}/metrics")
        samples = re.findall(rf'^furlong_{metric}{{.*\b{label}="([^"]*)".*}} (.*)$', text, re.MULTILINE)
        return {key: float(value) for key, value in samples}

    def list_events(self, kind: str, *options: str, host: str = "gamma") -> list[Event]:
        selection = ("--config", self.cluster.config_path, "--host", host)
        events = json.loads(self.cluster.run_command("events", *selection, "--json", *options).stdout)
        return [event for event in events if event["kind"] == kind]


@pytest.fixture(scope="module")
def reader_program(prefix, tmp_path_factory):
    program = tmp_path_factory.mktemp("reader") / "reader"
    command = f"c++ -std=c++20 {Path(__file__).with_name('reader.cpp')} $(pkg-config --cflags --libs furlong) -o reader"
    environment = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
    subprocess.run(command, shell=True, check=True, cwd=program.parent, env=environment)
    return program


@pytest.fixture
def deployment(cluster, declared_feed_clock, prefix, reader_program):
    cluster.furlong_binary = prefix / "bin/furlong"
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    cluster.edit_config('takeover_timeout = "200ms"', 'takeover_timeout = "300ms"')
    return Deployment(cluster, reader_program)


def pause_process(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(INCIDENT_SECONDS)
    process.send_signal(signal.SIGCONT)


def install_outage_rules() -> None:
    """A datagram to OUTAGE_TRIGGER_PORT then disconnects its destination at once, whereas nft can be slow to start."""
    rules = f"udp dport {OUTAGE_TRIGGER_PORT} add @hosts {{ ip daddr }};"
    rules += " ip saddr @hosts ip protocol udp drop; ip daddr @hosts ip protocol udp drop;"
    chain = f"chain input {{ type filter hook input priority 0; {rules} }};"
    run_command(["nft", f"table ip outage {{ set hosts {{ type ipv4_addr; flags dynamic; }}; {chain} }}"])


def disconnect_gamma() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as trigger:
        trigger.sendto(b"", ("127.0.0.3", OUTAGE_TRIGGER_PORT))
    time.sleep(INCIDENT_SECONDS)
    run_command(["nft", "delete table ip outage"])


def run_incident(deployment: Deployment, cause: str) -> dict[str, Any]:
    """Runs in a sandbox."""
    run_command(["ip", "link", "set", "lo", "up"])
    if cause == "host_link":
        install_outage_rules()
    cluster = deployment.cluster
    try:
        deployment.start_daemons()
        reader = deployment.start_reader("strategy")
        incidents: dict[str, Callable[[], None]] = {
            "not_polling": lambda: pause_process(reader),
            "slow_reader": lambda: reader.send_signal(signal.SIGUSR1),
            "host_link": disconnect_gamma,
            # After a crash, the standby would take over within max_age.
            "publisher": partial(deployment.publishers[cluster.wait_for_standby()[0]].send_signal, signal.SIGSTOP),
            "feed_silent": lambda: pause_process(deployment.exchange),
            "feed_late": lambda: deployment.exchange.send_signal(signal.SIGUSR1),
        }
        start_time_ns = time.time_ns()
        incidents[cause]()

        def find_events() -> list[Event]:
            middle = datetime.fromtimestamp(start_time_ns / 1e9 + 0.2, timezone.utc).isoformat()
            return deployment.list_events("stale", "--reader", "strategy", "--since", middle, "--until", middle)

        events = wait_until(find_events, "the history has the stale period")
        deployment.wait_until_live("strategy")
        end_time_ns = time.time_ns()
        wait_for_output(deployment.receiver, 'reader "strategy" was stale')
        return {
            "start_time_ns": start_time_ns,
            "end_time_ns": end_time_ns,
            "events": events,
            "period_counts": deployment.get_samples("reader_stale_periods_total", "reason"),
            "seconds": deployment.get_samples("reader_stale_seconds_total", "reason"),
            "log": deployment.receiver.log_path.read_text(),
        }
    finally:
        cluster.stop_processes()


@pytest.mark.parametrize("cause", ["not_polling", "slow_reader", "host_link", "publisher", "feed_silent", "feed_late"])
def test_incident_has_its_time_duration_and_cause(deployment, cause):
    require_sandbox_command()
    result = call_in_sandbox(run_incident, deployment, cause)
    (event,) = result["events"]
    print(f"cause={cause} delay_ns={event['start_time_ns'] - result['start_time_ns']} {event['duration_ns']=}")
    assert event["cause"] == cause
    assert result["start_time_ns"] - MAX_AGE_NS < event["start_time_ns"] < result["start_time_ns"] + 3 * MAX_AGE_NS
    assert event["duration_ns"] > 200 * MILLISECOND_NS and event["end_time_ns"] < result["end_time_ns"]
    assert result["period_counts"][cause] >= 1
    assert result["seconds"][cause] > event["duration_ns"] / 1e9 - 1e-3
    assert max(result["seconds"], key=result["seconds"].get) == cause
    assert f"reason={cause} " in result["log"]


def read_pairs(process: subprocess.Popen[bytes]) -> list[tuple[int, ...]]:
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_SECONDS) == 0
    return [tuple(map(int, line.split())) for line in process.log_path.read_text().splitlines()]


@pytest.mark.parametrize("name", ["replaying", "skipping"])
def test_histogram_of_a_paused_reader_counts_every_update(deployment, name):
    if name == "skipping":  # The pause laps its ring.
        deployment.cluster.edit_config('"127.0.0.3"\nring_slots = 65536', '"127.0.0.3"\nring_slots = 4096')
    deployment.start_daemons(updates_per_datagram=20)
    reader = deployment.start_reader(name)
    time.sleep(2)
    reader.send_signal(signal.SIGSTOP)
    end_sequence = deployment.cluster.get_counter("gamma", "receiver", "sequence") + 4096
    time.sleep(INCIDENT_SECONDS)
    if name == "skipping":  # The exchange's rate depends on its CPU time.
        wait_until(lambda: deployment.cluster.get_counter("gamma", "receiver", "sequence") > end_sequence, "a lap")
    reader.send_signal(signal.SIGCONT)
    time.sleep(2)
    buckets = deployment.get_samples("reader_latency_seconds_bucket", "le")
    deliveries = read_pairs(reader)
    assert bool(deployment.list_events("gap", "--reader", str(reader.pid))) == (name == "skipping")
    latencies = sorted(
        (deliveries[bisect.bisect_left(deliveries, (sequence,))][1] - send_time_ns) / 1e9
        for sequence, send_time_ns in read_pairs(deployment.exchange)
        if deliveries[0][0] < sequence <= deliveries[-1][0]
    )
    assert buckets["+Inf"] == pytest.approx(len(latencies), rel=0.03)
    for quantile in (0.95, 0.99, 0.999):
        expected = latencies[int(quantile * len(latencies))]
        upper_bound = next(float(bound) for bound, count in buckets.items() if count >= quantile * buckets["+Inf"])
        print(f"{name=} {quantile=} {expected=} {upper_bound=}")
        assert abs(round(math.log2(upper_bound * 1e9)) - math.ceil(math.log2(expected * 1e9))) <= 1
    assert expected > 0.25


def test_history_is_kept_across_a_restart_and_a_recording_has_the_same_cause(deployment):
    deployment.start_daemons()
    cluster, path = deployment.cluster, deployment.cluster.directory / "day.recording"
    recorder = cluster.start_command("record", "--config", cluster.config_path, "--host", "gamma", path)
    deployment.wait_until_live("furlong record")
    pause_process(deployment.exchange)

    def select_silences(events: list[Event]) -> list[Event]:
        return [event for event in events if event["cause"] == "feed_silent" and event["duration_ns"] > 4 * MAX_AGE_NS]

    (event,) = wait_until(lambda: select_silences(deployment.list_events("stale")), "the history has the silence")
    deployment.receiver.kill()
    deployment.receiver.wait()
    cluster.start_daemon("receiver", "gamma")
    wait_until(lambda: sum(entry["duration_ns"] > 4 * MAX_AGE_NS for entry in deployment.list_events("daemon")) == 2,
               "the new receiver has collected the readers' events")
    assert select_silences(deployment.list_events("stale")) == [event]
    assert deployment.list_events("stale", "--reader", "another") == []
    assert deployment.list_events("daemon", "--until", "600s") == []
    recorder.send_signal(signal.SIGINT)
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    (recorded_event,) = select_silences(json.loads(cluster.run_command("events", "--json", path).stdout))
    for key in ("start_time_ns", "duration_ns"):
        assert abs(recorded_event[key] - event[key]) < MAX_AGE_NS
    table = cluster.run_command("events", path).stdout
    (duration_ms,) = re.findall(rf"^{recorded_event['time']} +([\d.]+)ms stale +feed_silent", table, re.MULTILINE)
    assert float(duration_ms) == pytest.approx(recorded_event["duration_ns"] / MILLISECOND_NS, rel=1e-3)


def test_feed_conflict_is_reported_until_a_reset(deployment):
    deployment.start_daemons()
    cluster = deployment.cluster
    deployment.start_reader("strategy")
    active_host, standby_host = cluster.wait_for_standby()
    host_numbers = {"alpha": 1, "beta": 2}
    deployment.exchange.send_signal(signal.SIGUSR2)
    wait_for_output(deployment.publishers[active_host], "run `furlong reset-feed`")
    wait_for_output(deployment.publishers[standby_host], "this standby is not ready, because its feed has contradicted")
    assert deployment.get_samples("feed_conflict", "host", host_numbers[active_host]) == {active_host: 1}
    assert deployment.get_samples("standby_not_ready", "reason", host_numbers[standby_host]) == {"feed_conflict": 1}
    assert deployment.get_samples("reader_stale_reason", "reason") == {"feed_conflict": 1}
    options = ("--config", cluster.config_path, "--host", standby_host, "--once", "--interval", "10ms")
    assert "standby, not ready: its feed has contradicted itself" in cluster.run_command("top", *options).stdout
    assert deployment.list_events("readiness", host=standby_host)[-1]["cause"] == "feed_conflict"

    reset_time = datetime.now(timezone.utc).isoformat()
    cluster.run_command("reset-feed", cluster.config_path, "--host", active_host)
    deployment.wait_until_live("strategy")
    wait_for_output(deployment.publishers[active_host], "the feed's conflict has ended")
    wait_until(lambda: len(deployment.list_events("feed", host=active_host)) == 2, "the history has the reset")
    assert [event["cause"] for event in deployment.list_events("feed", host=active_host)] == ["conflict", "reset"]
    # The writer collects its readers' events every 100 ms.
    stale_events = wait_until(lambda: deployment.list_events("stale", "--since", reset_time), "the period is collected")
    assert stale_events[0]["cause"] == "feed_conflict"


def test_reset_of_a_healthy_feed_is_the_cause_of_its_stale_period(deployment):
    deployment.start_daemons()
    deployment.start_reader("strategy")
    cluster = deployment.cluster
    active_host, _ = cluster.wait_for_standby()
    cluster.run_command("reset-feed", cluster.config_path, "--host", active_host)
    wait_until(lambda: "feed_reset" in [event["cause"] for event in deployment.list_events("stale")], "it is named")
    assert "feed_late" not in [event["cause"] for event in deployment.list_events("stale")]
    assert all(event["duration_ns"] < TIMEOUT_SECONDS * 1e9 for event in deployment.list_events("gap"))


def test_lost_state_in_a_quiet_feed_is_counted(deployment):
    deployment.start_daemons()
    cluster = deployment.cluster
    deployment.start_reader("strategy")
    for publisher in deployment.publishers.values():
        publisher.kill()
        publisher.wait()
    time.sleep(0.1)
    deployment.exchange.send_signal(signal.SIGHUP)
    time.sleep(0.1)
    cluster.start_daemon("publisher", "alpha")
    wait_until(lambda: deployment.list_events("gap", "--reader", "strategy"), "the reader has a gap")
    wait_until(lambda: deployment.get_samples("feed_gaps_total", "host", 1).get("alpha"), "the gap is counted")
    wait_until(lambda: deployment.get_samples("invalid_instruments", "host")["gamma"], "the lost state is counted")
