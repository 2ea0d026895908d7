"""Takes the command lines of furlong-audit, and ignores the options that it has no use for."""

import argparse
from pathlib import Path

from .checker import run_checker
from .feeder import run_feeder


def main() -> None:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("subcommand", choices=["feed", "read", "replay", "check"])
    for name in ("record", "feed-record", "clock", "directory", "c-library", "rewind-file"):
        parser.add_argument(f"--{name}", type=Path)
    for name in ("seed", "rate", "max-age-ns", "stride"):
        parser.add_argument(f"--{name}", type=int)
    parser.add_argument("--source")
    parser.add_argument("--destination", action="append")
    parser.add_argument("--conflate", action="store_true")
    parser.add_argument("--backtest", action="store_true")
    options, _ = parser.parse_known_args()
    if options.subcommand == "feed":
        run_feeder(options)
    elif options.subcommand == "check":
        run_checker(options)
    else:
        from .reader import run_backtest, run_reader  # Only they load the product.
        (run_reader if options.subcommand == "read" else run_backtest)(options)


main()
