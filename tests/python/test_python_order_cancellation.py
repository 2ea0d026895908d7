"""If a C or Python program was given a fresh price that then expires or becomes invalid, a callback or batch says so.

A strategy that cancels only at the documented events runs through seeded pauses, slow callbacks, exceptions, laps and
feed gaps. These clients have no test clock, so each check holds whatever the scheduler does.
tests/client/order_cancellation_property_test.cpp has the same property for C++.
"""

import random
import time
from collections import Counter

import pytest
from ctypes_publisher import Publisher, make_definition, make_invalidation, make_quote, make_status
from ctypes_subscriber import CSubscriber

import furlong

MAX_AGE_NS = 4_000_000
SYMBOLS = ["S0", "S1", "S2"]
RING_SLOTS = 4096
MIN_STEP_COUNT = 150
REQUIRED_EVENTS = {"order", "expiry", "gap", "snapshot", "comparison"}


class CallbackError(Exception):
    pass


class TradingHistory:
    def __init__(self, seed, publisher, subscriber, method, conflate):
        self.random = random.Random(seed)
        self.publisher, self.subscriber, self.method, self.conflate = publisher, subscriber, method, conflate
        self.orders = {}  # By handle: the bid that each is based on.
        self.has_unreported_expiry = False
        self.has_faults = True
        self.counts = Counter()
        self.last_bid = 0

    def make_next_quote(self, instrument_id):
        self.last_bid += 1
        return make_quote(instrument_id, self.last_bid, self.last_bid + 1)

    def restate_instruments(self):
        for index, symbol in enumerate(SYMBOLS):
            self.publisher.publish(make_definition(index, symbol.encode()),
                                   make_status(index, furlong.TradingStatus.TRADING), self.make_next_quote(index))

    def publish_event(self):
        instrument_id = self.random.randrange(len(SYMBOLS))
        choice = self.random.randrange(40)
        if choice == 0:
            self.publisher.publish_feed_gap()
        elif choice == 1:
            self.publisher.publish(*[self.make_next_quote(instrument_id)] * (RING_SLOTS + 1))
        elif choice < 4:
            fields = self.random.choice([furlong.ValidField.QUOTE, furlong.ValidField.STATUS])
            self.publisher.publish(make_invalidation(instrument_id, fields))
        elif choice < 12:
            self.restate_instruments()
        elif choice < 18:
            self.publisher.publish_heartbeat()
        else:
            self.publisher.publish(self.make_next_quote(instrument_id))

    def run_pause(self):
        """Up to 2 max_age, after which newer data can be waiting."""
        time.sleep(self.random.uniform(0, 2 * MAX_AGE_NS / 1e9))
        for _ in range(self.random.randrange(3)):
            self.publish_event()

    def record_expiry(self, has_expired):
        if has_expired and self.orders:
            self.has_unreported_expiry = True
            self.counts["expiry"] += 1

    def detect_expiry(self):
        self.record_expiry(self.subscriber.get_status() != furlong.Status.LIVE)

    def replace_order(self, instrument):
        self.orders.pop(instrument, None)
        if quote := self.subscriber.get_fresh_quote(instrument):
            self.orders[instrument] = quote.bid_price
            self.counts["order"] += 1

    def finish_callback(self):
        if self.has_faults and self.random.randrange(20) == 0:
            self.run_pause()
        self.detect_expiry()
        if self.has_faults and self.method == "callbacks" and self.random.randrange(20) == 0:
            raise CallbackError

    def on_delivery(self, delivery):
        self.replace_order(delivery.instrument)
        self.finish_callback()

    def on_gap(self, _gap):
        self.counts["gap"] += 1
        self.orders.clear()
        self.finish_callback()

    def on_snapshot(self, snapshot):
        self.counts["snapshot"] += 1
        for instrument in snapshot.changed_instruments:
            self.replace_order(instrument)
        self.finish_callback()

    def on_status(self, status):
        if status != furlong.Status.LIVE:
            self.orders.clear()
            self.has_unreported_expiry = False
        self.finish_callback()

    def read_batch(self):
        """Returns whether the batch had no row and no event."""
        max_count = self.random.choice([1, 1000])
        batch = (self.subscriber.read_changes if self.conflate else self.subscriber.read_batch)(0, max_count)
        rows = batch.changes if self.conflate else batch.updates
        if len(rows) == 0 and batch.event is None:
            return True
        for instrument in rows["instrument"].tolist():
            self.replace_order(instrument)
        self.finish_callback()
        if len(rows) != 0 and batch.event is None and batch.fresh_until_ns != furlong.NEVER_FRESH_NS:
            self.record_expiry(not batch.is_fresh())
        callbacks = {furlong.Gap: self.on_gap, furlong.Snapshot: self.on_snapshot, furlong.Status: self.on_status}
        if batch.event is not None:
            callbacks[type(batch.event)](batch.event)
        return False

    def poll_once(self):
        """Returns whether the call had no event."""
        if self.method == "batches":
            return self.read_batch()
        events = []
        callbacks = {"on_change" if self.conflate else "on_update": self.on_delivery, "on_gap": self.on_gap,
                     "on_snapshot": self.on_snapshot, "on_status": self.on_status}
        try:
            self.subscriber.poll(**{name: lambda event, callback=callback: events.append(callback(event))
                                    for name, callback in callbacks.items()})
        except CallbackError:
            return False
        return not events

    def run_step(self):
        self.run_pause() if self.has_faults and self.random.randrange(6) == 0 else self.publish_event()
        self.detect_expiry()
        if self.random.randrange(2) == 0:
            self.subscriber.wait(0)
        while not self.poll_once():
            if self.random.randrange(4) == 0:
                return
        assert not self.has_unreported_expiry, "a call without events has followed an expiry"
        quotes = {instrument: self.subscriber.get_fresh_quote(instrument) for instrument in self.orders}
        if self.subscriber.get_status() == furlong.Status.LIVE and self.subscriber.get_pending_change_count() == 0:
            self.counts["comparison"] += len(quotes)
            assert {instrument: quote and quote.bid_price for instrument, quote in quotes.items()} == self.orders


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("conflate", [False, True], ids=["updates", "changes"])
@pytest.mark.parametrize("method", ["callbacks", "batches", "poll", "poll_pending"])  # The last two are C's.
def test_every_expired_or_invalid_price_is_reported(build_directory, tmp_path, method, conflate, seed):
    publisher = Publisher(build_directory / "src/c_api/libfurlong_publisher.so", tmp_path)
    options = {"directory": tmp_path, "max_age_ns": MAX_AGE_NS, "conflate": conflate}
    if method.startswith("poll"):
        subscriber = CSubscriber(build_directory / "src/c_api/libfurlong_c.so", method, SYMBOLS, **options)
    else:
        subscriber = furlong.Subscriber("python", SYMBOLS, **options)
    try:
        history = TradingHistory(seed, publisher, subscriber, method, conflate)
        history.restate_instruments()
        for _ in range(MIN_STEP_COUNT):
            history.run_step()
        deadline = time.monotonic() + 30
        while not REQUIRED_EVENTS <= (+history.counts).keys():
            assert time.monotonic() < deadline, history.counts
            history.run_step()
        history.has_faults = False
        history.counts.clear()
        while not history.counts["comparison"]:
            assert time.monotonic() < deadline, "the strategy has no order again"
            history.run_step()
    finally:
        subscriber.close()
        publisher.close()
