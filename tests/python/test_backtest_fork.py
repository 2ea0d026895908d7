"""A backtest that a forked child inherits."""

import multiprocessing

import pytest
from furlong.backtest import Backtest


def run_inherited_backtest(backtest):
    with pytest.raises(RuntimeError, match="opened before a fork"):
        backtest.run_to_end()


@pytest.mark.parametrize("target", [run_inherited_backtest, Backtest.close])
def test_child_does_not_hang_and_the_parent_is_unaffected(tmp_path, target):
    path = tmp_path / "trades.csv"
    path.write_text("time_ns,symbol,price,size\n" + "".join(f"{index},A,5,1\n" for index in range(200_000)))
    with Backtest(path) as backtest:
        worker = multiprocessing.get_context("fork").Process(target=target, args=[backtest])
        worker.start()
        worker.join(10)
        worker.kill()
        assert worker.exitcode == 0
        backtest.run_to_end()
        assert backtest.subscriber.get_fresh_volume(0) == 200_000
