"""A strategy that is killed and restarted has the totals of one that ran throughout."""

import json
import os
import re
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

import furlong
import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

RATE = int(os.environ.get("FURLONG_RESTART_RATE", 50_000))
STRATEGY_RING_SLOTS = 1 << (RATE // 4).bit_length()


class Strategy:
    def __init__(self, cluster, build_directory, name, host, *recording):
        self.checkpoint_path = cluster.directory / f"{name}.json"
        command = [sys.executable, Path(__file__).with_name("counting_strategy.py"), cluster.directory / host,
                   self.checkpoint_path, *recording]
        self.start_process = lambda: cluster.start_program(command, {"PYTHONPATH": str(build_directory / "python")})

    def start(self):
        self.process = self.start_process()

    def read_state(self):
        assert self.process.poll() in (None, -9), self.process.log_path.read_text()
        return json.loads(self.checkpoint_path.read_text()) if self.checkpoint_path.exists() else None

    def get_sequence(self):
        return (self.read_state() or {"position": (0, 0)})["position"][1]


def kill_process(process):
    process.kill()
    process.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("record_options", [[], ["--trades-only"]], ids=["all", "trades"])
def test_totals_are_equal_across_kills_a_failover_and_a_recorder_restart(cluster, build_directory, record_options):
    cluster.edit_config("rate = 20_000", f"rate = {RATE}")
    cluster.edit_config("ring_slots = 65536", f"ring_slots = {16 * STRATEGY_RING_SLOTS}")
    cluster.edit_config("retained_feed_updates = 65536", f"retained_feed_updates = {8 * STRATEGY_RING_SLOTS}")
    with cluster.config_path.open("a") as file:
        file.write('[[hosts]]\nname = "delta"\naddress = "127.0.0.4"\ndirectory = "delta"\nidle = "sleep"\n'
                   f"ring_slots = {STRATEGY_RING_SLOTS}\n")
    publishers = {host: cluster.start_daemon("publisher", host) for host in ("alpha", "beta")}
    for role, host in (("recovery", "alpha"), ("recovery", "beta"), ("receiver", "gamma"), ("receiver", "delta")):
        cluster.start_daemon(role, host)
    for publisher in publishers.values():
        wait_for_output(publisher, "running")  # Otherwise the stream could start with a feed gap.
    feed = cluster.start_command("feed", "--sleep", cluster.config_path)
    active_host, standby_host = cluster.wait_for_standby()
    cluster.wait_for_fresh_price("gamma")
    recording = cluster.directory / "day"
    record_arguments = ["record", recording, "--config", cluster.config_path, "--host", "gamma",
                        "--rotate-interval", "700ms", *record_options]
    recorder = cluster.start_command(*record_arguments)
    wait_until(recording.with_suffix(".000002").exists, "the recorder has started")

    reference = Strategy(cluster, build_directory, "reference", "gamma")
    restarted, late = (Strategy(cluster, build_directory, name, "delta", recording) for name in ("restarted", "late"))
    reference.start()
    wait_until(reference.read_state, "the reference has started")
    for strategy in (restarted, late):
        shutil.copy(reference.checkpoint_path, strategy.checkpoint_path)

    def wait_for_lap():
        end_sequence = reference.get_sequence() + 2 * STRATEGY_RING_SLOTS
        wait_until(lambda: reference.get_sequence() > end_sequence, "the strategy's ring has been lapped")

    def wait_until_current(strategy):
        sequence = reference.get_sequence()
        wait_until(lambda: strategy.get_sequence() >= sequence, "the strategy has caught up")

    restarted.start()
    wait_until_current(restarted)
    kill_process(restarted.process)
    kill_process(recorder)
    cluster.start_command(*record_arguments)
    wait_for_lap()
    restarted.start()
    wait_until_current(restarted)
    kill_process(restarted.process)
    cluster.wait_for_standby()
    kill_process(publishers[active_host])
    wait_until(lambda: cluster.get_counter(standby_host, "publisher", "is_active"), "the standby has taken over")
    wait_for_lap()
    restarted.start()
    late.start()
    wait_until_current(restarted)
    wait_until_current(late)

    kill_process(feed)
    strategies = (reference, restarted, late)
    wait_until(lambda: len({str(strategy.read_state()["position"]) for strategy in strategies}) == 1
               and reference.get_sequence() == cluster.get_counter(standby_host, "publisher", "sequence"),
               "all have read the last update")
    expected = reference.read_state()
    print("totals:", expected)
    assert expected["trade_count"] > 100 and expected["gaps"] == []
    assert restarted.read_state() == expected
    assert late.read_state() == expected


def test_bad_options_are_refused(tmp_path):
    with pytest.raises(ValueError, match="start_time_ns needs a recording"):
        furlong.Subscriber("demo", directory=tmp_path, start_time_ns=1)
    with pytest.raises(RuntimeError, match="no such recording"):
        furlong.Subscriber("demo", directory=tmp_path, recording=tmp_path / "absent")


def test_c_and_python_start_at_a_time(cluster, build_directory):
    cluster.start_cluster()
    recording = cluster.directory / "day"
    cluster.start_command("record", recording, "--config", cluster.config_path, "--host", "gamma", "--trades-only",
                          "--rotate-interval", "300ms")
    wait_until(recording.with_suffix(".000002").exists, "the recorder has started")
    start_seconds = round(time.time(), 1)
    wait_until(recording.with_suffix(".000006").exists, "trades have been recorded")
    trades = []
    with furlong.Subscriber("demo", directory=cluster.directory / "gamma", recording=recording,
                            start_time_ns=int(start_seconds * 1e9), replay_until_lapped=True) as subscriber:

        def read_trades():
            subscriber.poll(on_update=lambda update: update.kind == furlong.UpdateKind.TRADE and trades.append(
                (subscriber.get_symbol(update.instrument), update.trade.size)), on_gap=pytest.fail)

        while subscriber.get_sequence() == 0:
            read_trades()
        symbol = Counter(name for name, _ in trades).most_common(1)[0][0]
        example = cluster.start_program([build_directory / "bin/vwap", "demo", symbol, recording, str(start_seconds)],
                                        {"FURLONG_DIRECTORY": str(cluster.directory / "gamma")})
        wait_for_output(example, "gaps=0\n")
        count, volume = map(int, re.match(r"trades=(\d+) volume=(\d+)", example.log_path.read_text()).groups())

        def get_sizes():
            read_trades()
            return [size for name, size in trades if name == symbol]

        wait_until(lambda: len(get_sizes()) >= count, "Python has as many trades")
        assert count > 1 and sum(get_sizes()[:count]) == volume
