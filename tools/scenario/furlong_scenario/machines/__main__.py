"""The command line of scripts/run-machine."""

import argparse
import asyncio
import os
import sys
from pathlib import Path

from ..system import ScenarioError
from .check import check_run
from .roles import run_feeder, run_host


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/run-machine", description="One machine's part of a checked run.")
    commands = parser.add_subparsers(dest="command", required=True)
    feeder = commands.add_parser("feeder", help="send the feed, on the machine of feed.sender_addresses")
    host = commands.add_parser("host", help="run one host's daemons and readers; run it again after a reboot")
    check = commands.add_parser("check", help="check the gathered output directories")
    for command in (feeder, host):
        command.add_argument("config", type=Path, help="the cluster's TOML file, with a UDP feed")
        command.add_argument("--output", type=Path, required=True, help="an existing directory")
        command.add_argument("--clock-port", type=int, default=14_599)
    check.add_argument("directory", type=Path)
    for command in (feeder, host, check):
        command.add_argument("--feed", type=Path, required=True, help="the same binary feed file everywhere")
    feeder.add_argument("--duration", type=int, default=30, help="seconds; the file is repeated")
    feeder.add_argument("--start-delay", type=int, default=10, help="seconds of heartbeats before the first update")
    feeder.add_argument("--max-age-ns", type=int, required=True, help="the configuration's max_age")
    feeder.add_argument("--min-send-interval-ns", type=int, default=0, help="for a network that limits packet rates")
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


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.command == "check":
            return check_run(arguments)
        asyncio.run(run_feeder(arguments) if arguments.command == "feeder" else run_host(arguments))
    except (ScenarioError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    return 0


sys.exit(main())
