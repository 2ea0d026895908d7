"""furlong.backtest."""

import gc

import pytest

import furlong
from furlong.backtest import Backtest, ScriptedBacktest

START_NS = 1_700_000_000_000_000_000


@pytest.fixture
def ticks_path(tmp_path):
    path = tmp_path / "ticks.csv"
    rows = (f"{START_NS + index * 20_000},{'AB'[index % 2]},{index},{index + 1}\n" for index in range(1000))
    path.write_text("time_ns,symbol,bid_price,ask_price\n" + "".join(rows))
    return path


def test_callbacks_run_on_the_recorded_clock(ticks_path):
    events = []
    with Backtest(ticks_path, ["B"]) as backtest:
        subscriber = backtest.subscriber

        def on_update(update):
            if quote := subscriber.get_fresh_quote(0):
                events.append((subscriber.get_time_ns() - START_NS, quote.bid_price, update.is_fresh()))

        assert backtest.run_to_end(on_update=on_update) == 501
    assert events == [(index * 20_000, index * furlong.PRICE_SCALE, True) for index in range(1, 1000, 2)]


def test_batches_hold_one_poll_interval(ticks_path):
    backtest = Backtest([str(ticks_path)], begin_time_ns=START_NS + 2_000_000, poll_interval_ns=490_000)
    batches = []
    while backtest.advance_clock():
        batch = backtest.subscriber.read_batch()
        if len(batch.updates):
            assert batch.is_fresh()
            batches.append(list(batch.updates["bid_price"] // furlong.PRICE_SCALE))
    assert batches == [list(range(index, index + 25)) for index in range(100, 1000, 25)]


def test_script_gives_updates_staleness_and_a_gap():
    script = ScriptedBacktest(["IBM"])
    script.add_quote("IBM", 100, None, bid_size=3)
    script.add_trade("IBM", 100, 7)
    script.add_user_update("IBM", 15, b"value")
    with pytest.raises(ValueError, match="24 bytes"):
        script.add_user_update("IBM", 0, bytes(25))
    assert script.run_to_end() == 4
    assert script.subscriber.get_fresh_quote(0) == furlong.Quote(bid_price=100, ask_price=None, bid_size=3, ask_size=0)
    script.set_stale(True)
    script.run_to_end()
    assert script.subscriber.get_fresh_quote(0) is None
    script.set_stale(False)
    script.begin_gap()
    script.add_status("IBM", furlong.TradingStatus.HALTED)
    script.end_gap()
    gaps = []
    assert script.run_to_end(on_gap=gaps.append) == 0
    assert [gap.cause for gap in gaps] == [furlong.GapCause.HOST_RECOVERY]
    assert script.subscriber.get_fresh_trading_status(0) == furlong.TradingStatus.HALTED
    assert script.subscriber.get_fresh_volume(0) == 7


def test_misuse_raises_and_nothing_outlives_its_clock(ticks_path):
    with pytest.raises(RuntimeError, match="No such file"):
        Backtest(ticks_path.with_name("absent"))
    backtest = Backtest(ticks_path)
    with pytest.raises(RuntimeError, match="already running"):
        backtest.run_to_end(on_update=lambda update: backtest.advance_clock())
    updates = []
    backtest.run_to_end(on_update=updates.append)
    assert updates[-1].is_fresh()
    backtest.close()
    assert not updates[-1].is_fresh()
    with pytest.raises(ValueError, match="closed"):
        backtest.advance_clock()
    subscriber = Backtest(ticks_path).subscriber
    gc.collect()
    assert subscriber.get_time_ns() == START_NS


def test_run_ends_if_on_change_always_requests_its_instrument():
    script = ScriptedBacktest(["IBM"], conflate=True)
    changes = []

    def request_again(change):
        changes.append(change)
        assert len(changes) < 100
        script.subscriber.request_change(change.instrument)

    script.add_quote("IBM", 1, 2)
    script.add_delay(1000)
    script.add_quote("IBM", 3, 4)
    script.run_to_end(on_change=request_again)
    assert changes[-1].quote.bid_price == 3


def test_instrument_without_a_restated_status_leaves_a_batch_fresh():
    script = ScriptedBacktest(["IBM", "BAC"])
    script.add_feed_gap()
    script.add_status("BAC", furlong.TradingStatus.TRADING)
    script.add_quote("IBM", 1, 2)
    script.run_to_end()
    script.add_quote("IBM", 3, 4)
    script.add_quote("BAC", 5, 6)
    assert script.advance_clock()
    batch = script.subscriber.read_batch()
    assert batch.is_fresh() and batch.updates["bid_price"].tolist() == [furlong.NO_PRICE, 5]


def test_book_reaches_callbacks_arrays_and_queries():
    bids, asks = [(10, 1, 2), (9, 3, 4)], [(11, 5, 6)]
    with ScriptedBacktest(["A"]) as script:
        script.add_book("A", bids, asks)
        updates = []
        script.run_to_end(on_update=updates.append)
        assert [update.book_reset for update in updates if update.book_reset] == [(20, 3)]
        assert [update.level for update in updates if update.level] == bids + asks
        assert script.subscriber.get_fresh_book(0) == furlong.Book(0, 20, tuple(bids), tuple(asks), 0)
        script.add_book("A", [], asks)
        script.advance_clock()
        rows = script.subscriber.read_batch().updates
        assert rows[["kind", "price", "size", "volume"]].tolist() == [
            (furlong.UpdateKind.BOOK_RESET, furlong.NO_PRICE, 20, 1),
            (furlong.UpdateKind.ASK_LEVEL, 11, 5, 6),
        ]
        with pytest.raises(ValueError, match="at most 20 levels"):
            script.add_book("A", bids * 11, [])
