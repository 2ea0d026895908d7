"""One machine's part of an audit on separate machines.

Each machine causes its own faults, by a schedule that is a function of the seed and the wall clock. Power losses and
faults of the network come from outside.
"""

import json
import random
import signal
import threading
import time
from dataclasses import asdict, replace
from pathlib import Path

from furlong_scenario.machines.shared_clock import sample_clock, select_best, serve_clock
from furlong_scenario.system import MILLISECOND_NS, SECOND_NS, get_time_ns, get_wall_clock_offset_ns

from .cluster import Cluster
from .episodes import EpisodeRunner
from .faults import Episode, Fault, FaultFactory
from .plan import BOOT_ID_PATH, FEED_PORTS, LINK_DELAY_NS, REMOTE_SITE, Plan

CLOCK_PORT = FEED_PORTS[0] - 1
MAX_CLOCK_ERROR_NS = 4 * MILLISECOND_NS
START_DURATION_S = 12  # Without faults. All machines start within half of it.
STOP_DURATION_S = 3  # All readers stop within it, and so before any daemon.
MAX_FAULT_DURATION_S = 3  # From the start of a slot.
OVERLAP_PROBABILITY = 0.2
KINDS_BY_ROLE = {
    "active": ["kill_active", "terminate_active", "wipe_active", "pause_active", "restart_active", "hand_over"],
    "standby": ["kill_standby", "pause_standby"],
    "receiver": ["kill_receiver", "terminate_receiver", "pause_receiver", "wipe_receiver", "wipe_receiver",
                 "pause_readers", "kill_readers"],
    "feed": ["pause_feed", "feed_gap", "new_session"],
}


class Machine(Cluster):
    """The processes of one host, which is this machine."""

    def __init__(self, plan: Plan, binary_directory: Path, output_directory: Path, host_name: str) -> None:
        super().__init__(plan, binary_directory, output_directory)
        self.host_name = host_name
        self.boot_ids[host_name] = Path(BOOT_ID_PATH).read_text()[:8]
        self.clock_offset_ns = 0  # This machine's clock minus the feeder's.

    def wrap_command(self, host_name: str, command: list[str], is_daemon: bool = False) -> list[str]:
        return command

    def record_clock_offsets(self) -> None:
        """A probe from the remote site takes at least LINK_DELAY_NS each way, which is therefore no error."""
        max_error_ns = MAX_CLOCK_ERROR_NS + (LINK_DELAY_NS if self.plan.find_host(self.host_name).site == REMOTE_SITE
                                             else 0)
        with (self.output_directory / f"{self.host_name}.{self.boot_ids[self.host_name]}.clock").open("a", 1) as file:
            while True:
                readings = list(sample_clock((self.plan.feed_address, CLOCK_PORT), 8, 0))
                if readings and (reading := select_best(readings)).error_ns <= max_error_ns:
                    self.clock_offset_ns = reading.offset_ns
                    print(get_time_ns(), reading.offset_ns, file=file)
                    time.sleep(5)

    def start_clock_thread(self) -> None:
        if self.host_name != "feed":
            return threading.Thread(target=self.record_clock_offsets, daemon=True).start()
        (self.output_directory / "feed.wall_clock_offset").write_text(f"{get_wall_clock_offset_ns()}\n")
        threading.Thread(target=serve_clock, args=((self.plan.feed_address, CLOCK_PORT), 0, 0), daemon=True).start()

    def write_episode(self, episode: Episode) -> None:
        episode = replace(episode, start_ns=episode.start_ns - self.clock_offset_ns,
                          end_ns=episode.end_ns - self.clock_offset_ns)
        with (self.output_directory / f"{self.host_name}.episodes.jsonl").open("a") as file:
            print(json.dumps(asdict(episode)), file=file)

    def report_exits(self, descriptions: list[str]) -> None:
        for description in descriptions:
            with (self.output_directory / f"{description.split()[0]}.crash").open("a") as file:
                print(description, file=file)

    def restart_exited_processes(self) -> None:
        for name in self.list_exited_processes():
            self.report_exits([f"{name} exit_status={self.processes[name].returncode}"])
            self.start_process(name)


class OwnFaultFactory(FaultFactory):
    """Makes the faults of this machine's own processes."""

    def __init__(self, machine: Machine) -> None:
        super().__init__(machine)
        self.host_name = machine.host_name
        self.receivers = [host for host in self.receivers if host.name == self.host_name]
        self.random = random.Random(f"{self.plan.seed} {self.host_name}")

    def choose_readers(self, first_index: int = 0) -> Episode:
        names = self.random.sample(self.receivers[0].list_reader_names()[first_index:], 2)
        return Episode(",".join(names), targets=names)

    def choose_own_fault(self) -> Fault:
        names = [host.name for host in self.plan.list_hosts("publisher")]
        self.partition = self.random.choice(self.plan.list_partitions())
        if self.host_name not in names:
            self.set_roles(self.publisher_names)
            return self.make_fault(self.random.choice(KINDS_BY_ROLE["receiver" if self.receivers else "feed"]))
        names.sort(key=lambda name: name != self.host_name)
        hosts = [replace(self.plan.find_host(self.host_name), partition=index) for index in self.plan.list_partitions()]
        active_partitions = [host.partition for host in hosts if self.cluster.get_publisher_role(host) == "active"]
        self.partition = self.random.choice([self.partition, *active_partitions])
        self.set_roles([names if host.partition in active_partitions else names[::-1] for host in hosts])
        return self.make_fault(self.random.choice(KINDS_BY_ROLE[
            "active" if self.partition in active_partitions else "standby"]))


def draw_hosts(plan: Plan, slot_index: int) -> list[str]:
    generator = random.Random(f"{plan.seed} {slot_index}")
    names = ["feed", *(host.name for host in plan.hosts), *[host.name for host in plan.list_hosts("publisher")] * 2]
    return generator.sample(names, generator.randint(2, 4) if generator.random() < OVERLAP_PROBABILITY else 1)


def list_faulted_hosts(plan: Plan, slot_index: int) -> list[str]:
    """A slot stays empty if the previous one's faults can need a refresh cycle."""
    previous_names = draw_hosts(plan, slot_index - 1)
    return [] if len(previous_names) > 1 or previous_names == ["feed"] else draw_hosts(plan, slot_index)


def run_schedule(machine: Machine, duration_s: float, stop_event: threading.Event) -> None:
    """Time is divided into slots, each long enough for a fault and its deadlines."""
    profile = machine.plan.profile
    slot_s = MAX_FAULT_DURATION_S + profile.recovery_deadline_ns / SECOND_NS
    slot_s = max(slot_s, (slot_s + profile.get_refresh_cycle_ns() / SECOND_NS) / 2)
    runner = EpisodeRunner(factory := OwnFaultFactory(machine))
    first_s = time.time() + START_DURATION_S
    while not stop_event.wait(slot_s - time.time() % slot_s):
        machine.restart_exited_processes()
        if not 0 <= time.time() - first_s < duration_s or machine.host_name not in list_faulted_hosts(
                machine.plan, round(time.time() / slot_s)):
            continue
        episode = runner.run_single_fault(factory.choose_own_fault())
        machine.write_episode(replace(episode, partition=factory.partition,
                                      reversed_partitions=factory.list_reversed_partitions()))
    machine.report_exits(factory.unexpected_exits)


def run_machine(host_name: str, binary_directory: Path, directory: Path, fault_duration_s: float) -> None:
    """Runs the processes of host_name, or the feeders for "feed", until SIGTERM."""
    machine = Machine(Plan.load(directory), binary_directory, directory, host_name)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    machine.start_clock_thread()
    if host_name == "feed":
        end_ns = get_time_ns() + START_DURATION_S // 2 * SECOND_NS
        machine.write_episode(replace(FaultFactory.describe_outage("start"), start_ns=get_time_ns(), end_ns=end_ns))
    for name in machine.plan.list_process_names():
        if name.startswith(f"{host_name}."):
            machine.start_process(name)
    run_schedule(machine, fault_duration_s, stop_event)
    reader_names = [name for name in machine.processes if ".reader" in name or ".resumer" in name]
    machine.report_exits(machine.end_processes(reader_names, signal.SIGTERM))
    time.sleep(STOP_DURATION_S)
    machine.report_exits(machine.end_processes(list(machine.processes), signal.SIGTERM))
