"""The books of ITCH and MBO feeds at a remote reader, through loss, a lap, an outage and a failover."""

import json
import signal
import struct
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import pytest

from furlong_scenario.hosts import FIRST_ADDRESS
from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.system import SECOND_NS, run_command
from support.namespaces import require_sandbox_command

from . import book_data
from .book_data import Books
from .checker import Record
from .cluster import DECLARED_CLOCK, PUBLISHER_HOSTS, READER_HOSTS, REMOTE_HOST, Cluster

FEED_DURATION_SECONDS = 6
LAP_SECONDS = 0.8  # Each feed has more than ring_slots updates in this time.
EMPTY_MESSAGE = b"Y" + bytes(19)  # It yields no update, but takes a slot.
has_real_data = book_data.DATA_DIRECTORY.is_dir()
with_each_source = pytest.mark.parametrize("is_real", [has_real_data], ids=["real" if has_real_data else "generated"])


class BookCluster(Cluster):
    book_depth = book_data.DEPTH
    ring_slots = 4096
    reader_name = "book_reader.py"

    def get_counter(self, host_name: str, role: str, name: str) -> int:
        command = [str(self.furlong_binary), "top", "--config", str(self.config_path), "--host", host_name, "--json"]
        processes = json.loads(run_command(self.hosts[host_name].wrap_command(command)))
        return sum(process["counters"][name] for process in processes if process["role"] == role)

    def set_remote_loss(self, percent: int) -> None:
        rule = f"meta l4proto udp numgen random mod 100 <= {percent - 1} drop"
        table = f"table ip test {{ chain loss {{ type filter hook input priority 0; {rule}; }}; }}"
        run_command(self.hosts[REMOTE_HOST].wrap_command(["nft", f"flush ruleset; {table}"]))

    def get_last_books(self) -> dict[str, str | None]:
        return {record["symbol"]: record["levels"] for record in self.records[REMOTE_HOST] if record["kind"] == "book"}

    def inject_faults(self, run_for: Callable[[float], None]) -> None:
        """It takes about 4 s. The host alpha must be active."""
        self.set_remote_loss(5)
        run_for(1)
        self.readers[REMOTE_HOST].send_signal(signal.SIGSTOP)
        run_for(LAP_SECONDS)
        self.readers[REMOTE_HOST].send_signal(signal.SIGCONT)
        run_for(0.5)
        self.set_remote_loss(100)
        run_for(LAP_SECONDS)
        self.set_remote_loss(5)
        run_for(0.8)
        self.kill_handler("alpha")

    def finish(self, expected_books: dict[str, str | None]) -> list[Record]:
        self.wait_until(lambda: self.get_last_books() == expected_books, "the reader has the last books")
        assert self.handlers["beta"].poll() is None
        return self.records[REMOTE_HOST]


def play_itch(furlong_binary: Path, directory: Path, messages: list[bytes], last_books: dict) -> list[Record]:
    cluster = BookCluster(furlong_binary, furlong_binary.with_name("itch_handler"), directory, DECLARED_CLOCK)
    messages = [item for message in messages for item in (message, *[EMPTY_MESSAGE] * 3)]  # So that the ring is lapped.
    market = cluster.exchange.market
    sent_count = 0

    def send_messages(new_messages: list[bytes]) -> None:
        timestamp = (time.time_ns() - market.midnight_ns).to_bytes(6, "big")
        market.messages += [message[:5] + timestamp + message[11:] for message in new_messages]

    def is_ready() -> bool:
        send_messages([EMPTY_MESSAGE])
        return all(cluster.list_roles(name)[-1] == role for name, role in zip(cluster.handlers, ("active", "ready")))

    def run_for(duration_seconds: float) -> None:
        first_count, start_time = sent_count, time.monotonic()

        def is_over() -> bool:
            nonlocal sent_count
            elapsed_seconds = min(time.monotonic() - start_time, duration_seconds)
            count = first_count + int(elapsed_seconds * len(messages) / FEED_DURATION_SECONDS)
            send_messages(messages[sent_count:count])
            sent_count = count
            return elapsed_seconds == duration_seconds

        cluster.wait_until(is_over, f"duration_seconds={duration_seconds} has passed")

    for name in PUBLISHER_HOSTS:
        cluster.start_handler(name)
        cluster.wait_until(is_ready, "alpha is active, and any standby is ready")
    cluster.inject_faults(run_for)
    run_for(FEED_DURATION_SECONDS * (1.01 - sent_count / len(messages)))
    return cluster.finish(last_books)


def play_feed_file(furlong_binary: Path, directory: Path, feed_path: Path, last_books: dict) -> list[Record]:
    addresses = [str(FIRST_ADDRESS + len(READER_HOSTS))]  # The exchange's.
    feed_keys = f'source = "udp"\nline_a = "0.0.0.0:14610"\nsender_addresses = {addresses}'
    cluster = BookCluster(furlong_binary, furlong_binary, directory, feed_keys)
    for name in PUBLISHER_HOSTS:
        command = [furlong_binary, "publisher", cluster.config_path, "--host", name]
        cluster.handlers[name] = cluster.start_process(name, "handler", command)
    cluster.run_for(0.5)
    cluster.start_process("exchange", "feed", [furlong_binary, "feed", cluster.config_path, "--file", feed_path])
    cluster.wait_until(cluster.get_last_books, "the reader has a book")
    if not cluster.get_counter("alpha", "publisher", "is_active"):
        cluster.handlers = dict(zip(PUBLISHER_HOSTS, reversed(cluster.handlers.values())))
    cluster.inject_faults(cluster.run_for)
    return cluster.finish(last_books)


def space_evenly(path: Path) -> None:
    """Rewrite a feed file of fixed records, whose real times have pauses of hours. Equal times stay equal."""
    data = bytearray(path.read_bytes())
    offsets = range(64, len(data), 48)
    new_times_ns: dict[bytes, int] = {}
    for index, offset in enumerate(offsets):
        time_ns = FEED_DURATION_SECONDS * SECOND_NS * index // len(offsets)
        time_ns = new_times_ns.setdefault(bytes(data[offset : offset + 8]), time_ns)
        struct.pack_into("<q", data, offset, time_ns)
    struct.pack_into("<q", data, 24, time_ns)
    struct.pack_into("<Q", data, 56, 0)  # No checksum.
    path.write_bytes(data)


def check_books(records: list[Record], expected_books: Books) -> None:
    """Each book is an expected one. It is the same as or the next after its predecessor, unless a snapshot skips."""
    indexes: dict[tuple[str, str], set[int]] = defaultdict(set)
    for symbol, books in expected_books.items():
        for index, book in enumerate(books):
            indexes[symbol, book].add(index)
    candidates = {symbol: {0} for symbol in expected_books}
    may_skip = set(expected_books)
    fresh_books = set()
    for record in records:
        if record["kind"] == "snapshot":
            may_skip = set(expected_books)
        if record["kind"] != "book" or record["levels"] is None:
            continue
        symbol, previous = record["symbol"], candidates[record["symbol"]]
        first_index = min(previous)
        candidates[symbol] = {
            index
            for index in indexes[symbol, record["levels"]]
            if (index >= first_index if symbol in may_skip else index in previous or index - 1 in previous)
        }
        assert candidates[symbol], f"after index={first_index}: {record}"
        may_skip.discard(symbol)
        if record["is_fresh"]:
            fresh_books.add((symbol, record["levels"]))
    assert len(fresh_books) > sum(map(len, expected_books.values())) / 10
    assert {"LAPPED", "HOST_RECOVERY"} <= {record["cause"] for record in records if record["kind"] == "gap"}
    assert len({record["epoch"] for record in records if record["kind"] == "book"}) > 1


def load_itch_messages(is_real: bool) -> list[bytes]:
    require_sandbox_command()
    return book_data.read_itch_messages() if is_real else book_data.generate_itch_messages()


@with_each_source
def test_itch_books(furlong_binary: Path, tmp_path: Path, is_real: bool) -> None:
    messages = load_itch_messages(is_real)
    books, unknown_orders = book_data.follow_itch_messages(messages)
    if is_real:
        assert len(unknown_orders) == 117
        for symbol, symbol_books in books.items():
            assert book_data.remove_order_counts(symbol_books) == book_data.read_itch_books(symbol)
    messages = [message for index, message in enumerate(messages) if index not in unknown_orders]
    last_books = {symbol: symbol_books[-1] for symbol, symbol_books in books.items()}
    records = call_in_sandbox(play_itch, furlong_binary, tmp_path, messages, last_books)
    check_books(records, books)


@with_each_source
def test_unknown_itch_order_invalidates_its_instrument(furlong_binary: Path, tmp_path: Path, is_real: bool) -> None:
    messages = load_itch_messages(is_real)
    books, unknown_orders = book_data.follow_itch_messages(messages)
    last_books: dict[str, str | None] = {symbol: symbol_books[-1] for symbol, symbol_books in books.items()}
    for symbol, book_count in unknown_orders.values():
        books[symbol], last_books[symbol] = books[symbol][:book_count], None
    # The last message lists another instrument, which shows that the handler has continued.
    messages.append((b"R" + struct.pack(">H", 60) + bytes(8) + b"LAST").ljust(39))
    books["LAST"] = [book_data.format_book({})]
    records = call_in_sandbox(play_itch, furlong_binary, tmp_path, messages, last_books | {"LAST": books["LAST"][0]})
    for record in records:
        assert record["kind"] != "book" or record["levels"] is None or record["levels"] in books[record["symbol"]]


@with_each_source
def test_mbo_books(furlong_binary: Path, tmp_path: Path, is_real: bool) -> None:
    require_sandbox_command()
    paths, books = book_data.read_mbo_data() if is_real else book_data.generate_mbo_data(tmp_path)
    feed_path = tmp_path / "books.feed"
    run_command([str(furlong_binary), "convert", "--fixed-records", "--book-depth=10", *map(str, [*paths, feed_path])])
    space_evenly(feed_path)
    last_books = {symbol: symbol_books[-1] for symbol, symbol_books in books.items()}
    check_books(call_in_sandbox(play_feed_file, furlong_binary, tmp_path, feed_path, last_books), books)
