"""A real publisher and a sender that answers clock probes as docs/feeds.md describes."""

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import wait_until
from support.probe_responder import ProbeResponder

LEAD_NS = 500_000_000


def test_lead_of_the_senders_clock_hides_no_initial_delay(cluster):
    cluster.remove_standby()
    cluster.start_daemon("publisher", "alpha")
    wait_until(lambda: cluster.find_process("alpha", "publisher"), "the publisher is running")
    # The feed times agree with the publisher's wall clock, so each is LEAD_NS old by the sender's clock.
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))
    responder = ProbeResponder(session.lines, lambda: session)
    responder.lead_ns = LEAD_NS

    def measure_excess_delay_ns():
        session.send_updates(encode_instrument("IBM", 100))
        return cluster.get_counter("alpha", "publisher", "feed_excess_delay_ns")

    wait_until(lambda: measure_excess_delay_ns() > LEAD_NS // 2, "the feed is late")
    session.clock_error_ns = LEAD_NS
    wait_until(lambda: measure_excess_delay_ns() == 0, "the feed is timely")
    responder.stop_thread()


def test_feed_without_a_clock_bound_reports_a_delay_of_one_hour(cluster):
    cluster.remove_standby()
    cluster.start_daemon("publisher", "alpha")
    wait_until(lambda: cluster.find_process("alpha", "publisher"), "the publisher is running")
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))

    def measure_excess_delay_ns():
        session.send_updates(encode_instrument("IBM", 100))
        return cluster.get_counter("alpha", "publisher", "feed_excess_delay_ns")

    assert wait_until(measure_excess_delay_ns, "the feed is late") == 3600 * 10**9
