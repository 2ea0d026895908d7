"""Records what a feed sent and what each reader got under random faults, and checks it against the promises.

The exit status is 0 without a violation and 1 with one. docs/guarantees.md lists the rules.
"""

import argparse
import os
import random
import shutil
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from furlong_scenario.hosts import FIRST_ADDRESS
from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.system import ScenarioError

from .driver import record_audit
from .episodes import EPISODE_KINDS
from .machines import run_machine
from .operator_faults import is_applicable
from .plan import BOOK_DEPTH, FEATURES, MODEL_FEATURES, PROFILES, REQUIRED_FEATURES, Plan, make_hosts
from .rules import check_directory, print_findings

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(os.environ.get("FURLONG_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build/release")).resolve() / "bin"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/run-audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    parser.add_argument("--duration", type=float, metavar="SECONDS",
                        help="draw faults for this long (default: run each of --faults once, in order)")
    parser.add_argument("--faults", nargs="+", choices=sorted(set(EPISODE_KINDS)), default=EPISODE_KINDS,
                        metavar="KIND", help="default: all that apply to the profile and the features, of %(choices)s")
    parser.add_argument("--profile", choices=PROFILES, default="full",
                        help="full needs 32 cores, sleeping and medium 8, and small and mistakes 2 (default: full)")
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the profile's rates")
    parser.add_argument("--transport", choices=["multicast", "unicast"], default="multicast")
    parser.add_argument("--features", nargs="+", choices=FEATURES, default=[], metavar="FEATURE",
                        help="; ".join(f"{name}: {text}" for name, text in FEATURES.items()))
    parser.add_argument("--output", type=Path, metavar="DIRECTORY",
                        help="keep the records here (default: a temporary directory, kept only after a violation)")
    parser.add_argument("--step", choices=["record", "check"], help="only write, or only check, the output directory")
    machines = parser.add_argument_group("separate machines", "Run it on each with the same --seed and --addresses, "
                                         "cause faults, stop it, merge the directories and use --step check. "
                                         "With --duration, each machine also causes its own faults for that long.")
    machines.add_argument("--machine", metavar="HOST", help="feed, pub0, pub1, server0, server1, edge0, edge1...; "
                          "with sites, gateway0 and gateway1 precede the last")
    machines.add_argument("--addresses", nargs="+", metavar="ADDRESS", help="of those machines, in that order")
    machines.add_argument("--mtu", type=int, default=1500)
    arguments = parser.parse_args()
    if (arguments.step or arguments.machine) and not arguments.output:
        parser.error("--step and --machine need --output")
    for feature in arguments.features:
        if REQUIRED_FEATURES.get(feature, feature) not in arguments.features:
            parser.error(f"the feature {feature} needs the feature {REQUIRED_FEATURES[feature]}")
        if feature in (MODEL_FEATURES if arguments.profile == "mistakes" else ["rewind"]):
            parser.error(f"the feature {feature} does not apply to --profile {arguments.profile}")
    host_count = 8 if "sites" in arguments.features else 6
    arguments.addresses = arguments.addresses or [str(FIRST_ADDRESS + index) for index in (249, *range(host_count))]
    starts_run = not (arguments.step == "check" or arguments.machine)
    if starts_run and arguments.output and any(arguments.output.glob("*")):
        parser.error(f"--output {arguments.output} is not empty")
    return arguments


def record_run(arguments: argparse.Namespace, directory: Path) -> None:
    segment_directory = "/dev/shm/furlong-audit" if arguments.machine else str(directory / "segments")
    profile = PROFILES[arguments.profile]
    profile = replace(profile, rate=int(profile.rate * arguments.rate_factor),
                      burst_rate=int(profile.burst_rate * arguments.rate_factor),
                      book_depth=BOOK_DEPTH if "depth" in arguments.features else 0)
    plan = Plan(arguments.seed, profile, arguments.transport, arguments.addresses[0],
                make_hosts(arguments.addresses[1:], arguments.transport, arguments.features), segment_directory,
                arguments.mtu, arguments.features)
    kinds = [kind for kind in arguments.faults if is_applicable(kind, plan)]
    if arguments.faults is not EPISODE_KINDS and kinds != arguments.faults:
        raise ScenarioError(f"faults={set(arguments.faults) - set(kinds)} need another --profile or other --features")
    plan.save(directory)
    print(f"seed={arguments.seed} profile={arguments.profile} features={plan.features} output={directory}", flush=True)
    if arguments.machine:
        run_machine(arguments.machine, BINARY_DIRECTORY, directory, arguments.duration or 0)
    else:
        call_in_sandbox(record_audit, BINARY_DIRECTORY, directory, kinds, arguments.duration)


def main() -> int:
    arguments = parse_arguments()
    directory = (arguments.output or Path(tempfile.mkdtemp(prefix="furlong-audit-"))).resolve()
    try:
        if arguments.step != "check":
            record_run(arguments, directory)
    except ScenarioError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    if arguments.step == "record" or arguments.machine:
        return 0
    findings, episodes = check_directory(BINARY_DIRECTORY, directory)
    for path in sorted(directory.glob("feed.feeder*.log")):
        print("feed:", *path.read_text().splitlines()[-1:])
    print_findings(findings, episodes)
    if not findings.violations and not arguments.output:
        shutil.rmtree(directory)
    return 1 if findings.violations else 0


if __name__ == "__main__":
    sys.exit(main())
