"""Each rule of the checker, on records with one planted error."""

import pytest

from .checker import Record, find_violations
from .market import History, State, Trade

STATES = [State(100 * index, (10 + index, 20, 1, 1), "TRADING", index) for index in range(3)]
TRADES = [Trade(100 * index, "AAPL", 15, 1) for index in range(3)]
MAX_AGE_NS = 50


def make_fresh_record(time_ns: int, **values: object) -> Record:
    return {"kind": "fresh", "time_ns": time_ns, "symbol": "AAPL", "values": values}


def make_trade_records(*trades: Trade) -> list[Record]:
    return [{"kind": "trade", "trade": list(trade)} for trade in trades]


@pytest.mark.parametrize(
    "records, expected_rules",
    [
        ([make_fresh_record(149, quote=[10, 20, 1, 1], volume=0), *make_trade_records(*TRADES)], []),
        ([make_fresh_record(151, quote=[10, 20, 1, 1])], ["old_value"]),
        ([make_fresh_record(120, quote=[10, 20, 1, 1], volume=1)], ["wrong_value"]),
        ([make_fresh_record(120, status="HALTED")], ["wrong_value"]),
        ([make_fresh_record(110, volume=1), make_fresh_record(120, volume=0)], ["decreasing_position"]),
        (make_trade_records(TRADES[0]._replace(size=2)), ["wrong_trade"]),
        (make_trade_records(TRADES[0], TRADES[2]), ["missing_trade"]),
        ([*make_trade_records(TRADES[0]), {"kind": "gap"}, *make_trade_records(TRADES[2])], []),
        ([*make_trade_records(TRADES[0]), {"kind": "gap"}, *make_trade_records(TRADES[0])], ["repeated_trade"]),
    ],
)
def test_checker_reports_exactly_the_violated_rule(records: list[Record], expected_rules: list[str]) -> None:
    assert list(find_violations(History({"AAPL": STATES}, TRADES), records, MAX_AGE_NS)) == expected_rules
