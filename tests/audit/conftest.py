import os
import subprocess

import pytest
from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.system import ScenarioError, run_command


@pytest.fixture(scope="session")
def record_audit(tmp_path_factory, source_directory, build_directory):
    """A function that records an audit with the given options, and returns its output directory."""
    try:
        call_in_sandbox(run_command, ["nft", "add table bridge test"])
    except ScenarioError as error:
        pytest.skip(f"the audit needs namespaces and nftables: {error}")

    def run_audit(*options):
        directory = tmp_path_factory.mktemp("audit")
        subprocess.run([source_directory / "scripts/run-audit", "--step=record", f"--output={directory}", *options],
                       env={**os.environ, "FURLONG_BUILD_DIRECTORY": str(build_directory)}, check=True, timeout=300)
        return directory
    return run_audit
