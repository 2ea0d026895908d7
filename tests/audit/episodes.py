"""Runs faults singly and in combinations."""

import signal
import time
from dataclasses import replace

from furlong_scenario.system import SECOND_NS, get_time_ns

from .faults import Episode, Fault, FaultFactory
from .mistakes.feed_mistakes import FEED_MISTAKE_KINDS
from .operator_faults import FAULT_KINDS, is_applicable
from .rules import get_settle_time_ns

EPISODE_KINDS = [*FAULT_KINDS, "repeat_failover", "rolling_restart", *["overlap", "degraded"] * 7]
# These end no publisher or receiver. A soak finishes with them, so that each runs long enough to show a leak.
NON_LETHAL_KINDS = [kind for kind in EPISODE_KINDS if kind == "kill_readers" or not kind.startswith(
    ("kill", "wipe", "reboot", "terminate", "restart", "repeat", "rolling", "degraded"))]
# Detecting these needs both publishers, so they overlap no other fault.
EXCLUSIVE_KINDS = ["send_differing_lines", "prolong_conflict", "restart_in_conflict"]
DEGRADED_KINDS = ["kill_active", "wipe_active", "reboot_active", "pause_active", "hand_over", "kill_receiver",
                  "wipe_receiver", "cut_off_receiver", "shared_outage", "kill_standby", "kill_both_publishers"]


class EpisodeRunner:
    def __init__(self, factory: FaultFactory) -> None:
        self.factory = factory
        self.cluster = factory.cluster
        self.random = factory.random
        self.profile = factory.plan.profile

    def find_publishers(self) -> bool:
        """Waits for an active publisher and a ready standby, and tells the factory which is which."""
        timeout_ns = self.profile.recovery_deadline_ns + self.profile.get_refresh_cycle_ns()
        host_names = self.cluster.wait_for_publishers(timeout_ns)
        self.factory.set_roles(host_names or self.factory.publisher_names)
        return bool(host_names)

    def run_faults(self, faults: list[Fault]) -> tuple[int, int]:
        """Starts each within a second, so at a random phase of the bursts. Returns the first and the last time."""
        events = []
        for fault in faults:
            start_s = self.random.uniform(0, 1)
            if fault.duration_s is None:
                fault.duration_s = self.random.choice([0.003, 0.04, 0.07, 0.3, 1.3]) * self.random.uniform(0.8, 1.2)
            fault.episode.description += f" at {start_s:.3f}s for {fault.duration_s:.3f}s"
            events += [(start_s, fault.start), (start_s + fault.duration_s, fault.end)]
        origin_s = time.monotonic()
        start_ns = 0
        for time_s, action in sorted(events, key=lambda event: event[0]):
            time.sleep(max(0.0, origin_s + time_s - time.monotonic()))
            start_ns = start_ns or get_time_ns()
            action()
        for fault in faults:
            fault.repair()
        self.cluster.wait_for_interpreters()
        return start_ns, get_time_ns()

    def run_single_fault(self, fault: Fault) -> Episode:
        if fault.episode.is_failover and fault.duration_s is None:
            fault.duration_s = 1.2 * self.profile.failover_deadline_ns / SECOND_NS  # Only the standby can meet it.
        fault.episode.start_ns, fault.episode.end_ns = self.run_faults([fault])
        fault.episode.is_partition_fault |= bool(fault.resources) and all("+" in name for name in fault.resources)
        return fault.episode

    def run_overlap(self, allowed_kinds: list[str]) -> Episode:
        faults: list[Fault] = []
        kinds = [kind for kind in allowed_kinds if kind in FAULT_KINDS] or FAULT_KINDS
        kinds = [kind for kind in kinds if is_applicable(kind, self.factory.plan) and kind not in EXCLUSIVE_KINDS]
        mistakes = [kind for kind in kinds if kind in FEED_MISTAKE_KINDS]
        others = [kind for kind in kinds if kind not in mistakes] or kinds
        for kind in self.random.sample(mistakes, min(1, len(mistakes))) + self.random.choices(
                others, k=self.random.randint(2, 7)):
            fault = self.factory.make_fault(kind)
            if not any(set(fault.resources) & set(other.resources) for other in faults):
                faults.append(fault)
        start_ns, end_ns = self.run_faults(faults)
        description = "overlap: " + " + ".join(fault.episode.description for fault in faults)
        return replace(self.factory.describe_outage(description), start_ns=start_ns, end_ns=end_ns,
                       reset_ns=min(filter(None, (fault.episode.reset_ns for fault in faults)), default=0),
                       wiped_hosts=[name for fault in faults for name in fault.episode.wiped_hosts])

    def run_degraded(self) -> Episode:
        """One fault, while a tolerated one lasts until after the deadlines."""
        background = self.factory.choose_tolerated_fault()
        fault = self.factory.make_fault(self.random.choice(DEGRADED_KINDS))
        if set(fault.resources) & set(background.resources):
            return self.run_degraded()
        background.start()
        episode = self.run_single_fault(fault)
        time.sleep(get_settle_time_ns(episode, self.profile) / SECOND_NS)
        background.end()
        return replace(episode, description=f"degraded by {background.episode.description}: {episode.description}")

    def restart_processes(self, names: list[str], signal_number: int, downtime_s: float = 0) -> None:
        fault = self.factory.stop_processes(Episode(""), names, signal_number)
        fault.start()
        time.sleep(downtime_s)
        fault.end()

    def run_repeat_failover(self) -> Episode:
        """Kills the active publisher again as soon as the previous one is a ready standby."""
        start_ns = get_time_ns()
        for _ in range(4):
            self.restart_processes([self.factory.active.get_writer_name()], signal.SIGKILL,
                                   self.random.uniform(0, 0.2))
            self.find_publishers()
        return Episode("repeat_failover", start_ns, get_time_ns(), ["*"], may_change_epoch=True,
                       is_partition_fault=True)

    def run_rolling_restart(self) -> Episode:
        """The upgrade procedure of docs/operations.md."""
        start_ns = get_time_ns()
        for host in [self.factory.standby, self.factory.active, *self.factory.receivers]:
            self.restart_processes(host.list_daemon_names(), signal.SIGTERM)
            self.find_publishers()
        return Episode("rolling_restart", start_ns, get_time_ns(), may_change_epoch=True)

    def run_episode(self, kind: str, allowed_kinds: list[str]) -> Episode:
        reversed_partitions = self.factory.list_reversed_partitions()
        if kind in FAULT_KINDS:
            episode = self.run_single_fault(self.factory.make_fault(kind))
        else:
            episode = self.run_overlap(allowed_kinds) if kind == "overlap" else getattr(self, f"run_{kind}")()
        return replace(episode, partition=self.factory.partition, reversed_partitions=reversed_partitions)
