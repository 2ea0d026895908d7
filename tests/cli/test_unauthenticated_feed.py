"""A known issue: an address is the only credential of a feed's sender."""

import pytest

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import wait_for_output, wait_until


@pytest.mark.xfail(reason="unauthenticated-datagrams", raises=AssertionError)
def test_other_program_at_the_senders_address_publishes_nothing(cluster):
    cluster.start_cluster()
    tail = cluster.start_tail("gamma")
    wait_for_output(tail, " fresh ")
    session = FeedSession(FeedLines(["127.0.0.1", "127.0.0.2"], [cluster.base_port + 10] * 2))

    def send_and_check_delivery():
        session.send_updates(encode_instrument("INJECTED", 666))
        return "INJECTED" in tail.log_path.read_text() or session.next_sequence > 1500

    wait_until(send_and_check_delivery, "a quote is delivered or 500 are sent")
    assert "INJECTED" not in tail.log_path.read_text()
