"""Runs a test's shell script in the namespaces of the scenario tool's sandbox."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

import pytest

from furlong_scenario.sandbox import SandboxUnavailableError, find_sandbox_command, get_search_path
from support.loopback_cluster import TIMEOUT_SECONDS

SKIPPED_STATUS = 77


def require_sandbox_command() -> list[str]:
    """The command prefix, after which a program is root. Skips the test if this machine permits none."""
    try:
        return find_sandbox_command()
    except SandboxUnavailableError as error:
        pytest.skip(str(error))


def run_in_namespaces(
    script: str, arguments: Sequence[str | Path], directory: Path
) -> subprocess.CompletedProcess[str]:
    """Every process of the script ends with it. Skips the test if the script exits with SKIPPED_STATUS."""
    result = subprocess.run(
        [*require_sandbox_command(), "sh", "-c", script, "sh", *arguments],
        cwd=directory,
        env=os.environ | {"PATH": get_search_path()},
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_SECONDS,
    )
    if result.returncode == SKIPPED_STATUS:
        pytest.skip(f"cannot set up the namespaces: {result.stderr}")
    return result
