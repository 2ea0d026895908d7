"""Prints what a subscriber presents, as one JSON object a line. Usage: reader.py STREAM DIRECTORY"""

import json
import sys
import time

import furlong


def print_record(kind: str, **fields: object) -> None:
    print(json.dumps({"kind": kind, **fields}))


def convert_quote(quote: furlong.Quote | None) -> list[int | None] | None:
    return None if quote is None else [quote.bid_price, quote.ask_price, quote.bid_size, quote.ask_size]


def record_update(subscriber: furlong.Subscriber, update: furlong.Update) -> None:
    symbol = subscriber.get_symbol(update.instrument)
    time_ns = time.time_ns()  # Before the test of freshness, so that a pause cannot make a value look older.
    if update.kind == furlong.UpdateKind.TRADE and update.trade:
        print_record("trade", trade=[update.source_time_ns, symbol, update.trade.price, update.trade.size])
    elif update.quote and update.is_fresh():
        print_record("fresh", time_ns=time_ns, symbol=symbol, values={"quote": convert_quote(update.quote)})


def record_fresh_values(subscriber: furlong.Subscriber, instrument: int) -> None:
    time_ns = time.time_ns()
    status = subscriber.get_fresh_trading_status(instrument)
    values = {
        "quote": convert_quote(subscriber.get_fresh_quote(instrument)),
        "status": None if status is None else status.name,
        "volume": subscriber.get_fresh_volume(instrument),
    }
    if fresh_values := {name: value for name, value in values.items() if value is not None}:
        print_record("fresh", time_ns=time_ns, symbol=subscriber.get_symbol(instrument), values=fresh_values)


def main() -> None:
    subscriber = furlong.Subscriber(sys.argv[1], directory=sys.argv[2], replay_until_lapped=True)
    epoch = subscriber.get_epoch()
    is_between_messages = True

    def on_update(update: furlong.Update) -> None:
        nonlocal is_between_messages
        is_between_messages = bool(update.flags & furlong.UpdateFlag.END_OF_EVENT)
        record_update(subscriber, update)

    print_record("start")
    while True:
        subscriber.poll(
            on_update=on_update,
            on_gap=lambda gap: print_record("gap", cause=gap.cause.name),
        )
        if subscriber.get_epoch() != epoch:
            epoch = subscriber.get_epoch()
            print_record("epoch")
        # An execution is a trade and then a quote. The exchange's history has no state between the two.
        for instrument in range(subscriber.get_instrument_count() if is_between_messages else 0):
            record_fresh_values(subscriber, instrument)
        sys.stdout.flush()
        time.sleep(0.003)


if __name__ == "__main__":
    main()
