"""Runs strategy code on recordings, feed files or a script, without a daemon."""

try:
    from furlong._native import Backtest, ScriptedBacktest
except ImportError:
    raise ImportError(
        "furlong was built without backtests; install libcsv-dev, libfmt-dev, libxxhash-dev, libzstd-dev and "
        "zlib1g-dev, and then install furlong again"
    ) from None

__all__ = ["Backtest", "ScriptedBacktest"]
