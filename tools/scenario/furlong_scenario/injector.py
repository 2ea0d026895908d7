"""Carries out the faults of processes and hosts, and logs every fault with the hosts and readers that it affects."""

import asyncio
import random
from collections.abc import Sequence
from dataclasses import dataclass, field

from .cluster import Cluster
from .link_faults import get_direction
from .processes import Process, Word
from .schedule import ACTIVE_HOST, STANDBY_HOST, Fault
from .system import MILLISECOND_NS, SECOND_NS, get_time_ns, get_wall_clock_offset_ns
from .threads import choose_busy_thread, pause_thread

RESOLVE_LEAD_NS = 100 * MILLISECOND_NS  # Time to ask the publishers which one is active, on a busy machine.
SLOW_PERIOD_NS = 20 * MILLISECOND_NS
FAILOVER_LIMIT_NS = 500 * MILLISECOND_NS


@dataclass
class FaultEvent:
    """A fault as it happened, on the oracle's clock."""

    kind: str
    targets: Sequence[str]
    start_ns: int
    end_ns: int | None = None  # None: it lasts until the run ends.
    readers: set[str] | None = None  # Who may be stale because of it. None: everyone.
    targeted_readers: set[str] = field(default_factory=set)  # It singles out them or their host.
    disturbs_publisher: bool = False  # So a new epoch is no false failover.
    stops_active_publisher: bool = False  # While a standby is running.
    failed_host: str | None = None  # Of the active publisher that it stops.
    frozen_readers: set[str] = field(default_factory=set)  # Their own host has no running writer for a while.

    @property
    def name(self) -> str:
        shown_targets = ", ".join(self.targets[:3]) + (f" and {len(self.targets) - 3} more" * (len(self.targets) > 3))
        return f"{self.kind} {shown_targets}".strip()


async def sleep_until(time_ns: int) -> None:
    await asyncio.sleep(max(time_ns - get_time_ns(), 0) / SECOND_NS)


class Injector:
    def __init__(self, cluster: Cluster, wall_clock_offset_ns: int) -> None:
        self.cluster = cluster
        self.topology = cluster.topology
        self.wall_clock_offset_ns = wall_clock_offset_ns  # When the link faults were scheduled.
        self.events: list[FaultEvent] = []

    async def inject_faults(self, faults: Sequence[Fault]) -> None:
        tasks = []
        for fault in faults:
            await sleep_until(self.cluster.start_time_ns + fault.start_ns - RESOLVE_LEAD_NS)
            inject = self.log_link_fault if fault.series.is_link_fault else self.inject_process_fault
            tasks.append(asyncio.create_task(inject(fault)))
        await asyncio.gather(*tasks)

    def log_event(self, event: FaultEvent) -> None:
        self.events.append(event)
        if self.cluster.options.is_verbose:
            print(
                f"  {max(event.start_ns - self.cluster.start_time_ns, 0) / SECOND_NS:7.3f} s  {event.name}", flush=True
            )

    def list_readers(self, host_names: Sequence[str]) -> set[str]:
        return {plan.name for plan in self.topology.list_processes("reader") if plan.host_name in host_names}

    async def log_link_fault(self, fault: Fault) -> None:
        """The kernel applies it by the wall clock, which may have drifted from the oracle's clock."""
        start_ns = self.cluster.start_time_ns + fault.start_ns + self.wall_clock_offset_ns - get_wall_clock_offset_ns()
        series = fault.series
        event = FaultEvent(series.kind, fault.targets, start_ns, start_ns + series.duration_ns)
        roles = {role for name in (*fault.targets, *fault.peers) for role in self.topology.hosts[name].roles}
        target_roles = {role for name in fault.targets for role in self.topology.hosts[name].roles}
        event.disturbs_publisher = "publisher" in target_roles or (
            "publisher" in roles and get_direction(series) != "in"
        )
        destinations = fault.targets if get_direction(series) == "in" else (*fault.targets, *fault.peers)
        event.readers = None if event.disturbs_publisher else self.list_readers(destinations)
        if event.readers is not None and "link" in series.traffic:
            event.readers |= self.list_readers(self.topology.list_remote_hosts())
        if len(fault.targets) < len(self.topology.hosts):
            event.targeted_readers = self.list_readers(fault.targets)
        await sleep_until(start_ns)
        self.log_event(event)

    async def resolve_processes(self, fault: Fault) -> tuple[list[Process], str | None]:
        """Return the fault's processes, and the active publisher's host if the fault can concern it."""
        names = list(fault.targets)
        publisher_hosts = self.topology.list_hosts("publisher")
        active_host = publisher_hosts[0]
        if len(publisher_hosts) > 1 and any(
            name.split("/")[0] in (ACTIVE_HOST, STANDBY_HOST, *publisher_hosts) for name in names
        ):
            found_host = await asyncio.to_thread(self.cluster.find_active_host)
            active_host = found_host or ""
        standby_host = next((name for name in publisher_hosts if name != active_host), "")
        names = [name.replace(ACTIVE_HOST, active_host).replace(STANDBY_HOST, standby_host) for name in names]
        if fault.series.kind == "wipe":
            names = [name for name, plan in self.topology.processes.items() if plan.host_name in names]
        elif fault.series.kind == "feed_gap":
            names = [feeder.name for feeder in self.cluster.feeders]
        return [self.cluster.processes[name] for name in names if name in self.cluster.processes], active_host or None

    def describe_fault(self, fault: Fault, processes: Sequence[Process], active_host: str | None) -> FaultEvent:
        series = fault.series
        plans = [self.topology.processes[process.name] for process in processes]
        targets = sorted({plan.host_name for plan in plans}) if series.kind == "wipe" else [plan.name for plan in plans]
        event = FaultEvent(series.kind, targets, get_time_ns())
        if series.kind == "pause_thread":
            event.readers = set()  # It excuses nothing.
            return event
        writer_hosts = [plan.host_name for plan in plans if plan.role in ("publisher", "receiver")]
        event.targeted_readers = {plan.name for plan in plans if plan.reader} | self.list_readers(writer_hosts)
        event.disturbs_publisher = any(plan.role in ("publisher", "feeder") for plan in plans)
        has_server, has_standby = (
            any(self.cluster.processes[plan.name].is_running and plan not in plans for plan in candidates)
            for candidates in (self.topology.list_processes("recovery"), self.topology.list_processes("publisher"))
        )
        is_source_affected = any(plan.role == "feeder" for plan in plans) or (
            event.disturbs_publisher and (active_host is None or active_host in writer_hosts)
        )
        event.readers = None if is_source_affected or not has_server else event.targeted_readers
        if event.readers is not None and {plan.host_name for plan in plans} & {*self.topology.list_hosts("gateway")}:
            event.readers = event.readers | self.list_readers(self.topology.list_remote_hosts())
        is_stopped = series.kind in ("kill", "restart", "upgrade", "wipe") or (
            series.kind == "pause" and series.duration_ns >= FAILOVER_LIMIT_NS
        )
        event.stops_active_publisher = active_host in writer_hosts and has_standby and has_server and is_stopped
        event.failed_host = active_host if event.stops_active_publisher else None
        if series.duration_ns > 0 or not series.restart or series.kind == "wipe":
            event.frozen_readers = self.list_readers(writer_hosts)
        return event

    async def inject_process_fault(self, fault: Fault) -> None:
        if fault.series.kind == "overload":
            start_ns, end_ns = (self.cluster.start_time_ns + time_ns for time_ns in (fault.start_ns, fault.end_ns))
            self.log_event(FaultEvent("overload", (), start_ns, end_ns))
            return
        epoch_counter = self.cluster.read_epoch_counter()
        processes, active_host = await self.resolve_processes(fault)
        await sleep_until(self.cluster.start_time_ns + fault.start_ns)
        if self.cluster.read_epoch_counter() > epoch_counter:  # A takeover has exchanged the publishers' roles.
            processes, active_host = await self.resolve_processes(fault)
        if not processes:
            return  # It names the active publisher, and there is none.
        event = self.describe_fault(fault, processes, active_host)
        self.log_event(event)
        series = fault.series
        end_ns = event.start_ns + series.duration_ns
        if series.kind == "pause":
            event.end_ns = await pause_processes(processes, end_ns)
        elif series.kind == "pause_thread":
            generator = random.Random(f"{self.cluster.scenario.seed} threads {fault.start_ns}")
            event.end_ns = await pause_threads(processes, series.duration_ns, generator)
        elif series.kind == "feed_gap":
            event.end_ns = await hold_word(processes, Word.IS_DISCARDING, 1, end_ns)
        elif series.kind == "slow" and series.update_delay_ns:
            event.end_ns = await hold_word(processes, Word.UPDATE_DELAY_NS, series.update_delay_ns, end_ns)
        elif series.kind == "slow":
            event.end_ns = await throttle_processes(processes, series.run_fraction, end_ns)
        elif series.kind == "start_late":
            event.start_ns = self.cluster.start_time_ns - 60 * SECOND_NS  # It includes the set-up.
            event.end_ns = release_processes(processes)
        else:
            await self.stop_processes(fault, processes)
            if series.restart:
                if series.duration_ns:
                    await sleep_until(end_ns)
                event.end_ns = release_processes(processes)

    async def stop_processes(self, fault: Fault, processes: Sequence[Process]) -> None:
        for process in processes:
            process.hold_count += 1
            if fault.series.kind == "upgrade":
                self.cluster.upgraded_processes ^= {process.name}
            # After SIGTERM a reader or a UDP feeder would write the record of a finished run.
            is_daemon = self.topology.processes[process.name].role not in ("reader", "feeder")
            if fault.series.kind in ("restart", "upgrade") and is_daemon:
                process.terminate()
            else:
                process.kill()
        for process in processes:
            await process.wait_for_exit()
        if fault.series.kind == "wipe":
            for host_name in {self.topology.processes[process.name].host_name for process in processes}:
                self.cluster.hosts[host_name].wipe_directory()


def release_processes(processes: Sequence[Process]) -> int:
    """Start the processes and return the time just before."""
    time_ns = get_time_ns()
    for process in processes:
        process.hold_count -= 1
        process.start(time_ns)
    return time_ns


async def pause_processes(processes: Sequence[Process], end_ns: int) -> int:
    """Return the time just before they resume."""
    for process in processes:
        process.pause()
    await sleep_until(end_ns)
    time_ns = get_time_ns()
    for process in processes:
        process.resume()
    return time_ns


async def pause_threads(processes: Sequence[Process], duration_ns: int, generator: random.Random) -> int:
    """Pause one thread of each process, and return the time just after they have resumed."""
    process_ids = [process.process_id for process in processes if process.process_id and process.is_running]
    threads = {process_id: choose_busy_thread(process_id, generator) for process_id in process_ids}
    await asyncio.gather(*(asyncio.to_thread(pause_thread, *thread, duration_ns) for thread in threads.items()))
    return get_time_ns()


async def throttle_processes(processes: Sequence[Process], run_fraction: float, end_ns: int) -> int:
    while True:
        time_ns = await pause_processes(
            processes, min(get_time_ns() + int(SLOW_PERIOD_NS * (1 - run_fraction)), end_ns)
        )
        if time_ns + SLOW_PERIOD_NS * run_fraction >= end_ns:
            return time_ns
        await asyncio.sleep(SLOW_PERIOD_NS * run_fraction / SECOND_NS)


async def hold_word(processes: Sequence[Process], word: Word, value: int, end_ns: int) -> int:
    for process in processes:
        process.write_word(word, value)
    await sleep_until(end_ns)
    time_ns = get_time_ns()
    for process in processes:
        process.write_word(word, 0)
    return time_ns
