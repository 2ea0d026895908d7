"""A pause of one thread is attributed to its stage. FURLONG_STAGE_TRIALS=20 runs that many pauses of 5 ms instead."""

import os
import re
import time
from pathlib import Path

import pytest

from furlong_scenario.threads import pause_thread
from support.loopback_cluster import wait_for_output, wait_until

from .test_unicast import EXTRA_HOSTS, append_config, describe_host, wait_for_forwarding

TRIAL_COUNT = int(os.environ.get("FURLONG_STAGE_TRIALS", 1))
PAUSE_NS, MAX_AGE = (5_000_000, "6ms") if "FURLONG_STAGE_TRIALS" in os.environ else (300_000_000, "400ms")
STAGE_DAEMONS = {
    "feed": ("alpha", "publisher"),
    "publication": ("alpha", "publisher"),
    "sending": ("alpha", "publisher"),
    "forwarding": ("delta", "receiver"),
    "receipt": ("gamma", "receiver"),
}


@pytest.fixture
def processes(cluster):
    cluster.remove_standby()
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    cluster.edit_config('max_age = "50ms"', f'max_age = "{MAX_AGE}"')
    cluster.edit_config('idle_sleep = "500us"', 'idle_sleep = "100us"')
    hosts = EXTRA_HOSTS[:2]
    append_config(cluster, "".join(describe_host(cluster, name, f"127.0.0.{4 + n}") for n, name in enumerate(hosts)))
    processes = {host: cluster.start_daemon("receiver", host) for host in ("beta", "gamma", *hosts)}
    for receiver in processes.values():
        wait_for_output(receiver, "running")
    processes["feed"] = cluster.start_command("feed", "--sleep", cluster.config_path)
    processes["alpha"] = cluster.start_daemon("publisher", "alpha")
    cluster.start_daemon("recovery", "alpha")
    wait_for_forwarding(cluster, "delta")
    wait_until(lambda: None not in read_late_counts(cluster).values(), "every stage has a sample")
    return processes


def read_late_counts(cluster):
    daemons = {daemon: cluster.find_process(*daemon) for daemon in set(STAGE_DAEMONS.values())}
    return {
        stage: daemons[daemon].get("stages", {}).get(stage, {}).get("late_count")
        for stage, daemon in STAGE_DAEMONS.items()
    }


def find_thread(process, name):
    tasks = Path(f"/proc/{process.pid}/task").iterdir()
    return next(int(task.name) for task in tasks if (task / "comm").read_text().strip() == name)


def find_first_late_stage(cluster, process, thread_name):
    wait_for_forwarding(cluster, "delta")  # A pause can take it out of the rotation for a while.
    before = read_late_counts(cluster)
    if process:
        pause_thread(process.pid, find_thread(process, thread_name) if thread_name else process.pid, PAUSE_NS)
    time.sleep(0.03 + PAUSE_NS / 2e9)
    return next((stage for stage, count in read_late_counts(cluster).items() if count != before[stage]), None)


def test_pause_is_attributed_to_its_stage(cluster, processes):
    threads = {
        "feed": (processes["feed"], None),
        "publication": (processes["alpha"], None),
        "sending": (processes["alpha"], "furlong-sender"),
        "forwarding": (processes["delta"], "furlong-relay"),
        "receipt": (processes["gamma"], None),
    }
    results = {name: [find_first_late_stage(cluster, *threads[name]) for _ in range(TRIAL_COUNT)] for name in threads}
    # A busy machine pauses threads too.
    noisy_count = sum(find_first_late_stage(cluster, None, None) is not None for _ in range(TRIAL_COUNT))
    print("attributed:", {stage: found.count(stage) for stage, found in results.items()}, f"{noisy_count=}")
    assert results == {stage: [stage] * TRIAL_COUNT for stage in threads}


def test_top_shows_stages_busy_threads_and_headroom(cluster):
    cluster.start_cluster()
    active_host, _ = cluster.wait_for_standby()
    wait_until(lambda: cluster.get_counter("gamma", "receiver", "peak_update_rate") >= 15_000, "the peak is known")
    counters = cluster.find_process("gamma", "receiver")["counters"]
    assert [counters[name] for name in ("instruments", "max_instruments", "ring_slots")] == [1000, 4096, 65536]
    assert counters["peak_update_rate"] < 200_000
    for host, stages, threads in ((active_host, "feed publication sending", "publisher sender"),
                                  ("gamma", "receipt", "receiver")):
        text = cluster.run_command("top", "--config", cluster.config_path, "--host", host, "--once").stdout
        assert set(re.findall(r"^  (\w+) +age p50 <\S+ .* delay p50 <", text, re.MULTILINE)) == set(stages.split())
        percentages = dict(re.findall(r"  (\w+) ([\d.]+)%", text))
        assert all(0 < float(percentages[thread]) < 100 for thread in threads.split())
