"""Where a machine's time goes, by the kernel's accounting."""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from ..system import SECOND_NS, get_time_ns
from ..traffic import read_interface_bytes

Usage = dict[str, float]
# The first columns of /proc/stat.
CPU_STATES = ("user", "user", "system", "idle", "disk", "system", "system", "stolen")


def read_usage(role_by_process_id: Mapping[int, str]) -> Usage:
    """Return running totals. A key that ends in _seconds is CPU time, and ROLE_queued_seconds the wait for a CPU."""
    usage: Usage = {"elapsed": get_time_ns() / SECOND_NS}

    def add_value(key: str, value: float) -> None:
        usage[key] = usage.get(key, 0) + value

    ticks_per_second = os.sysconf("SC_CLK_TCK")
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        add_value(f"{state}_seconds", int(ticks) / ticks_per_second)
    for process_id, role in role_by_process_id.items():
        with suppress(OSError):  # It has just ended, or the kernel has no schedstat.
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            add_value(f"{role}_user_seconds", int(fields[11]) / ticks_per_second)
            add_value(f"{role}_system_seconds", int(fields[12]) / ticks_per_second)
            for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
                add_value(f"{role}_queued_seconds", int(path.read_text().split()[1]) / SECOND_NS)
    return usage


def read_traffic(interface_name: str) -> Usage:
    totals = read_interface_bytes()[interface_name]
    return {"sent_bytes": totals.sent, "received_bytes": totals.received}


def get_rates(first: Usage, last: Usage) -> Usage:
    """Return each increase per second, so that CPU times become cores."""
    elapsed = last["elapsed"] - first["elapsed"]
    return {
        key.replace("_seconds", "_cores"): max(value - first.get(key, 0), 0) / elapsed
        for key, value in last.items()
        if key != "elapsed"
    }
