"""One machine's part of a scenario: every machine derives the same feed and configuration, and finds its own role."""

import argparse
import asyncio
import shutil
import socket
import tempfile
from pathlib import Path

import tomli_w

from ..configuration import get_base_port, make_cluster_config, make_host_config
from ..keys import add_key_file
from ..link_faults import FEED_PORT_OFFSETS
from ..scenario import Scenario, find_scenario_path, load_scenario
from ..system import ScenarioError
from ..topology import get_max_age_ns, plan_topology
from ..trace import prepare_trace
from .gather import receive_records, send_records
from .roles import FeedPlan, HostPlan, MachineOptions, find_interface_name, run_feeder, run_host


def resolve_machines(names: list[str], host_count: int) -> list[str]:
    if len(names) != 1 + host_count:
        raise ScenarioError(
            f"--machines: expected the feeder's machine and {host_count} hosts, found {len(names)} names"
        )
    addresses = []
    for name in names:
        try:
            addresses.append(socket.gethostbyname(name))
        except OSError as error:
            raise ScenarioError(f"--machines: name={name}: {error.strerror}") from None
    if len(set(addresses)) != len(addresses):
        raise ScenarioError("--machines: two names have the same address")
    return addresses


def read_scenario(arguments: argparse.Namespace) -> Scenario:
    scenario = load_scenario(find_scenario_path(arguments.scenario), arguments.set)
    if scenario.workload.input != "udp" or scenario.faults or scenario.rate_search:
        raise ScenarioError('a run on separate machines needs workload.input = "udp", no faults and no rate_search')
    return scenario


def run_machine(arguments: argparse.Namespace, scenario: Scenario, work_directory: Path) -> None:
    topology = plan_topology(scenario)
    feed_address, *host_addresses = addresses = resolve_machines(arguments.machines, len(topology.hosts))
    own_addresses = [address for address in addresses if find_interface_name(address)]
    if len(own_addresses) != 1:
        raise ScenarioError(f"--machines: expected one address of this machine, found {own_addresses}")
    is_feeder = own_addresses == [feed_address]
    output: Path = arguments.output.resolve()
    output.mkdir(parents=True, exist_ok=True)
    if is_feeder and any(output.iterdir()):
        raise ScenarioError(f"output={output} is not empty")

    trace = prepare_trace(scenario, arguments.binary_directory, work_directory)
    hosts = [
        make_host_config(name, group, address, work_directory / name)
        for (name, group), address in zip(topology.hosts.items(), host_addresses)
    ]
    line = f"0.0.0.0:{get_base_port(scenario.cluster) + FEED_PORT_OFFSETS[0]}"
    config_path = work_directory / "cluster.toml"
    config = make_cluster_config(scenario, trace, hosts, [line], feed_address)
    config_path.write_text(tomli_w.dumps(add_key_file(config, work_directory)))
    options = MachineOptions(
        arguments.binary_directory, config_path, output, trace.feeder_options, arguments.clock_port
    )
    gather_address = (feed_address, arguments.clock_port)
    if is_feeder:
        max_age_ns = get_max_age_ns(scenario)
        plan = FeedPlan(trace.duration_ns, arguments.start_delay, max_age_ns, arguments.min_send_interval_ns)
        with socket.create_server(gather_address, backlog=len(hosts)) as server:
            asyncio.run(run_feeder(options, plan))
            shutil.copy(trace.path, output)
            if missing_addresses := receive_records(server, host_addresses, output):
                raise ScenarioError(f"no records arrived from {', '.join(missing_addresses)}; copy them under {output}")
    else:
        name = list(topology.hosts)[host_addresses.index(own_addresses[0])]
        asyncio.run(run_host(options, HostPlan(name, topology.hosts[name].readers, scenario.seed)))
        send_records(output, own_addresses[0], gather_address)


def run_scenario_part(arguments: argparse.Namespace) -> None:
    scenario = read_scenario(arguments)
    with tempfile.TemporaryDirectory(prefix="furlong-run-", dir="/dev/shm") as work_directory:
        run_machine(arguments, scenario, Path(work_directory))
