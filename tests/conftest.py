"""Shared fixtures. The build under test is $FURLONG_BUILD_DIRECTORY, or else build/release."""

import inspect
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.bridged_cluster import run_bridged_test
from support.loopback_cluster import LoopbackCluster
from support.namespaces import require_sandbox_command

WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % WORKER_COUNT
SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = Path(os.environ.get("FURLONG_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build" / "release")).resolve()

# The furlong package with its compiled module takes precedence over python/furlong, which lacks it.
sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

# A sanitizer build has no Python module.
collect_ignore = ["python"] if BUILD_DIRECTORY.name in ("sanitize", "thread") else []

# A shell's background job ignores SIGINT, and so would the programs that the tests stop with it.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_configure():
    """Many tests have deadlines, so parallel workers share no core."""
    cpus = sorted(os.sched_getaffinity(0))
    cpu_count = len(cpus) // WORKER_COUNT
    os.sched_setaffinity(0, cpus[WORKER_INDEX * cpu_count : (WORKER_INDEX + 1) * cpu_count] or cpus)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests that share a module's fixture, such as a recorded run, go to one worker.

    Those groups take longest, so they start first.
    """
    if WORKER_COUNT == 1:
        return
    for item in items:
        if any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values()):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: item.get_closest_marker("xdist_group") is None)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if pyfuncitem.get_closest_marker("bridged") is None:
        return None
    require_sandbox_command()
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.function).parameters}
    run_bridged_test(pyfuncitem.function, arguments)
    return True


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Adds the counters to the report of a failed test, before its fixtures stop the daemons."""
    report = (yield).get_result()
    if call.when == "call" and report.failed and hasattr(report.longrepr, "addsection"):
        for name, value in item.funcargs.items():
            if isinstance(value, LoopbackCluster):
                report.longrepr.addsection(f"State of {name}", value.describe_state())


@pytest.fixture(scope="session")
def source_directory():
    return SOURCE_DIRECTORY


@pytest.fixture(scope="session")
def build_directory():
    return BUILD_DIRECTORY


@pytest.fixture(scope="session")
def furlong_binary():
    return BUILD_DIRECTORY / "bin" / "furlong"


@pytest.fixture(scope="session")
def prefix(build_directory, tmp_path_factory):
    """An installation that was moved afterwards, so that it can hold no absolute path."""
    directory = tmp_path_factory.mktemp("install")
    subprocess.run(["cmake", "--install", build_directory, "--prefix", directory / "original"], check=True)
    return (directory / "original").rename(directory / "prefix")


@pytest.fixture
def cluster(furlong_binary, source_directory):
    with LoopbackCluster.open_temporary(furlong_binary, source_directory / "examples" / "cluster.toml") as cluster:
        yield cluster


@pytest.fixture
def declared_feed_clock(cluster):
    """A linked feed handler needs it. The tests' sources and publishers share one wall clock."""
    cluster.edit_config("\n[feed]\n", '\n[feed]\nmax_clock_error = "0s"\n')
