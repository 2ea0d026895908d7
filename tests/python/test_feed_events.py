"""No reader on any host shows a part of a feed event as fresh, with two publisher daemons and a receiver."""

import shutil
import struct
import time

import furlong
import pytest
from ctypes_subscriber import CSubscriber

from support.live_feed import END_OF_EVENT_FLAG, QUOTE_KIND, FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS

SYMBOLS = ["A", "B", "C", "LAST"]
MAX_AGE_NS = 10**9


def encode_quote(instrument_id, bid_price, flags):
    return struct.pack("<IBBHqqqII", instrument_id, QUOTE_KIND, flags, 0, 0, bid_price, bid_price + 1, 1, 1)


def encode_event(bid_price):
    """Gives each instrument a negative bid, and then bid_price."""
    ids = range(len(SYMBOLS))
    return [
        *(encode_quote(instrument_id, -bid_price, 0) for instrument_id in ids),
        *(encode_quote(instrument_id, bid_price, 0) for instrument_id in ids[:-1]),
        encode_quote(ids[-1], bid_price, END_OF_EVENT_FLAG),
    ]


class Reader:
    """Checks the fresh bids in every callback and after every poll. A filtered one omits each event's last update."""

    def __init__(self, subscriber, is_conflating=False):
        self.subscriber, self.is_conflating = subscriber, is_conflating
        self.bids = []
        self.ended_bids = set()
        self.wrong_bids = []  # A callback of the C client cannot raise.

    def check_bids(self, *_event):
        quotes = [self.subscriber.get_fresh_quote(instrument) for instrument in range(len(SYMBOLS) - 1)]
        self.bids = [quote.bid_price for quote in quotes if quote]
        if len(set(self.bids)) > 1 or min(self.bids, default=0) < 0:
            self.wrong_bids.append(self.bids)

    def record_event_end(self):
        self.check_bids()
        self.ended_bids.update(self.bids)

    def poll(self):
        names = ["on_gap", "on_snapshot", "on_status", "on_change" if self.is_conflating else "on_update"]
        self.subscriber.poll(**dict.fromkeys(names, self.check_bids), on_event_end=self.record_event_end)
        self.check_bids()
        assert not self.wrong_bids


class Market:
    def __init__(self, cluster, build_directory):
        self.cluster, self.library_path = cluster, build_directory / "src/c_api/libfurlong_c.so"
        cluster.edit_config("[feed]\n", '[feed]\nsession_file = "session"\nmax_clock_error = "5ms"\n')
        self.publishers = {host: cluster.start_daemon("publisher", host) for host in ("alpha", "beta")}
        self.receiver = cluster.start_daemon("receiver", "gamma")
        for host in self.publishers:
            cluster.start_daemon("recovery", host)
        self.session = FeedSession(FeedLines(["127.0.0.1", "127.0.0.2"], [cluster.base_port + 10] * 2))
        self.readers = []
        self.run_until(lambda: all(self.get_counters("feed_line_a_datagrams")))
        for instrument_id, symbol in enumerate(SYMBOLS):
            opening = encode_instrument(symbol, 0)[:2]
            self.session.send_updates([struct.pack("<I", instrument_id) + update[4:] for update in opening])
        self.session.send_updates(encode_event(1))

    def get_counters(self, name):
        return [self.cluster.get_counter(host, "publisher", name) for host in self.publishers]

    def add_readers(self, host):
        directory = self.cluster.directory / host
        options = {"directory": directory, "max_age_ns": MAX_AGE_NS}
        readers = [
            Reader(furlong.Subscriber("demo", SYMBOLS, **options)),
            Reader(furlong.Subscriber("demo", SYMBOLS[:-1], **options)),
            Reader(furlong.Subscriber("demo", SYMBOLS, **options, conflate=True), is_conflating=True),
            Reader(CSubscriber(self.library_path, "poll", SYMBOLS[:-1], directory, MAX_AGE_NS, False, stream="demo")),
        ]
        self.readers += readers
        return readers

    def poll_readers(self):
        for reader in self.readers:
            reader.poll()

    def run_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            self.session.send_updates([])
            time.sleep(0.002)
            self.poll_readers()
            if condition():
                return
            assert time.monotonic() < deadline, [reader.bids for reader in self.readers]

    def restart_active_publisher(self):
        self.run_until(lambda: any(self.get_counters("is_standby_ready")))
        active_host, standby_host = self.cluster.wait_for_standby()
        self.publishers[active_host].kill()
        self.publishers[active_host].wait()
        self.publishers[active_host] = self.cluster.start_daemon("publisher", active_host)
        self.run_until(lambda: self.cluster.get_counter(standby_host, "publisher", "is_active"))

    def expect_bids(self, bids, readers=None):
        def has_bids(reader):
            return reader.subscriber.get_status() == furlong.Status.LIVE and reader.bids == bids

        self.run_until(lambda: all(map(has_bids, readers or self.readers)))


@pytest.fixture
def market(cluster, build_directory):
    market = Market(cluster, build_directory)
    for host in HOST_NAMES:
        market.add_readers(host)
    market.expect_bids([1] * 3)
    yield market
    for reader in market.readers:
        reader.subscriber.close()


def test_events_that_span_datagrams_are_whole_and_have_an_end(market):
    for bid_price in range(2, 42):
        updates = encode_event(bid_price)
        split_index = 1 + bid_price % (len(updates) - 1)
        market.session.send_updates(updates[:split_index])
        time.sleep(0.002)
        market.poll_readers()
        market.session.send_updates(updates[split_index:])
        market.expect_bids([bid_price] * 3)
    for reader in market.readers:
        assert reader.ended_bids - {1} == (set() if reader.is_conflating else set(range(2, 42)))


def test_open_event_outlasts_a_network_snapshot_and_a_failover(market):
    cluster = market.cluster
    updates = encode_event(2)
    market.session.send_updates(updates[:2])
    market.expect_bids([1])  # Only C, which the event has not reached.

    market.receiver.kill()
    market.receiver.wait()
    shutil.rmtree(cluster.directory / "gamma")
    cluster.start_daemon("receiver", "gamma")
    market.expect_bids([1], market.add_readers("gamma"))

    market.restart_active_publisher()
    for host in HOST_NAMES:
        market.add_readers(host)
    market.expect_bids([1])

    market.session.send_updates(updates[2:])
    market.expect_bids([2] * 3)


def test_first_event_after_a_restart_of_every_publisher_is_whole(market):
    for _ in market.publishers:
        market.restart_active_publisher()
        market.expect_bids([1] * 3)
    updates = encode_event(2)
    market.session.send_updates(updates[:2])
    market.expect_bids([1])
    market.session.send_updates(updates[2:])
    market.expect_bids([2] * 3)
