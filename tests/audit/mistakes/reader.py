"""A strategy that queries every field of every symbol, and records each answer that changed. It judges nothing."""

import argparse
import random
import signal
import struct
import time
from functools import partial
from typing import TextIO

import furlong
from furlong.backtest import Backtest

from .c_subscriber import CSubscriber
from .checker import UNSUBSCRIBED
from .market import ABSENT, SYMBOLS, USER_FIELDS, USER_LAYOUT, format_value

SLOW_CALLBACK_S = 0.002
SUBSCRIPTION_CHANGE_PROBABILITY = 0.2  # For each sample.
MIN_POLL_COUNT, MAX_POLL_COUNT = 4, 32  # For each sample. An addition takes effect within the minimum.


def format_answer(answer: tuple | int) -> str:
    return format_value(answer if isinstance(answer, tuple) else (int(answer),))


class Reader:
    def __init__(self, subscriber: furlong.Subscriber | CSubscriber, conflate: bool, file: TextIO) -> None:
        self.subscriber = subscriber
        self.file = file
        self.is_slow = False
        self.subscription = {""}  # Symbols and prefixes.
        self.answers: dict[tuple[str, str], object] = {}
        self.queries = {"status": subscriber.get_fresh_trading_status, "quote": subscriber.get_fresh_quote,
                        "trade": subscriber.get_fresh_trade, "volume": subscriber.get_fresh_volume,
                        **{field: partial(self.query_user_value, index) for field, index in USER_FIELDS.items()}}
        self.callbacks = {"on_gap": self.on_gap, "on_snapshot": self.on_snapshot,
                          **({"on_change": self.on_change} if conflate else {"on_update": self.on_update})}

    def query_user_value(self, kind_index: int, handle: int) -> tuple[int, ...] | None:
        value = self.subscriber.get_fresh_user_value(handle, kind_index)
        return value and struct.unpack(USER_LAYOUT, value[1])

    def write_line(self, *words: object) -> None:
        self.file.write(" ".join(map(str, words)) + "\n")

    def format_epoch(self) -> str:
        epoch = self.subscriber.get_epoch()
        return f"{epoch.counter}:{epoch.incarnation}"

    def has_deadline(self, delivery: furlong.Update | furlong.Change) -> bool:
        return delivery.fresh_until_ns != furlong.NEVER_FRESH_NS

    def write_delivery(self, delivery: furlong.Update | furlong.Change, trade: furlong.Trade | None) -> None:
        answers = {"status": delivery.status, "quote": delivery.quote, "volume": delivery.volume,
                   "trade": trade if trade and trade.price is not None else None}
        for field, answer in answers.items():
            if answer is not None and self.has_deadline(delivery):
                self.write_line("delivery", delivery.fresh_until_ns, self.subscriber.get_symbol(delivery.instrument),
                                field, format_answer(answer))
        if self.is_slow:
            time.sleep(SLOW_CALLBACK_S)

    def on_update(self, update: furlong.Update) -> None:
        self.write_delivery(update, update.trade)
        if update.kind == furlong.UpdateKind.INVALIDATION or not self.has_deadline(update):
            self.write_line("discontinuity", 0)
        elif update.kind == furlong.UpdateKind.TRADE and furlong.UpdateFlag.REFRESH not in update.flags:
            self.write_line("trade", update.fresh_until_ns, self.subscriber.get_symbol(update.instrument),
                            format_answer(update.trade))

    def on_change(self, change: furlong.Change) -> None:
        self.write_delivery(change, change.last_trade)

    def on_gap(self, gap: furlong.Gap) -> None:
        if gap.cause == furlong.GapCause.FEED_GAP and gap.missing_feed_sequences.stop == 0:
            return  # It is part of a snapshot, and the samples show which fields are missing.
        self.write_line("gap", self.subscriber.get_time_ns(), furlong.GapCause(gap.cause).name.lower())

    def on_snapshot(self, snapshot: furlong.Snapshot) -> None:
        self.write_line("snapshot", self.subscriber.get_time_ns(), self.format_epoch(), snapshot.feed_session_id,
                        snapshot.next_feed_sequence)

    def toggle_subscription(self, text: str) -> None:
        name = ("unsubscribe" if text in self.subscription else "subscribe") + ("" if text in SYMBOLS else "_prefix")
        getattr(self.subscriber, name)(text)
        self.subscription ^= {text}

    def poll_subscriber(self) -> None:
        for poll_count in range(1, MAX_POLL_COUNT):
            if self.subscriber.poll(**self.callbacks) == 0 and poll_count >= MIN_POLL_COUNT:
                return

    def take_sample(self) -> None:
        start_ns = self.subscriber.get_time_ns()
        for symbol in SYMBOLS:
            handle = self.subscriber.find_instrument(symbol)
            no_answer = ABSENT if self.subscription & {"", symbol[0], symbol} else UNSUBSCRIBED
            for field, query in self.queries.items():
                if handle is None or (answer := query(handle)) is None:
                    answer = no_answer
                if self.answers.get((symbol, field)) != answer:
                    self.answers[symbol, field] = answer
                    self.write_line("answer", start_ns, symbol, field,
                                    answer if answer is no_answer else format_answer(answer))
        self.write_line("sample", start_ns, int(self.subscriber.get_status()), self.format_epoch())


class BacktestReader(Reader):
    def has_deadline(self, delivery: furlong.Update | furlong.Change) -> bool:
        """A recording does not hold the deadline of an update that was already stale."""
        return delivery.is_fresh()


def run_backtest(options: argparse.Namespace) -> None:
    with (Backtest(options.directory / "recording.*", max_age_ns=options.max_age_ns) as backtest,
          options.record.open("w") as file):
        reader = BacktestReader(backtest.subscriber, False, file)
        next_sample_ns = 0
        while backtest.advance_clock(options.max_age_ns // 2):
            backtest.subscriber.poll(**reader.callbacks)
            if (now_ns := backtest.subscriber.get_time_ns()) >= next_sample_ns:
                reader.take_sample()
                next_sample_ns = now_ns + options.max_age_ns // 2


def run_reader(options: argparse.Namespace) -> None:
    """With a stride above 1, the subscription keeps changing. The signals are those of `furlong-audit read`."""
    stop_signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda received, _: stop_signals.append(received))
    if options.c_library:
        subscriber = CSubscriber(options.c_library, options.directory, options.conflate)
    else:
        subscriber = furlong.Subscriber("audit", directory=options.directory, starts_empty=options.stride > 1,
                                        conflate=options.conflate)
    generator = random.Random(f"{options.seed} {options.record.name}")
    with options.record.open("w") as file:
        reader = Reader(subscriber, options.conflate, file)
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            signal.signal(number, lambda received, _: setattr(reader, "is_slow", received == signal.SIGUSR1))
        if options.stride > 1:
            reader.subscription.clear()
        while not stop_signals:
            if options.stride > 1 and generator.random() < SUBSCRIPTION_CHANGE_PROBABILITY:
                reader.toggle_subscription(generator.choice(SYMBOLS)[:generator.choice([1, 24, 24, 24])])
            reader.poll_subscriber()
            reader.take_sample()
            file.flush()
            time.sleep(options.max_age_ns / 2e9)
