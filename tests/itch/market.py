"""Generates one session of ITCH 5.0 messages, and records the states and trades that they mean."""

import random
import struct
import time
from dataclasses import dataclass, field
from typing import NamedTuple

SYMBOLS = ("AAPL", "MSFT", "BRK.B", "007", "ZVZZT", "ABCDEFGH")  # The stock locate code is the index plus 1.
PRICE_FACTOR = 10**5  # From ITCH's four decimal places to Furlong's nine.
MAX_TIMESTAMP_JITTER_NS = 50_000
MAX_ORDER_COUNT = 12  # Of each instrument.

Quote = tuple[int | None, int | None, int, int]  # Bid price, ask price, bid size, ask size.


class State(NamedTuple):
    time_ns: int
    quote: Quote
    status: str
    volume: int


class Trade(NamedTuple):
    source_time_ns: int
    symbol: str
    price: int
    size: int


@dataclass
class History:
    """Spans sessions. Times are on the wall clock."""

    states: dict[str, list[State]] = field(default_factory=lambda: {symbol: [] for symbol in SYMBOLS})
    trades: list[Trade] = field(default_factory=list)
    update_counts: set[int] = field(default_factory=set)  # How many trades and quotes single order messages yielded.


@dataclass
class Order:
    side: bytes
    price: int
    share_count: int


@dataclass
class Instrument:
    locate_code: int
    symbol: str
    orders: dict[int, Order] = field(default_factory=dict)
    is_halted: bool = True
    volume: int = 0

    def encode_symbol(self) -> bytes:
        return self.symbol.encode().ljust(8)

    def compute_quote(self) -> Quote:
        def find_best_level(side: bytes, sign: int) -> tuple[int | None, int]:
            orders = [order for order in self.orders.values() if order.side == side]
            if not orders:
                return None, 0
            price = sign * max(sign * order.price for order in orders)
            return price * PRICE_FACTOR, sum(order.share_count for order in orders if order.price == price)

        (bid_price, bid_size), (ask_price, ask_size) = find_best_level(b"B", 1), find_best_level(b"S", -1)
        return bid_price, ask_price, bid_size, ask_size

    def encode_directory(self) -> bytes:
        return self.encode_symbol() + b"QN" + struct.pack(">I", 100) + b"NCZ PNN1N" + bytes(4) + b"N"

    def encode_trading_action(self) -> bytes:
        return self.encode_symbol() + (b"H" if self.is_halted else b"T") + b" " * 5

    def encode_order(self, reference: int) -> bytes:
        order = self.orders[reference]
        return struct.pack(">QcI8sI", reference, order.side, order.share_count, self.encode_symbol(), order.price)


class Market:
    def __init__(self, history: History, midnight_ns: int) -> None:
        self.history = history
        self.midnight_ns = midnight_ns
        self.random = random.Random(len(history.trades))
        self.instruments = [Instrument(index + 1, symbol) for index, symbol in enumerate(SYMBOLS)]
        self.messages: list[bytes] = []  # The sequence is the index plus 1.
        self.source_time_ns = 0  # Of the last message.
        self.allows_trades = True

    def open_session(self) -> None:
        self.source_time_ns = time.time_ns() - MAX_TIMESTAMP_JITTER_NS
        self.messages.append(self.encode_message(b"S", 0, b"O"))
        for instrument in self.instruments:
            self.add_message(b"R", instrument, instrument.encode_directory())
            self.toggle_halt(instrument)

    def encode_snapshot(self) -> list[bytes]:
        """The messages of GLIMPSE, which has no trades."""
        messages = []
        for instrument in self.instruments:
            bodies = [(b"R", instrument.encode_directory()), (b"H", instrument.encode_trading_action())]
            bodies += [(b"A", instrument.encode_order(reference)) for reference in instrument.orders]
            messages += [self.encode_message(code, instrument.locate_code, body) for code, body in bodies]
        return [*messages, b"G%20d" % (len(self.messages) + 1)]

    def add_random_message(self) -> None:
        instrument = self.random.choice(self.instruments)
        if self.random.random() < (0.1 if instrument.is_halted else 0.005):
            self.toggle_halt(instrument)
            return
        quote, trade_count = instrument.compute_quote(), len(self.history.trades)
        code = self.random.choice("XDUYEECPQ" if self.allows_trades else "XDUY").encode()
        if len(instrument.orders) <= self.random.randrange(MAX_ORDER_COUNT):
            body = instrument.encode_order(self.create_order(instrument, self.random.choice([b"B", b"S"])))
            code, attribution = self.random.choice([(b"A", b""), (b"F", b"MPID")])
            self.add_message(code, instrument, body + attribution)
        elif code in b"PQ":
            self.add_hidden_trade(code, instrument)
        elif code == b"Y":
            self.add_message(code, instrument, instrument.encode_symbol() + b"0")
        else:
            self.change_order(code, instrument)
        self.history.update_counts.add(len(self.history.trades) - trade_count + (instrument.compute_quote() != quote))

    def toggle_halt(self, instrument: Instrument) -> None:
        instrument.is_halted = not instrument.is_halted
        self.add_message(b"H", instrument, instrument.encode_trading_action())

    def create_order(self, instrument: Instrument, side: bytes) -> int:
        """Return the order's reference number."""
        reference = 2**40 + len(self.messages)
        price = instrument.locate_code * 10**6 + (-100 if side == b"B" else 100) * self.random.randint(1, 4)
        instrument.orders[reference] = Order(side, price, self.random.randint(1, 100_000))
        return reference

    def change_order(self, code: bytes, instrument: Instrument) -> None:
        reference, order = self.random.choice(list(instrument.orders.items()))
        is_removed = code in b"DU" or self.random.random() < 0.5
        size = order.share_count if is_removed else self.random.randint(1, order.share_count)
        order.share_count -= size
        if order.share_count == 0:
            del instrument.orders[reference]
        body, trade = b"", None
        if code == b"X":
            body = struct.pack(">I", size)
        elif code == b"E":
            body, trade = struct.pack(">IQ", size, len(self.messages)), (order.price, size)
        elif code == b"C":
            printable_code = self.random.choice([b"Y", b"N"])
            body = struct.pack(">IQcI", size, len(self.messages), printable_code, order.price + 1)
            trade = (order.price + 1, size) if printable_code == b"Y" else None
        elif code == b"U":
            new_reference = self.create_order(instrument, order.side)
            new_order = instrument.orders[new_reference]
            body = struct.pack(">QII", new_reference, new_order.share_count, new_order.price)
        self.add_message(code, instrument, struct.pack(">Q", reference) + body, trade)

    def add_hidden_trade(self, code: bytes, instrument: Instrument) -> None:
        price, size = instrument.locate_code * 10**6 + self.random.randint(-99, 99), self.random.randint(1, 1000)
        if code == b"P":
            body = struct.pack(">QcI8sIQ", 0, b"B", size, instrument.encode_symbol(), price, len(self.messages))
        else:
            body = struct.pack(">Q8sIQc", size, instrument.encode_symbol(), price, len(self.messages), b"H")
        self.add_message(code, instrument, body, (price, size))

    def add_message(
        self, code: bytes, instrument: Instrument, body: bytes, trade: tuple[int, int] | None = None
    ) -> None:
        """`trade` is a price and a size."""
        time_ns = time.time_ns()
        self.source_time_ns = time_ns - self.random.randrange(MAX_TIMESTAMP_JITTER_NS)
        self.messages.append(self.encode_message(code, instrument.locate_code, body))
        if trade:
            instrument.volume += trade[1]
            self.history.trades.append(Trade(self.source_time_ns, instrument.symbol, trade[0] * PRICE_FACTOR, trade[1]))
        status = "HALTED" if instrument.is_halted else "TRADING"
        state = State(time_ns, instrument.compute_quote(), status, instrument.volume)
        self.history.states[instrument.symbol].append(state)

    def encode_message(self, code: bytes, locate_code: int, body: bytes) -> bytes:
        timestamp = (self.source_time_ns - self.midnight_ns).to_bytes(6, "big")
        return code + struct.pack(">HH", locate_code, 0) + timestamp + body
