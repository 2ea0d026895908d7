"""What `furlong tail` prints for the fields that a feed gap has invalidated, or a refresh has changed."""

import re
import struct

import pytest

from support.live_feed import REFRESH_FLAG, STATUS_KIND, FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import wait_until

HALTED_STATUS = 4
pytestmark = pytest.mark.usefixtures("declared_feed_clock")


def test_invalid_trade_and_volume_are_not_printed_beside_a_fresh_quote(cluster):
    cluster.remove_standby()
    cluster.start_daemon("publisher", "alpha")
    tail = cluster.start_tail("alpha", "--interval", "0s")
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))

    def find_fresh_line(bid):
        session.send_updates(encode_instrument("IBM", bid * 10**9))
        return re.search(rf"fresh +bid {bid}\b.* last (\S+) +volume (\S+) +trading", tail.log_path.read_text())

    wait_until(lambda: session.send_updates([]) or cluster.get_counter("alpha", "publisher", "is_active"), "is_active")
    assert wait_until(lambda: find_fresh_line(100), "bid=100 is fresh").groups() == ("-", "0")
    session.next_sequence += 1
    assert wait_until(lambda: find_fresh_line(150), "bid=150 is fresh").groups() == ("?", "?")


def test_refresh_is_printed_only_if_it_changes_the_line(cluster):
    cluster.remove_standby()
    cluster.start_daemon("publisher", "alpha")
    tail = cluster.start_tail("alpha", "--interval", "0s", "--max-age", "60s")
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))
    halt = struct.pack("<IBBHq24s", 0, STATUS_KIND, REFRESH_FLAG, 0, 0, bytes([HALTED_STATUS]))

    def send_and_find(updates, pattern):
        session.send_updates(updates)
        return re.search(pattern, tail.log_path.read_text())

    wait_until(lambda: session.send_updates([]) or cluster.get_counter("alpha", "publisher", "is_active"), "is_active")
    wait_until(lambda: send_and_find(encode_instrument("IBM", 100 * 10**9), r"fresh +bid 100\b.*trading"), "bid=100")
    wait_until(lambda: send_and_find([halt, halt], "halted"), "the restated halt is printed")
    wait_until(lambda: send_and_find(encode_instrument("IBM", 150 * 10**9), r"bid 150\b"), "bid=150")
    assert tail.log_path.read_text().count("halted") == 1
