"""One machine's part of an audit on separate machines, whose faults and episodes.jsonl come from outside."""

import asyncio
import signal
import threading
import time
from functools import partial
from pathlib import Path

from furlong_scenario.machines.roles import stop_processes
from furlong_scenario.machines.shared_clock import sample_clock, select_best, serve_clock
from furlong_scenario.processes import Incarnation, Process
from furlong_scenario.system import MILLISECOND_NS, get_time_ns, get_wall_clock_offset_ns

from .plan import BOOT_ID_PATH, FEED_PORTS, FEEDER_NAME, Plan

CLOCK_PORT = FEED_PORTS[1] + 1
MAX_CLOCK_ERROR_NS = 4 * MILLISECOND_NS


def record_clock_offsets(clock_address: tuple[str, int], clock_path: Path) -> None:
    with clock_path.open("a", buffering=1) as file:
        while True:
            readings = list(sample_clock(clock_address, 8, 0))
            if readings and (reading := select_best(readings)).error_ns <= MAX_CLOCK_ERROR_NS:
                print(get_time_ns(), reading.offset_ns, file=file)
                time.sleep(5)


def start_clock_threads(plan: Plan, host_name: str, directory: Path, boot_id: str) -> None:
    clock_address = plan.feed_address, CLOCK_PORT
    if host_name == "feed":
        targets = [partial(serve_clock, clock_address, 0)]
        (directory / "feed.wall_clock_offset").write_text(f"{get_wall_clock_offset_ns()}\n")  # For episodes.jsonl.
    else:
        targets = [partial(record_clock_offsets, clock_address, directory / f"{host_name}.{boot_id}.clock")]
    for target in targets:
        threading.Thread(target=target, daemon=True).start()


async def run_machine(host_name: str, binary_directory: Path, directory: Path) -> None:
    """Runs the processes of host_name, or the feeder for "feed", until SIGTERM."""
    def make_command(incarnation: Incarnation) -> list[str]:
        return plan.make_command(incarnation.name, binary_directory, directory, boot_id)

    def report_crash(process: Process, exit_status: int) -> None:
        if exit_status != 0:
            (directory / f"{process.name}.crash").write_text(f"{exit_status=}")

    plan = Plan.load(directory)
    boot_id = Path(BOOT_ID_PATH).read_text()[:8]
    start_clock_threads(plan, host_name, directory, boot_id)
    names = [FEEDER_NAME] if host_name == "feed" else plan.find_host(host_name).list_process_names()
    processes = [Process(name, directory, make_command, report_crash) for name in names]
    stop_event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
    for process in processes:
        process.start()
    await stop_event.wait()
    await stop_processes(processes)
