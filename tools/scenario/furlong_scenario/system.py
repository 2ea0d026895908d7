"""Clocks, commands and system calls."""

import ctypes
import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

MILLISECOND_NS = 10**6
SECOND_NS = 10**9

CLONE_NEWTIME = 0x80
CLONE_NEWNET = 0x4000_0000

libc = ctypes.CDLL(None, use_errno=True)


class ScenarioError(Exception):
    """A run could not be set up or completed. It is not a violation of a promise."""


def get_time_ns() -> int:
    """Return the oracle's clock: CLOCK_MONOTONIC_RAW outside any host's time namespace."""
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def get_wall_clock_offset_ns() -> int:
    """Return CLOCK_REALTIME minus the oracle's clock, from the narrowest of a few samples."""
    samples = [(get_time_ns(), time.time_ns(), get_time_ns()) for _ in range(5)]
    before_ns, wall_ns, after_ns = min(samples, key=lambda sample: sample[2] - sample[0])
    return wall_ns - (before_ns + after_ns) // 2


def call_libc(function_name: str, *arguments: int | bytes) -> None:
    if getattr(libc, function_name)(*arguments) != 0:
        raise ScenarioError(f"{function_name}{arguments} failed: {os.strerror(ctypes.get_errno())}")


def run_command(command: Sequence[str], input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise ScenarioError(f"command={' '.join(command)!r} exit_status={result.returncode}: {result.stderr.strip()}")
    return result.stdout


def mount_tmpfs(directory: Path, uses_huge_pages: bool = False) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    options = b"size=90%,mode=0755"
    if uses_huge_pages and Path("/sys/kernel/mm/transparent_hugepage").exists():
        options += b",huge=within_size"
    call_libc("mount", b"tmpfs", bytes(directory), b"tmpfs", 0, options)
