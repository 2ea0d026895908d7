"""What `furlong tail` prints for the fields that a feed gap has invalidated."""

import re

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import wait_until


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
