"""Runs the real publisher, and one reader for each bug of plant_bugs.py, and expects the checker to find each bug."""

import ipaddress
import json
import mmap
import os
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest

PROGRESS_WORD, EPOCH_WORD, STATE_WORD, START_TIME_WORD = 2, 3, 1, 5
FEEDER_FINISHED, READER_LIVE = 3, 0
# Each value is a rule that the bug must violate. The readers with None are correct.
EXPECTED_RULES = {
    "none": None,
    "slow_slot_copy": None,
    "slow_slot_copy,no_second_version_check": "silent_skip",
    "skipped_update": "silent_skip",
    "snapshot_one_off": "state",
    "query_ignores_age": "fresh_age",
    "late_delivery_is_fresh": "fresh_age",
    "conflate": None,
    "conflate,skipped_change": "merged_updates",
    "conflate,wrong_change_state": "change_state",
    "conflate,newest_change_first": "starvation",
    "conflate,late_change_is_fresh": "fresh_age",
}
CONFIG = """
stream = "planted"
max_instruments = 1024
[feed]
max_clock_error = "0s"
[network]
transport = "unicast"
base_port = 24600
[[hosts]]
name = "alpha"
address = "{address}"
roles = ["publisher"]
directory = "{directory}"
ring_slots = 4096
idle = "sleep"
"""


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition was not met within 60 s"
        time.sleep(0.005)


def get_time_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def make_private_address():
    """A loopback address that no other process's test uses, so that its ports are free."""
    return ipaddress.IPv4Address("127.64.0.0") + os.getpid()


class RecordingProcess:
    def __init__(self, exit_stack, command, record_path, environment=None):
        self.process = exit_stack.enter_context(subprocess.Popen([*command, "--record", record_path], env=environment))
        exit_stack.callback(self.process.kill)
        wait_until(record_path.exists)
        with record_path.open("r+b") as file:
            self.words = memoryview(mmap.mmap(file.fileno(), 128)).cast("q")

    def stop(self):
        self.process.terminate()
        assert self.process.wait() == 0


def pause_readers(readers, duration_s):
    start_ns = get_time_ns()
    for reader in readers:
        reader.process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    for reader in readers:
        reader.process.send_signal(signal.SIGCONT)
    return {"start_ns": start_ns, "end_ns": get_time_ns()}


def record_run(programs, directory):
    """Returns the faults: short pauses make the readers late, and long ones lap them."""
    faults = []
    schedule_options = ["--schedule", directory / "schedule"]
    with ExitStack() as exit_stack:
        feeder_command = [programs / "furlong_scenario_feeder", "--feed", directory / "feed", *schedule_options,
                          "--idle-sleep-ns", "20000", "--config", directory / "config.toml"]
        subprocess.run([*feeder_command, "--describe"], check=True, capture_output=True)
        feeder = RecordingProcess(exit_stack, feeder_command, directory / "feeder")
        reader_command = [programs / "furlong_scenario_planted_reader", "--stream", "planted", "--wait", "sleep",
                          "--directory", directory, *schedule_options]
        readers = [RecordingProcess(exit_stack, reader_command + ["--conflate"] * bugs.startswith("conflate"),
                                    directory / bugs, os.environ | {"FURLONG_PLANTED_BUGS": bugs})
                   for bugs in EXPECTED_RULES]
        wait_until(lambda: all(reader.words[EPOCH_WORD] != 0 for reader in readers))
        feeder.words[START_TIME_WORD] = get_time_ns()
        while feeder.words[STATE_WORD] != FEEDER_FINISHED:
            assert feeder.process.poll() is None
            time.sleep(0.1)
            faults.append(pause_readers(readers, 0.03 if len(faults) % 2 else 0.003))
        wait_until(lambda: all(reader.words[PROGRESS_WORD] >= feeder.words[PROGRESS_WORD] for reader in readers))
        for reader, rule in zip(readers, EXPECTED_RULES.values()):
            # On a busy machine it can be rightly blind now, which the checker does not accept as its final state.
            wait_until(lambda: rule is not None or reader.words[STATE_WORD] == READER_LIVE)
            reader.stop()
        feeder.stop()
    return faults


@pytest.fixture(scope="module")
def violated_rules(build_directory, furlong_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("planted")
    programs = build_directory / "bin"
    (directory / "config.toml").write_text(CONFIG.format(address=make_private_address(), directory=directory))
    subprocess.run([furlong_binary, "convert", "--generate", directory / "feed", "--instrument-count", "100", "--rate",
                    "300000", "--burst-rate", "300000", "--burstiness", "0", "--duration", "3s", "--fixed-records"],
                   check=True)
    faults = record_run(programs, directory)
    run = {"feed": "feed", "feeders": ["feeder"], "max_age_ns": 1_000_000, "faults": faults,
           "readers": [{"name": bugs, "record": bugs} for bugs in EXPECTED_RULES]}
    (directory / "run.json").write_text(json.dumps(run))
    checker = subprocess.run([programs / "furlong_scenario_checker", directory / "run.json", "--output",
                              directory / "result.json"])
    assert checker.returncode == 1
    violations = json.loads((directory / "result.json").read_text())["violations"]
    return {bugs: {violation["rule"] for violation in violations if violation["reader"] == bugs}
            for bugs in EXPECTED_RULES}


@pytest.mark.parametrize("bugs", [bugs for bugs, rule in EXPECTED_RULES.items() if rule is None])
def test_checker_accepts_correct_reader(violated_rules, bugs):
    assert violated_rules[bugs] == set()


@pytest.mark.parametrize("bugs", [bugs for bugs, rule in EXPECTED_RULES.items() if rule is not None])
def test_checker_finds_planted_bug(violated_rules, bugs):
    assert EXPECTED_RULES[bugs] in violated_rules[bugs], "if the product's text changed, update plant_bugs.PATCHES"
