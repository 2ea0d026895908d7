"""NumPy batches and examples/strategy.cpp give a plain subscriber's answers, however calls and pauses split events.

tests/client/delivery_forms_property_test.cpp has the same property for C++.
"""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest
from ctypes_publisher import (
    Publisher,
    clear_end_flag,
    make_definition,
    make_invalidation,
    make_quote,
    make_status,
    make_trade,
)

import furlong
from furlong import UpdateKind

SYMBOLS = ["S0", "S1", "S2"]
UNSUBSCRIBED_ID = len(SYMBOLS)
TIMEOUT_SECONDS = 30
MAX_AGE_NS = 60 * 10**9


def pause_feed(publisher):
    time.sleep(0.001)  # The publisher drops a heartbeat that follows a record by a small part of max_age.
    publisher.publish_heartbeat()


@pytest.fixture
def publisher(build_directory, tmp_path, request):
    library_path = build_directory / "src/c_api/libfurlong_publisher.so"
    publisher = Publisher(library_path, tmp_path, max_age=getattr(request, "param", "1ms"))
    for index, symbol in enumerate([*SYMBOLS, "OTHER"]):
        publisher.publish(make_definition(index, symbol.encode()), make_quote(index, 1, 2))
    yield publisher
    publisher.close()


def open_subscriber(directory, symbols=SYMBOLS, **options):
    subscriber = furlong.Subscriber("python", symbols, directory=directory, max_age_ns=MAX_AGE_NS, **options)
    subscriber.poll()
    assert subscriber.get_status() is furlong.Status.LIVE
    return subscriber


def get_fresh_bids(subscriber):
    quotes = {instrument: subscriber.get_fresh_quote(instrument) for instrument in range(len(SYMBOLS))}
    return {instrument: quote.bid_price for instrument, quote in quotes.items() if quote}


class BatchStrategy:
    """Takes its prices from the rows of fresh batches, and queries only at the documented events."""

    def __init__(self, subscriber, is_conflating):
        self.subscriber, self.is_conflating = subscriber, is_conflating
        self.orders = get_fresh_bids(subscriber)
        self.volume = 0
        self.is_live = True

    def apply_row(self, row):
        instrument = int(row["instrument"])
        if self.is_conflating or row["kind"] == UpdateKind.QUOTE:
            self.orders[instrument] = int(row["bid_price"])
        elif row["kind"] != UpdateKind.TRADE:
            self.orders[instrument] = get_fresh_bids(self.subscriber).get(instrument, furlong.NO_PRICE)
        if self.orders.get(instrument) == furlong.NO_PRICE:
            del self.orders[instrument]

    def read_batch(self, max_count):
        """Returns whether the batch had a row or an event."""
        batch = (self.subscriber.read_changes if self.is_conflating else self.subscriber.read_batch)(0, max_count)
        rows = batch.changes if self.is_conflating else batch.updates
        if not self.is_conflating:
            self.volume += int(rows["size"][rows["kind"] == UpdateKind.TRADE].sum())
        if batch.is_fresh():
            for row in rows:
                self.apply_row(row)
            fresh_bids = get_fresh_bids(self.subscriber)
            for instrument in rows["instrument"].tolist():
                assert self.orders.get(instrument) in (None, fresh_bids.get(instrument)), "a part of an event is fresh"
        else:
            for instrument in rows["instrument"].tolist():
                self.orders.pop(instrument, None)
        if isinstance(batch.event, furlong.Status):
            self.is_live = batch.event is furlong.Status.LIVE
        if isinstance(batch.event, furlong.Gap) or batch.event in (furlong.Status.STALE, furlong.Status.BLIND):
            self.orders.clear()
        elif batch.event is not None:
            self.orders = get_fresh_bids(self.subscriber)
        return len(rows) != 0 or batch.event is not None


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("conflate", [False, True], ids=["updates", "changes"])
@pytest.mark.parametrize("has_bad_updates", [False, True], ids=["valid", "invalid"])
def test_batches_give_the_orders_and_trades_of_a_plain_subscriber(publisher, tmp_path, seed, conflate, has_bad_updates):
    generator = random.Random(seed)
    volume, order_count, is_event_open = 0, 0, False
    with open_subscriber(tmp_path) as reference, open_subscriber(tmp_path, conflate=conflate) as subscriber:
        strategy = BatchStrategy(subscriber, conflate)
        for step in range(400):
            updates = []
            for bid in range(10 * step, 10 * step + generator.randrange(6)):
                instrument_id = generator.randrange(UNSUBSCRIBED_ID + 1)
                choice = generator.randrange(16)
                if choice < 4:
                    update = make_trade(instrument_id, bid, 1)
                    volume += instrument_id != UNSUBSCRIBED_ID
                elif choice < 6 and has_bad_updates:
                    update = make_status(instrument_id, furlong.TradingStatus.TRADING)
                elif choice == 6 and has_bad_updates:
                    update = make_invalidation(instrument_id, generator.choice(list(furlong.ValidField)[1:5]))
                else:
                    update = make_quote(instrument_id, bid, bid + 1)
                updates.append(clear_end_flag(update) if generator.randrange(2) else update)
            publisher.publish(*updates) if updates else pause_feed(publisher)
            is_event_open = updates[-1] == clear_end_flag(updates[-1]) if updates else is_event_open
            if generator.randrange(3) == 0:
                continue
            max_count = generator.choice([1, 2, 1000])
            while strategy.read_batch(max_count):
                pass
            reference.poll()
            if strategy.is_live:
                assert strategy.orders == get_fresh_bids(reference), f"step={step}"
            else:
                assert is_event_open and strategy.orders.items() <= get_fresh_bids(reference).items(), f"step={step}"
            order_count += len(strategy.orders)
        publisher.publish(make_quote(UNSUBSCRIBED_ID, 1, 2))
        while strategy.read_batch(1000):
            pass
    assert order_count > 100
    assert conflate or has_bad_updates or strategy.volume == volume


def test_open_event_is_followed_by_stale_and_by_its_end(publisher, tmp_path):
    with open_subscriber(tmp_path) as subscriber:
        publisher.publish(make_quote(1, 5, 6), clear_end_flag(make_trade(0, 7, 100)))
        pause_feed(publisher)
        batch = subscriber.read_batch(0)
        assert batch.updates["size"].tolist() == [0, 100] and not batch.is_fresh()
        assert [subscriber.read_batch(0).event for _ in range(3)] == [furlong.Status.STALE, None, None]
        assert get_fresh_bids(subscriber) == {1: 5, 2: 1}
        publisher.publish(make_quote(UNSUBSCRIBED_ID, 1, 2))
        assert [subscriber.read_batch(0).event for _ in range(2)] == [furlong.EventEnd(0), furlong.Status.LIVE]
        assert get_fresh_bids(subscriber) == {0: 1, 1: 5, 2: 1}


def test_snapshot_inside_an_event_is_followed_by_its_end(publisher, tmp_path):
    publisher.publish(clear_end_flag(make_quote(0, 5, 6)))
    with furlong.Subscriber("python", SYMBOLS, directory=tmp_path, max_age_ns=MAX_AGE_NS) as subscriber:
        assert subscriber.read_batch(0).event.is_inside_event
        assert subscriber.read_batch(0).event is None
        publisher.publish(make_quote(UNSUBSCRIBED_ID, 1, 2))
        assert [subscriber.read_batch(0).event for _ in range(2)] == [furlong.EventEnd(0), furlong.Status.LIVE]


def test_change_batch_is_of_one_state_while_events_arrive(build_directory, tmp_path):
    library_path = build_directory / "src/c_api/libfurlong_publisher.so"
    command = [sys.executable, Path(__file__).with_name("whole_table_handler.py"), library_path, tmp_path]
    options = {"directory": tmp_path, "max_age_ns": MAX_AGE_NS, "conflate": True}
    with subprocess.Popen(command) as handler, furlong.Subscriber("python", **options) as subscriber:
        try:
            deadline, batch_count = time.monotonic() + TIMEOUT_SECONDS, 0
            while batch_count < 200:
                assert time.monotonic() < deadline
                batch = subscriber.read_changes(max_count=100_000)
                # A snapshot after a lap can fall inside an event, whose rows are then masked.
                bids = batch.changes["bid_price"][batch.changes["bid_price"] != furlong.NO_PRICE]
                if bids.size and batch.is_fresh():
                    assert bids.min() == bids.max()
                    batch_count += 1
        finally:
            handler.terminate()


@pytest.mark.parametrize("publisher", ["60s"], indirect=True)
def test_example_strategy_quotes_again_when_an_open_event_ends(publisher, build_directory, tmp_path):
    command = ["timeout", str(TIMEOUT_SECONDS), build_directory / "bin/strategy", "python", "S0"]
    environment = {**os.environ, "FURLONG_DIRECTORY": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as strategy:
        try:
            assert any(line.startswith("status live") for line in strategy.stdout)
            publisher.publish(clear_end_flag(make_quote(0, 80 * furlong.PRICE_SCALE, 81 * furlong.PRICE_SCALE)))
            publisher.publish(*[clear_end_flag(make_quote(UNSUBSCRIBED_ID, 1, 2))] * 2000)
            assert strategy.stdout.readline() == "pull S0\n"
            publisher.publish(make_quote(UNSUBSCRIBED_ID, 1, 2))
            assert strategy.stdout.readline() == "quote S0 79.99 81.01\n"
        finally:
            strategy.terminate()
