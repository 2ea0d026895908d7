"""The command line of scripts/run-machine."""

import argparse
import asyncio
import os
import sys
from pathlib import Path

from ..sandbox import get_search_path
from ..scenario import ReaderGroup
from ..system import SECOND_NS, ScenarioError
from .check import check_run
from .roles import FeedPlan, HostPlan, MachineOptions, run_feeder, run_host
from .scenario_run import run_scenario_part


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/run-machine", description="One machine's part of a checked run.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run this machine's part of a scenario; start it on all machines at once")
    run.add_argument("scenario", metavar="NAME_OR_TOML", help="such as scenarios/machines/design-load.toml")
    run.add_argument("--machines", nargs="+", required=True, help="the feeder's machine, then one for each host")
    run.add_argument("--output", type=Path, required=True, help="a new directory; the feeder's gets every record")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="replace a key of the scenario")
    feeder = commands.add_parser("feeder", help="send the feed, on the machine of feed.sender_addresses")
    host = commands.add_parser("host", help="run one host's daemons and readers; run it again after a reboot")
    check = commands.add_parser("check", help="check the gathered records, and print where the time went")
    for command in (feeder, host):
        command.add_argument("config", type=Path, help="the cluster's TOML file, with a UDP feed")
        command.add_argument("--output", type=Path, required=True, help="an existing directory")
        command.add_argument("--feed", type=Path, required=True, help="the same binary feed file everywhere")
    for command in (run, feeder, host):
        command.add_argument("--clock-port", type=int, default=14_599)
    for command, interval_ns in ((run, 200_000), (feeder, 0)):
        command.add_argument("--start-delay", type=int, default=10, help="seconds of heartbeats before the updates")
        command.add_argument("--min-send-interval-ns", type=int, default=interval_ns, help="limits the packet rate")
    check.add_argument("directory", type=Path)
    check.add_argument("--feed", type=Path, help="the binary feed file; default: the one that `run` wrote")
    feeder.add_argument("--duration", type=int, default=30, help="seconds; the file is repeated")
    feeder.add_argument("--max-age-ns", type=int, required=True, help="the configuration's max_age")
    feeder.add_argument("--linked-host", help="be this host's linked, spinning feed handler instead of sending UDP")
    feeder.add_argument("--cpu", type=int, default=-1, help="the CPU of the feeder's thread")
    host.add_argument("--host", required=True)
    host.add_argument("--linked", action="store_true", help="the feeder is this host's publisher")
    host.add_argument("--readers", type=int, default=20)
    check.add_argument("--faults", type=Path, help="JSON; see docs/scenarios.md")
    check.add_argument(
        "--publisher-comparison",
        nargs=4,
        metavar=("BASELINE_AT", "FAULTED_AT", "DURATION", "EVERY"),
        help="the intervals of a linked feeder's ratios, as in a scenario",
    )
    parser.set_defaults(binary_directory=Path(os.environ["FURLONG_BUILD_DIRECTORY"]) / "bin")
    return parser.parse_args()


def run_role(arguments: argparse.Namespace) -> None:
    trace_options = [f"--feed={arguments.feed}"]
    options = MachineOptions(
        arguments.binary_directory, arguments.config, arguments.output, trace_options, arguments.clock_port
    )
    if arguments.command == "feeder":
        duration_ns = arguments.duration * SECOND_NS
        trace_options.append(f"--duration-ns={duration_ns}")
        pacing = (arguments.start_delay, arguments.max_age_ns, arguments.min_send_interval_ns)
        asyncio.run(run_feeder(options, FeedPlan(duration_ns, *pacing, arguments.linked_host, arguments.cpu)))
    else:
        filters = [{"min_symbols": 10, "max_symbols": 4000} if index else {} for index in range(arguments.readers)]
        readers = [ReaderGroup.parse_obj({"wait": "sleep", **keys}) for keys in filters]
        asyncio.run(run_host(options, HostPlan(arguments.host, readers, is_linked=arguments.linked)))


def main() -> int:
    arguments = parse_arguments()
    os.environ["PATH"] = get_search_path()
    try:
        if arguments.command == "check":
            return check_run(arguments)
        if arguments.command == "run":
            run_scenario_part(arguments)
        else:
            run_role(arguments)
    except (ScenarioError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    return 0


sys.exit(main())
