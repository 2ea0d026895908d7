"""Checks one reader's answers against what the feed meant. It prints the lines that `furlong-audit check` prints."""

import argparse
import bisect
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from .market import ABSENT

UNSUBSCRIBED = "unsubscribed"
LIVE, BLIND = "0", "2"
REPORT_INTERVAL_NS = 10**9  # For each rule.
Key = tuple[str, str]  # A symbol and a field.


@dataclass
class History:
    """The value at an index became true between its start time and its end time."""
    start_times_ns: list[int] = field(default_factory=lambda: [0])
    end_times_ns: list[int] = field(default_factory=lambda: [0])
    values: list[str] = field(default_factory=lambda: [ABSENT])

    def list_indexes(self, from_ns: int, to_ns: int) -> range:
        """Of the values that may have been true at some time of the interval."""
        return range(bisect.bisect_left(self.end_times_ns, from_ns, 1) - 1, bisect.bisect(self.start_times_ns, to_ns))

    def get_replacement_time_ns(self, index: int) -> float:
        return self.end_times_ns[index + 1] if index + 1 < len(self.values) else math.inf


def read_histories(path: Path) -> dict[Key, History]:
    histories: dict[Key, History] = defaultdict(History)
    with path.open() as file:
        for start_text, end_text, symbol, field_name, value in map(str.split, file):
            history = histories[symbol, field_name]
            history.start_times_ns.append(int(start_text))
            history.end_times_ns.append(int(end_text))
            history.values.append(value)
    return histories


class Checker:
    """Each check_KIND method takes the words of one kind of record line."""

    def __init__(self, options: argparse.Namespace) -> None:
        # A recorded time is the start of the recorder's poll: up to max_age after an update's arrival, or before it.
        self.is_backtest = options.backtest
        self.max_age_ns = options.max_age_ns * (2 if self.is_backtest else 1)
        self.histories = read_histories(options.feed_record)
        self.clock_points = [tuple(map(int, line.split())) for line in options.clock.read_text().splitlines()]
        self.time_ns = 0
        self.status = ""
        self.position = 0, 0  # In the feed, of the last snapshot.
        self.answers: dict[Key, str] = {}
        self.deadlines_ns: dict[Key, float] = {}  # Until when each fresh answer is known to be right.
        self.absent_keys: set[Key] = set()
        self.highest_prices: dict[Key, int] = {}
        self.trade_indexes: dict[str, int] = {}  # Of each symbol's last delivered trade since a discontinuity.
        self.report_times_ns: dict[str, int] = {}
        self.counts: Counter[str] = Counter()

    def convert_time(self, reader_time_ns: int) -> int:
        (first_ns, first_offset_ns), (last_ns, last_offset_ns) = self.clock_points
        drift_ns = (reader_time_ns - first_ns) * (last_offset_ns - first_offset_ns) // (last_ns - first_ns)
        return reader_time_ns - first_offset_ns - drift_ns

    def report_violation(self, rule: str, detail: str) -> None:
        if self.time_ns - self.report_times_ns.get(rule, -math.inf) > REPORT_INTERVAL_NS:
            self.report_times_ns[rule] = self.time_ns
            print("violation", self.time_ns, rule, detail)

    def find_true_index(self, rule: str, key: Key, value: str) -> int | None:
        """P1, P6 and P7: what is fresh at self.time_ns was true at most max_age earlier."""
        history = self.histories[key]
        indexes = history.list_indexes(self.time_ns - self.max_age_ns, self.time_ns)
        # A delivery's deadline may precede the sending, because an origin time is only a lower bound.
        end_index = indexes.stop if rule == "wrong_answer" and not self.is_backtest else len(history.values)
        try:
            return history.values.index(value, indexes.start, end_index)
        except ValueError:
            ages_ms = [(self.time_ns - history.get_replacement_time_ns(index)) // 10**6
                       for index in range(indexes.start) if history.values[index] == value]
            self.report_violation(rule, f"{key=} {value=} expected={history.values[indexes.stop - 1]} "
                                        f"age_ms={min(ages_ms, default=None)}")
            return None

    def check_answer(self, symbol: str, field_name: str, value: str) -> None:
        key = symbol, field_name
        self.deadlines_ns.pop(key, None)
        self.absent_keys.discard(key)
        if value == ABSENT:
            self.absent_keys.add(key)
        elif value != UNSUBSCRIBED:
            self.answers[key] = value
            self.deadlines_ns[key] = 0
            if field_name not in ("status", "volume"):
                price = int(value.split(",")[0])
                if price < self.highest_prices.get(key, 0):
                    self.report_violation("value_regressed", f"{key=} {price=} after {self.highest_prices[key]}")
                self.highest_prices[key] = price

    def is_value_expected(self, key: Key) -> bool:
        history = self.histories[key]
        return all(history.values[index] != ABSENT
                   for index in history.list_indexes(self.time_ns - self.max_age_ns, self.time_ns))

    def check_sample(self, status: str, epoch: str) -> None:
        self.counts["fresh"] += len(self.deadlines_ns)
        for key in [key for key, deadline_ns in self.deadlines_ns.items() if deadline_ns < self.time_ns]:
            index = self.find_true_index("wrong_answer", key, self.answers[key])
            self.deadlines_ns[key] = (self.time_ns + REPORT_INTERVAL_NS if index is None else
                                      self.histories[key].get_replacement_time_ns(index) + self.max_age_ns)
        if status == LIVE:
            self.last_live_words = self.time_ns, epoch, sum(map(self.is_value_expected, self.absent_keys))
            print("live", *self.last_live_words)
        elif status == BLIND != self.status:
            print("blind", self.time_ns)
        self.status = status

    def check_delivery(self, symbol: str, field_name: str, value: str) -> None:
        self.counts["update"] += 1
        self.find_true_index("wrong_delivery", (symbol, field_name), value)

    def check_trade(self, symbol: str, value: str) -> None:
        """P2: without a reported discontinuity, each trade is delivered once and in order."""
        if (index := self.find_true_index("wrong_delivery", (symbol, "trade"), value)) is not None:
            if index != (expected_index := self.trade_indexes.get(symbol, index - 1) + 1):
                self.report_violation("trade_order", f"{symbol=} {value=} {index=} {expected_index=}")
            self.trade_indexes[symbol] = index

    def check_discontinuity(self) -> None:
        self.trade_indexes.clear()

    def check_gap(self, cause: str) -> None:
        self.check_discontinuity()
        print("gap", self.time_ns, cause)

    def check_snapshot(self, epoch: str, session_start: str, next_sequence: str) -> None:
        self.check_discontinuity()
        if (position := (int(session_start), int(next_sequence))) < self.position:
            print("position_decrease", self.time_ns, f"{position=} after {self.position}")
        self.position = position
        print("snapshot", self.time_ns, epoch, 0)

    def check_file(self, path: Path) -> None:
        self.last_live_words = 0, "0:0", 0
        with path.open() as file:
            for kind, time_text, *words in (line.split() for line in file if line.endswith("\n")):
                self.time_ns = self.convert_time(int(time_text))
                getattr(self, f"check_{kind}")(*words)
        print("state", *self.last_live_words)
        print("totals", self.time_ns, self.counts["update"], self.counts["fresh"], 0, 0, 0)


def run_checker(options: argparse.Namespace) -> None:
    Checker(options).check_file(options.record)
