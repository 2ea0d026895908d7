"""Prints each book that a subscriber presents, as one JSON object a line. Usage: book_reader.py STREAM DIRECTORY"""

import json
import sys

import furlong

BOOK_KINDS = {furlong.UpdateKind.BID_LEVEL, furlong.UpdateKind.ASK_LEVEL, furlong.UpdateKind.BOOK_RESET}


def main() -> None:
    subscriber = furlong.Subscriber(
        sys.argv[1], directory=sys.argv[2], replay_until_lapped=True, wait_strategy=furlong.WaitStrategy.SLEEP
    )

    def print_book(instrument: int) -> None:
        fresh_book = subscriber.get_fresh_book(instrument)
        is_valid = furlong.ValidField.BOOK in subscriber.get_last_state(instrument).valid_fields
        book = fresh_book or (subscriber.get_last_book(instrument) if is_valid else None)
        record = {
            "kind": "book",
            "symbol": subscriber.get_symbol(instrument),
            "levels": book and json.dumps([book.bids, book.asks]),
            "is_fresh": fresh_book is not None,
            "epoch": subscriber.get_epoch().counter,
        }
        print(json.dumps(record))

    def on_update(update: furlong.Update) -> None:
        if update.kind in BOOK_KINDS or update.kind == furlong.UpdateKind.INVALIDATION:
            print_book(update.instrument)

    def on_snapshot(snapshot: furlong.Snapshot) -> None:
        print(json.dumps({"kind": "snapshot"}))
        for instrument in snapshot.changed_instruments:
            print_book(instrument)

    print(json.dumps({"kind": "start"}), flush=True)
    while True:
        subscriber.poll(
            on_update=on_update,
            on_snapshot=on_snapshot,
            on_gap=lambda gap: print(json.dumps({"kind": "gap", "cause": gap.cause.name})),
        )
        sys.stdout.flush()
        subscriber.wait()


if __name__ == "__main__":
    main()
