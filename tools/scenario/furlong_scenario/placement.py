"""Which cores each process uses, and with what priority."""

import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .scenario import ReaderGroup
from .topology import Topology

SHARED_CORES_PER_HOST = 3
READER_NICE_INCREMENT, FILTERED_READER_NICE_INCREMENT = 7, 13


@dataclass(frozen=True)
class Placement:
    own_cpus: tuple[int, ...] = ()  # One for each spinning thread. The program pins those itself.
    shared_cpus: tuple[int, ...] = ()  # For its other threads. Empty: any.
    nice_increment: int = 0

    @property
    def has_own_session(self) -> bool:
        """Autogroup scheduling divides a session's weight among all its threads, so a pinned one would get little."""
        return bool(self.own_cpus)

    def apply_to_process(self, process_id: int) -> None:
        nice_value = os.getpriority(os.PRIO_PROCESS, 0)
        if self.shared_cpus:
            os.sched_setaffinity(process_id, self.shared_cpus)
        if self.nice_increment:
            os.setpriority(os.PRIO_PROCESS, process_id, nice_value + self.nice_increment)
        if self.has_own_session and nice_value < 0:  # It keeps the precedence that `nice` gave this run.
            with suppress(OSError):  # The kernel has no autogroups.
                Path(f"/proc/{process_id}/autogroup").write_text(str(nice_value))


def choose_nice_increment(reader: ReaderGroup | None) -> int:
    """On shared cores the daemons go first, as under their systemd units, and then the busiest readers."""
    if reader is None:
        return 0
    return FILTERED_READER_NICE_INCREMENT if reader.is_filtered else READER_NICE_INCREMENT


def place_processes(topology: Topology) -> dict[str, Placement]:
    """Give each spinning thread a core, and confine this process and its other children to the remaining ones.

    When the hosts outnumber those, each host's sleeping processes stay on a few, where they share cached ring lines.
    """
    free_cpus = sorted(os.sched_getaffinity(0))
    own_cpus = {
        name: tuple(free_cpus.pop() for _ in range(plan.spinning_thread_count))
        for name, plan in topology.processes.items()
    }
    os.sched_setaffinity(0, free_cpus)
    shared_cpus = {}
    for index, name in enumerate(topology.hosts) if len(topology.hosts) > len(free_cpus) else ():
        first_index = index * len(free_cpus) // len(topology.hosts)
        shared_cpus[name] = tuple(
            free_cpus[(first_index + offset) % len(free_cpus)] for offset in range(SHARED_CORES_PER_HOST)
        )
    return {
        name: Placement(
            own_cpus[name],
            () if own_cpus[name] or plan.role == "recovery" else shared_cpus.get(plan.host_name, ()),
            0 if plan.spinning_thread_count else choose_nice_increment(plan.reader),
        )
        for name, plan in topology.processes.items()
    }
