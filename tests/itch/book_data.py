"""ITCH messages and DBN MBO files with their expected books of ten levels, either real or generated."""

import csv
import gzip
import json
import os
import random
import struct
from collections.abc import Iterator
from decimal import Decimal
from itertools import groupby
from pathlib import Path

DEFAULT_DIRECTORY = Path(__file__).resolve().parents[3] / "shared" / "data" / "depth"
DATA_DIRECTORY = Path(os.environ.get("FURLONG_DEPTH_DATA_DIRECTORY", DEFAULT_DIRECTORY))
DEPTH = 10
ITCH_PRICE_FACTOR = 10**5
MESSAGE_SIZES = dict(zip(b"SRHYLVWKJh", (12, 39, 25, 20, 26, 35, 12, 28, 35, 21)))
MESSAGE_SIZES.update(zip(b"AFECXDUPQBIN", (36, 40, 31, 36, 23, 19, 35, 44, 40, 19, 50, 20)))

Order = tuple[bytes, int, int]  # Side, price and size.
Books = dict[str, list[str]]  # By symbol: each different book in order, as book_reader.py prints it.


def format_book(orders: dict[int, Order]) -> str:
    sides = []
    for side, sign in ((b"B", -1), (b"S", 1)):
        ranked = sorted((sign * price, size) for order_side, price, size in orders.values() if order_side == side)
        levels = [(rank, [size for _, size in group]) for rank, group in groupby(ranked, lambda order: order[0])]
        sides.append([[sign * rank, sum(sizes), len(sizes)] for rank, sizes in levels[:DEPTH]])
    return json.dumps(sides)


def remove_repeats(books: list[str]) -> list[str]:
    return [book for book, _ in groupby(books)]


def generate_orders(event_count: int) -> Iterator[tuple[int, Order, bool]]:
    """Yield an order's id, the order, and whether it is added or deleted. Each is one event."""
    generator = random.Random(1)
    orders: dict[int, Order] = {}
    for order_id in range(1, event_count + 1):
        if len(orders) > generator.randrange(80):
            deleted_id = generator.choice(list(orders))
            yield deleted_id, orders.pop(deleted_id), False
        else:
            side = generator.choice([b"B", b"S"])
            tick_count = 1000 + (-1 if side == b"B" else 1) * generator.randint(1, 16)
            orders[order_id] = (side, tick_count * 10**7, generator.randint(1, 500))
            yield order_id, orders[order_id], True


def generate_itch_messages() -> list[bytes]:
    def encode_message(code: bytes, body: bytes) -> bytes:
        return (code + struct.pack(">H", 1) + bytes(8) + body).ljust(MESSAGE_SIZES[code[0]])

    messages = [encode_message(b"S", b"O"), encode_message(b"R", b"IBM")]
    for order_id, (side, price, size), is_added in generate_orders(12_000):
        body = struct.pack(">QcI8sI", order_id, side, size, b"IBM     ", price // ITCH_PRICE_FACTOR)
        messages.append(encode_message(b"A", body) if is_added else encode_message(b"D", body[:8]))
    messages.insert(9000, encode_message(b"D", bytes(8)))  # Of an unknown order.
    return messages


def read_itch_messages() -> list[bytes]:
    data = (DATA_DIRECTORY / "itch" / "ex20101224.TEST_ITCH_50").read_bytes()
    messages, offset = [], 0
    while offset < len(data):
        messages.append(data[offset + 2 : offset + 2 + MESSAGE_SIZES[data[offset + 2]]])
        offset += 2 + len(messages[-1])
    return messages


def follow_itch_messages(messages: list[bytes]) -> tuple[Books, dict[int, tuple[str, int]]]:
    """Also return, by the index of each message with an unknown order, its symbol and its number of earlier books."""
    symbols: dict[bytes, str] = {}
    all_orders: dict[str, dict[int, Order]] = {}
    books: Books = {}
    unknown_orders = {}
    for index, message in enumerate(messages):
        code = message[:1]
        if code == b"R":
            symbol = symbols[message[1:3]] = message[11:19].decode().strip()
            all_orders[symbol], books[symbol] = {}, [format_book({})]
        if code not in b"AFECXDU":
            continue
        symbol, order_id = symbols[message[1:3]], int.from_bytes(message[11:19], "big")
        orders = all_orders[symbol]
        if code in b"AF":
            side, size, price = struct.unpack_from(">cI8xI", message, 19)
            orders[order_id] = (side, price * ITCH_PRICE_FACTOR, size)
        elif order_id not in orders:
            unknown_orders[index] = (symbol, len(books[symbol]))
        else:
            side, price, size = orders.pop(order_id)
            if code == b"U":
                order_id, size, price = struct.unpack_from(">QII", message, 19)
                orders[order_id] = (side, price * ITCH_PRICE_FACTOR, size)
            elif code != b"D" and (remaining_size := size - int.from_bytes(message[19:23], "big")):
                orders[order_id] = (side, price, remaining_size)
        if (book := format_book(orders)) != books[symbol][-1]:
            books[symbol].append(book)
    return books, unknown_orders


def read_rows(path: Path) -> list[list[str]]:
    with gzip.open(path, "rt") as file:
        return list(csv.reader(file))[1:]


def read_itch_books(symbol: str) -> list[str]:
    """They have no order counts."""

    def convert_side(values: list[str]) -> list[list[int]]:
        return [[int(Decimal(price) * 10**9), int(size)] for price, size in zip(values[::4], values[1::4]) if price]

    rows = read_rows(DATA_DIRECTORY / "itch" / f"expected_{symbol}_book_10.csv.gz")
    books = [json.dumps([convert_side(row[1:]), convert_side(row[3:])]) for row in rows]
    return remove_repeats([format_book({}), *books])


def remove_order_counts(books: list[str]) -> list[str]:
    return remove_repeats([json.dumps([[level[:2] for level in side] for side in json.loads(book)]) for book in books])


def read_mbo_data() -> tuple[list[Path], Books]:
    def convert_side(values: list[str]) -> list[list[int]]:
        return [list(map(int, values[index : index + 3])) for index in range(0, 3 * DEPTH, 3) if values[index]]

    directory = DATA_DIRECTORY / "cme-mbo"
    rows = read_rows(directory / "expected_top_10.csv.gz")
    books = [json.dumps([convert_side(row[3:]), convert_side(row[3 + 3 * DEPTH :])]) for row in rows]
    return sorted(directory.glob("*.dbn.zst")), {"ESH4": books}


def generate_mbo_data(directory: Path) -> tuple[list[Path], Books]:
    """The file has no symbol mapping, so the symbol is the instrument id."""

    def encode_record(action: bytes, order_id: int, order: Order) -> bytes:
        side, price, size = order
        time_ns = 1_700_000_000 * 10**9 + len(records)
        fields = (order_id, price, size, 128, 0, action, side.replace(b"S", b"A"), time_ns)
        return struct.pack("<BBHIqQqIBBccq8x", 14, 0xA0, 1, 7, time_ns, *fields)

    records = [b"DBN\x01" + struct.pack("<I", 120) + bytes(120)]
    records.append(encode_record(b"R", 0, (b"N", 0, 0)))
    orders: dict[int, Order] = {}
    books = [format_book(orders)]
    for order_id, order, is_added in generate_orders(40_000):
        records.append(encode_record(b"A" if is_added else b"C", order_id, order))
        orders[order_id] = order
        if not is_added:
            del orders[order_id]
        books.append(format_book(orders))
    (directory / "orders.dbn").write_bytes(b"".join(records))
    return [directory / "orders.dbn"], {"7": remove_repeats(books)}
