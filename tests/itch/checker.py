"""Checks one reader's records against the exchange's history."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from fractions import Fraction
from typing import Any

from .market import History, State, Trade

Record = dict[str, Any]  # A line of reader.py.
Violation = tuple[str, Record]  # The rule, and the record that violates it.


def has_values(state: State, values: dict[str, Any]) -> bool:
    return all(getattr(state, name) == (tuple(value) if name == "quote" else value) for name, value in values.items())


def check_fresh_values(history: History, records: Sequence[Record], max_age_ns: int) -> Iterator[Violation]:
    """Fresh values are those of one state of the last max_age_ns, and never of an earlier state than before."""
    min_indexes = dict.fromkeys(history.states, 0)
    for record in select_records(records, "fresh"):
        symbol = record["symbol"]
        states = history.states.get(symbol, [])
        end_index = bisect_right(states, record["time_ns"], key=lambda state: state.time_ns)
        first_index = max(bisect_right(states, record["time_ns"] - max_age_ns, key=lambda state: state.time_ns) - 1, 0)
        indexes = [index for index in range(first_index, end_index) if has_values(states[index], record["values"])]
        if not indexes:
            was_true = any(has_values(state, record["values"]) for state in reversed(states[:first_index]))
            yield "old_value" if was_true else "wrong_value", record
        elif indexes[-1] < min_indexes[symbol]:
            yield "decreasing_position", record
        else:
            min_indexes[symbol] = min(index for index in indexes if index >= min_indexes[symbol])


def check_trades(history: History, records: Sequence[Record]) -> Iterator[Violation]:
    """Trades are the exchange's, in its order. Only a gap may skip any."""
    indexes = {trade: index for index, trade in enumerate(history.trades)}
    next_index, may_skip = 0, True
    for record in records:
        may_skip = may_skip or record["kind"] == "gap"
        if record["kind"] != "trade":
            continue
        index = indexes.get(Trade(*record["trade"]))
        if index is None:
            yield "wrong_trade", record
        elif index < next_index:
            yield "repeated_trade", record
        else:
            if index > next_index and not may_skip:
                yield "missing_trade", record
            next_index, may_skip = index + 1, False


def find_violations(history: History, records: Sequence[Record], max_age_ns: int) -> dict[str, Record]:
    """Return the first violation of each rule."""
    return dict(reversed([*check_fresh_values(history, records, max_age_ns), *check_trades(history, records)]))


def select_records(records: Sequence[Record], kind: str) -> list[Record]:
    return [record for record in records if record["kind"] == kind]


def list_trades(records: Sequence[Record]) -> list[Trade]:
    return [Trade(*record["trade"]) for record in select_records(records, "trade")]


def compute_vwap(trades: Sequence[Trade], symbol: str) -> Fraction:
    own_trades = [trade for trade in trades if trade.symbol == symbol]
    return Fraction(sum(trade.price * trade.size for trade in own_trades), sum(trade.size for trade in own_trades))
