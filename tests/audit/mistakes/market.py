"""The true value of each symbol's fields, and feed sessions that encode them as docs/feeds.md describes."""

import itertools
import random
import struct
import time
from collections.abc import Iterator

from support.live_feed import MAX_UPDATE_COUNT, FeedWriter

SYMBOLS = [f"{letter}{digit}".ljust(24 if digit == 0 else 0, ".") for letter in "ABCD" for digit in range(8)]
LISTED_COUNT = 24
USER_FIELDS = {"user0": 0, "user2": 2}  # The indexes of the user-defined kinds.
EVENT_FIELDS = ("status", "quote", "trade", *USER_FIELDS)
FIELDS = (*EVENT_FIELDS, "volume")
QUOTE, TRADE, STATUS, DEFINITION, TRADE_SUMMARY = range(1, 6)
FIRST_USER_KIND, USER_LAYOUT = 16, "<3Q"
END_OF_EVENT_FLAG, REFRESH_FLAG = 1, 2
SNAPSHOT_TYPE = 255  # kSnapshotType of live_feed.hpp.
NO_PRICE = 2**63 - 1
ABSENT = "-"  # No value may be fresh.
Value = tuple[int, ...]  # Empty: absent.

encode_datagram = FeedWriter("audit").encode_datagram


def format_value(value: Value) -> str:
    return ",".join(map(str, value)) or ABSENT


class Market:
    """Each quote and trade has a higher price than any before it, so a price identifies its symbol and its time."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.prices = itertools.count(1)
        self.values: dict[str, dict[str, Value]] = {}  # Of the listed symbols, by field.
        self.unsent_changes: list[str] = []
        for symbol in self.random.sample(SYMBOLS, LISTED_COUNT):
            self.list_symbol(symbol)

    def set_value(self, symbol: str, field: str, value: Value) -> None:
        self.values[symbol][field] = value
        self.unsent_changes.append(f"{symbol} {field} {format_value(value)}")

    def list_symbol(self, symbol: str) -> None:
        self.values[symbol] = {}
        for field in FIELDS:
            self.set_value(symbol, field, (0,) if field in ("status", "volume") else ())

    def delist_symbol(self, symbol: str) -> None:
        for field in FIELDS:
            self.set_value(symbol, field, ())
        del self.values[symbol]

    def permit_defaults(self, symbol: str) -> None:
        """A session's first definition of a symbol states no status and no volume, until the updates after it."""
        for field in ("status", "volume"):
            for value in ((0,), self.values[symbol][field]):
                self.set_value(symbol, field, value)

    def choose_symbol(self, is_listed: bool = True) -> str:
        return self.random.choice([symbol for symbol in SYMBOLS if (symbol in self.values) == is_listed])

    def change_field(self, symbol: str, field: str) -> None:
        price, size = next(self.prices), self.random.randint(1, 5000)
        values = {"status": (self.random.randint(1, 5),), "quote": (price, price + 1, size, 7), "trade": (price, size)}
        self.set_value(symbol, field, values.get(field, (price, size, 2**64 - price)))
        if field == "trade":
            self.set_value(symbol, "volume", (self.values[symbol]["volume"][0] + size,))


class Session:
    """One sender's numbering of the market. Each has its own instrument ids."""

    def __init__(self, market: Market, start_ns: int) -> None:
        self.market = market
        self.start_ns = self.feed_time_ns = start_ns
        self.next_sequence = 1  # Of unsent_updates[0].
        self.unsent_updates: list[bytes] = []
        self.ids = dict(zip(market.values, market.random.sample(range(len(SYMBOLS)), len(market.values))))
        self.extra_flags = 0
        self.padding = b"\0"
        self.heartbeat_error = 0  # Is added to the sequence of each heartbeat.
        self.is_muted = False
        self.clock_error_ns = 0
        self.line_b_time_error_ns = 0  # Is added to the feed times of line B.
        self.line_b_substitutes: dict[bytes, bytes] = {}  # By the update of line A.

    def add_update(self, instrument_id: int, kind: int, payload: bytes, flags: int = 0) -> None:
        header = struct.pack("<IBB2sq", instrument_id, kind, END_OF_EVENT_FLAG | flags | self.extra_flags,
                             self.padding * 2, 0)
        self.unsent_updates.append(header + payload.ljust(24, self.padding))

    def add_definition(self, symbol: str, flags: int = 0) -> None:
        self.add_update(self.ids[symbol], DEFINITION, (symbol.encode() + b"\0")[:24], flags)

    def add_field(self, symbol: str, field: str, flags: int = 0) -> None:
        values = self.market.values[symbol]
        kind, layout = {"status": (STATUS, "B"), "quote": (QUOTE, "<qqII"), "trade": (TRADE, "<qQ8x"),
                        "volume": (TRADE_SUMMARY, "<qQQ"),
                        **{name: (FIRST_USER_KIND + index, USER_LAYOUT) for name, index in USER_FIELDS.items()}}[field]
        last_trade = (values["trade"] or (NO_PRICE, 0)) if field == "volume" else ()
        if values[field]:
            self.add_update(self.ids[symbol], kind, struct.pack(layout, *last_trade, *values[field]), flags)

    def add_refresh(self, symbol: str) -> None:
        self.add_definition(symbol, REFRESH_FLAG)
        for field in FIELDS:
            if field != "trade":
                self.add_field(symbol, field, REFRESH_FLAG)

    def add_opening(self) -> None:
        for symbol in self.ids:
            self.market.permit_defaults(symbol)
            self.add_definition(symbol)
        for symbol in self.ids:
            self.add_refresh(symbol)

    def find_free_id(self) -> int:
        return self.market.random.choice(sorted(set(range(len(SYMBOLS))) - set(self.ids.values())))

    def advance_feed_time(self) -> int:
        self.feed_time_ns = max(self.feed_time_ns, time.time_ns() + self.clock_error_ns)
        return self.feed_time_ns

    def encode_snapshot(self) -> bytes:
        """Requires that unsent_updates is empty."""
        for symbol in self.ids:
            self.add_refresh(symbol)
        updates, self.unsent_updates = self.unsent_updates, []
        return encode_datagram(self.start_ns, self.next_sequence, self.feed_time_ns, updates, SNAPSHOT_TYPE)

    def take_datagrams(self) -> Iterator[tuple[int, bytes]]:
        """Yields (line index, datagram) for the unsent updates, or for a heartbeat."""
        updates, self.unsent_updates = self.unsent_updates, []
        sequence = self.next_sequence + (0 if updates else self.heartbeat_error)
        self.next_sequence += len(updates)
        feed_time_ns = self.advance_feed_time()
        for line_index, count in enumerate(() if self.is_muted else (MAX_UPDATE_COUNT, 31)):
            for index in range(0, len(updates) or 1, count):
                part = updates[index:index + count]
                if line_index == 1:
                    part = [self.line_b_substitutes.pop(update, update) for update in part]
                yield line_index, encode_datagram(self.start_ns, sequence + index,
                                                  feed_time_ns + line_index * self.line_b_time_error_ns, part)
