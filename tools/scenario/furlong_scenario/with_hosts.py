"""The command line of scripts/with-hosts."""

import argparse
import sys
import tempfile
from pathlib import Path

from .hosts import run_on_new_hosts
from .sandbox import call_in_sandbox
from .system import ScenarioError


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/with-hosts", description="Runs a benchmark on emulated hosts.")
    parser.add_argument("remote_host_count", type=int)
    parser.add_argument("program")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    command = [options.program, *options.arguments]
    try:
        with tempfile.TemporaryDirectory() as directory:
            return call_in_sandbox(run_on_new_hosts, 1 + options.remote_host_count, command, Path(directory))
    except ScenarioError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
