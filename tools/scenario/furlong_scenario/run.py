"""One run of a scenario, from set-up to report. It executes inside the sandbox."""

import asyncio
import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from .checker import run_checker
from .report import Report
from .cluster import Cluster, RunOptions
from .hosts import raise_descriptor_limit
from .injector import FaultEvent, Injector, sleep_until
from .link_faults import LinkFaults
from .measurements import measure_network, measure_processes, record_feed_overflows, sample_resource_usage
from .processes import FEEDER_FINISHED, FEEDER_READY, READER_LIVE, Process, Word
from .scenario import Scenario
from .schedule import Fault, schedule_faults
from .site_link import SiteNetwork, summarize_sites
from .system import MILLISECOND_NS, SECOND_NS, ScenarioError, get_time_ns, get_wall_clock_offset_ns, mount_tmpfs
from .topology import plan_topology
from .trace import prepare_trace
from .traffic import measure_publisher_traffic, measure_received_fraction, sample_publishers

START_TIMEOUT_NS = 60 * SECOND_NS
SETTLE_TIMEOUT_NS = 10 * SECOND_NS
STOP_TIMEOUT_SECONDS = 60
START_LEAD_NS = 100 * MILLISECOND_NS
POLL_INTERVAL_SECONDS = 0.01


async def wait_until_each(
    cluster: Cluster, processes: Sequence[Process], condition: Callable[[Process], bool], timeout_ns: int
) -> list[Process]:
    """Return the processes that never met the condition before the timeout, or before a crash during set-up."""
    deadline_ns = get_time_ns() + timeout_ns
    while True:
        processes = [process for process in processes if process.process_id and not condition(process)]
        if not processes or get_time_ns() > deadline_ns or (cluster.crashes and not cluster.start_time_ns):
            return list(processes)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def start_forwarders(cluster: Cluster, network: LinkFaults | SiteNetwork, name: str = "forwarder") -> None:
    for index, arguments in enumerate(network.create_diversions()):
        command = [cluster.get_program("furlong_impairment"), *arguments]
        Process(f"{name}{index}", cluster.directory, lambda _: command, cluster.record_crash).start()


async def start_processes(cluster: Cluster, faults: Sequence[Fault]) -> None:
    """Start everything but what starts late, and wait until each reader that has a running writer is live."""
    for fault in faults:
        for name in fault.targets if fault.series.kind == "start_late" else ():
            cluster.processes[name].hold_count += 1
    for process in sorted([*cluster.taps, *cluster.processes.values()], key=lambda process: "/reader" in process.name):
        process.start()
    pending = await wait_until_each(
        cluster, cluster.feeders, lambda feeder: feeder.read_word(Word.STATE) == FEEDER_READY, START_TIMEOUT_NS
    )
    plans = [plan for name, plan in cluster.topology.processes.items() if cluster.processes[name].is_running]
    writer_hosts = {plan.host_name for plan in plans if plan.role in ("publisher", "receiver")}
    has_source = {"publisher", "recovery"} <= {plan.role for plan in plans} and any(
        feeder.is_running for feeder in cluster.feeders
    )
    readers = [cluster.processes[plan.name] for plan in plans if plan.reader and plan.host_name in writer_hosts]
    if has_source and not pending:
        pending = await wait_until_each(
            cluster, readers, lambda reader: reader.read_word(Word.STATE) == READER_LIVE, START_TIMEOUT_NS
        )
    if cluster.crashes:
        raise ScenarioError(f"during set-up, {cluster.crashes[0]}")
    if pending:
        raise ScenarioError(
            f"{len(pending)} processes were not ready after {START_TIMEOUT_NS // SECOND_NS} s, the first being "
            f"{pending[0].name}; --artifacts keeps the logs"
        )


async def wait_for_feed_end(cluster: Cluster) -> None:
    await sleep_until(cluster.start_time_ns + cluster.trace.duration_ns)
    await wait_until_each(
        cluster, cluster.feeders, lambda feeder: feeder.read_word(Word.STATE) == FEEDER_FINISHED, START_TIMEOUT_NS
    )


def read_update_count(cluster: Cluster) -> int:
    return max(feeder.read_word(Word.UPDATE_COUNT) or 0 for feeder in cluster.feeders)


async def wait_for_readers(cluster: Cluster) -> None:
    """Wait until the readers have caught up with a feed that has ended. The checker reports those that have not."""
    update_count = read_update_count(cluster)
    await wait_until_each(
        cluster,
        cluster.readers,
        lambda reader: reader.read_word(Word.UPDATE_COUNT) == update_count
        and reader.read_word(Word.STATE) == READER_LIVE,
        SETTLE_TIMEOUT_NS,
    )


async def stop_processes(cluster: Cluster, processes: Sequence[Process]) -> None:
    for process in processes:
        process.terminate()
    waits = {asyncio.create_task(process.wait_for_exit()): process for process in processes}
    _, pending = await asyncio.wait(waits, timeout=STOP_TIMEOUT_SECONDS)
    for task in pending:
        cluster.crashes.append(f"{waits[task].name} did not end within {STOP_TIMEOUT_SECONDS} s of SIGTERM")
        waits[task].kill()


async def run_workload(cluster: Cluster, faults: Sequence[Fault]) -> tuple[Injector, Report]:
    link_faults = LinkFaults(
        [fault for fault in faults if fault.series.is_link_fault],
        cluster.hosts,
        cluster.base_port,
        cluster.scenario.seed,
    )
    start_forwarders(cluster, link_faults)
    sites = SiteNetwork(cluster.topology, cluster.hosts, cluster.scenario.link)
    start_forwarders(cluster, sites, "link")
    sites.load_ruleset()
    await start_processes(cluster, faults)
    cluster.update_local_host()
    first_usage = sample_resource_usage(cluster)
    feed_end = asyncio.Event()
    overflow_task = asyncio.create_task(record_feed_overflows(cluster, feed_end))
    link_faults.load_ruleset()

    first_publishers = sample_publishers(cluster)
    sites.start_measurement()
    injector = Injector(cluster, get_wall_clock_offset_ns())
    cluster.start_time_ns = get_time_ns() + START_LEAD_NS
    for feeder in cluster.feeders:
        feeder.write_word(Word.START_TIME_NS, cluster.start_time_ns)
    link_faults.start_schedule(cluster.start_time_ns + injector.wall_clock_offset_ns)
    await injector.inject_faults(faults)
    await sleep_until(cluster.start_time_ns + max((fault.end_ns for fault in faults), default=0))
    await wait_for_feed_end(cluster)
    if cluster.options.may_overload:
        injector.log_event(FaultEvent("overload", (), cluster.start_time_ns, get_time_ns()))
    await wait_for_readers(cluster)

    last_usage = sample_resource_usage(cluster)
    update_count = read_update_count(cluster)
    traffic = measure_publisher_traffic(cluster, first_publishers, update_count)
    traffic |= measure_received_fraction(cluster, update_count)
    traffic |= sites.measure_traffic(traffic.get("live_bytes_per_update", 0) * update_count)
    feed_end.set()
    await overflow_task
    byte_counts = link_faults.read_byte_counts()
    await stop_processes(cluster, cluster.readers)
    measurements = measure_processes(cluster, first_usage, last_usage) | measure_network(cluster, byte_counts)
    await stop_processes(cluster, [*cluster.taps, *cluster.processes.values()])
    return injector, measurements | traffic


def copy_artifacts(directory: Path, artifact_directory: Path) -> None:
    shutil.copytree(
        directory, artifact_directory, symlinks=True, ignore=shutil.ignore_patterns("hosts"), dirs_exist_ok=True
    )


@contextmanager
def open_run_directory(options: RunOptions) -> Iterator[Path]:
    # Each run mounts its own tmpfs here, in its own mount namespace.
    directory = options.binary_directory.parent / "scenario-mount"
    mount_tmpfs(directory)
    raise_descriptor_limit()
    try:
        yield directory
    finally:
        if options.artifact_directory is not None:
            copy_artifacts(directory, options.artifact_directory)


def run_scenario(scenario: Scenario, options: RunOptions) -> Report:
    cpus = os.sched_getaffinity(0)
    with open_run_directory(options) as directory:
        topology = plan_topology(scenario)
        trace = prepare_trace(scenario, options.binary_directory, directory)
        duration_ns = scenario.workload.duration_ns if scenario.workload.fit_feed else trace.duration_ns
        faults = schedule_faults(scenario, topology, duration_ns, trace.update_times_ns)
        set_up_start_ns = get_time_ns()
        cluster = Cluster(scenario, topology, trace, options, directory)
        network_set_up_ns = get_time_ns() - set_up_start_ns
        injector, measurements = asyncio.run(run_workload(cluster, faults))
        os.sched_setaffinity(0, cpus)
        report = run_checker(cluster, injector.events)
        report |= summarize_sites(report["readers"], topology.list_remote_hosts())
        return report | measurements | {"network_set_up_ns": network_set_up_ns}
