"""Starts a cluster in namespaces, runs random episodes on it, and leaves the records in the output directory."""

import json
import signal
import time
from collections.abc import Iterator
from dataclasses import asdict
from pathlib import Path

from furlong_scenario.system import SECOND_NS, get_time_ns, get_wall_clock_offset_ns

from .cluster import Cluster
from .episodes import NON_LETHAL_KINDS, EpisodeRunner
from .faults import Episode
from .operator_faults import OperatorFaultFactory
from .plan import RECORDER_NAME, Plan
from .rules import MIN_RESOURCE_SPAN_NS, Violation, get_settle_time_ns

SETTLE_MARGIN_NS = SECOND_NS // 10
START_TIMEOUT_NS = 10 * SECOND_NS


class Driver:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.plan = cluster.plan
        self.factory = OperatorFaultFactory(cluster)
        self.runner = EpisodeRunner(self.factory)

    def append_json(self, file_name: str, fields: dict) -> None:
        with (self.cluster.output_directory / file_name).open("a") as file:
            print(json.dumps(fields), file=file)

    def report_violation(self, rule: str, subject: str) -> None:
        self.append_json("violations.jsonl", Violation(get_time_ns(), rule, subject, "")._asdict())

    def finish_episode(self, episode: Episode) -> None:
        """Waits until the episode's deadlines have passed, and finds out which publisher is active."""
        self.append_json("episodes.jsonl", asdict(episode))
        remaining_ns = episode.end_ns + get_settle_time_ns(episode, self.plan.profile) - get_time_ns()
        time.sleep((max(remaining_ns, 0) + SETTLE_MARGIN_NS) / SECOND_NS)
        for name in self.cluster.list_exited_processes():
            self.report_violation("process_exit", f"{name} exit_status={self.cluster.processes[name].returncode}")
            self.cluster.start_process(name)
        self.factory.partition = (self.factory.partition + 1) % len(self.plan.list_partitions())
        if not self.runner.find_publishers():
            self.report_violation("publisher_roles", str(self.cluster.list_publisher_roles()))
        self.cluster.record_resources()

    def start_cluster(self) -> None:
        self.cluster.create_hosts()
        episode = self.factory.describe_outage("start")
        episode.start_ns = get_time_ns()
        names = self.plan.list_process_names()
        if self.plan.profile.has_feed_mistakes:
            self.cluster.write_clock_file(RECORDER_NAME.split(".")[0], "wall", get_time_ns(),
                                          get_wall_clock_offset_ns())
        for name in self.factory.random.sample(names, len(names)):
            self.cluster.start_process(name)
        self.cluster.wait_for_interpreters()
        self.cluster.wait_for_publishers(START_TIMEOUT_NS)
        episode.end_ns = get_time_ns() + SECOND_NS  # The feeder starts with a second of heartbeats.
        self.finish_episode(episode)

    def draw_kinds(self, kinds: list[str], duration_ns: int) -> Iterator[tuple[str, list[str]]]:
        """Yields each kind once in random order, repeatedly, and with it the kinds that an overlap may use."""
        end_ns = get_time_ns() + duration_ns
        while True:
            for kind in self.factory.random.sample(kinds, len(kinds)):
                if get_time_ns() >= end_ns:
                    return
                yield kind, kinds

    def run_audit(self, kinds: list[str], duration_s: float | None) -> None:
        """Without duration_s, it runs each of `kinds` once, in order."""
        self.start_cluster()
        if duration_s is None:
            phases = [((kind, []) for kind in kinds)]
        elif (duration_ns := int(duration_s * SECOND_NS)) < 3 * MIN_RESOURCE_SPAN_NS:
            phases = [self.draw_kinds(kinds, duration_ns)]
        else:
            phases = [self.draw_kinds(kinds, duration_ns * 3 // 5),
                      self.draw_kinds([kind for kind in kinds if kind in NON_LETHAL_KINDS], duration_ns * 2 // 5)]
        for phase in phases:
            for kind, allowed_kinds in phase:
                self.finish_episode(self.runner.run_episode(kind, allowed_kinds))
        reader_names = self.plan.list_reader_names() + self.plan.list_resumer_names()
        exits = self.factory.unexpected_exits + self.cluster.end_processes(reader_names, signal.SIGTERM)
        exits += self.cluster.end_processes(self.plan.list_feeder_names(), signal.SIGTERM)
        for description in exits + self.cluster.end_processes(list(self.cluster.processes), signal.SIGINT):
            self.report_violation("process_exit", description)


def record_audit(binary_directory: Path, directory: Path, kinds: list[str], duration_s: float | None) -> None:
    """The entry point inside the sandbox."""
    Driver(Cluster(Plan.load(directory), binary_directory, directory)).run_audit(kinds, duration_s)
