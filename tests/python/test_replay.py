"""A replay's readers have nothing fresh that the recorder had stale."""

import struct
import time

import furlong
import pytest
from furlong.backtest import Backtest

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import TIMEOUT_SECONDS

FIRST_BID, LATE_BID, LAST_BID = 100, 55, 101
# Sent with each bid: a trade summary that makes the volume valid, and then trades that are read late.
VOLUME_UPDATES = {
    FIRST_BID: [struct.pack("<IBB2xqqQQ", 0, 5, 3, 0, 1, 1, 1000)],
    LATE_BID: [struct.pack("<IBB2xqqQ8x", 0, 2, 1, 0, 1, 10)],
    LAST_BID: [],
}


def get_recorded_freshness(path):
    """Whether each bid of the recording was ever fresh."""
    freshness = {}
    if path.exists() and path.stat().st_size > 64:
        with Backtest(path, ["IBM"]) as backtest:
            backtest.run_to_end(on_update=lambda update: add_freshness(freshness, update))
    return freshness


def add_freshness(freshness, update):
    if update.quote:
        freshness[update.quote.bid_price] = freshness.get(update.quote.bid_price) or update.is_fresh()


def add_volume(volumes, subscriber, update):
    if update.kind == furlong.UpdateKind.TRADE:
        volumes.append(subscriber.get_last_state(0).volume)


def run_until(step, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        step()
        time.sleep(0.002)


def record_late_quote_before_downtime(cluster):
    publisher = cluster.start_daemon("publisher", "alpha")
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))
    path = cluster.directory / "day"
    arguments = ["record", path, "--config", cluster.config_path, "--host", "alpha", "--rotate-size", "1GB"]

    def send_until_recorded(bid, part_number):
        run_until(
            lambda: session.send_updates(VOLUME_UPDATES[bid] + encode_instrument("IBM", bid)),
            lambda: get_recorded_freshness(path.with_suffix(f".{part_number:06}")).get(bid) == (bid != LATE_BID),
        )

    recorder = cluster.start_command(*arguments)
    send_until_recorded(FIRST_BID, 1)
    session.lines.delays_ns = [300_000_000] * 2
    send_until_recorded(LATE_BID, 1)
    recorder.kill()
    recorder.wait(TIMEOUT_SECONDS)
    session.lines.delays_ns = [0, 0]
    run_until(lambda: session.send_updates(encode_instrument("IBM", LAST_BID)), lambda: not session.lines.queue)
    recorder = cluster.start_command(*arguments)
    send_until_recorded(LAST_BID, 2)
    recorder.terminate()
    run_until(lambda: session.send_updates([]), lambda: recorder.poll() is not None)
    publisher.kill()
    publisher.wait(TIMEOUT_SECONDS)
    return f"{path}.*"


@pytest.mark.usefixtures("declared_feed_clock")
@pytest.mark.parametrize("source", ["file", "udp"])
def test_quote_that_was_read_late_is_never_fresh(cluster, source):
    cluster.remove_standby()
    pattern = record_late_quote_before_downtime(cluster)
    cluster.edit_config('stream = "demo"', 'stream = "replay"')
    cluster.edit_config('max_age = "50ms"', 'max_age = "1s"')
    if source == "file":
        cluster.replace_feed_table(f'[feed]\nsource = "file"\npath = "{pattern}"')
    freshness, volumes, expected_volumes = {}, [], []
    with Backtest(pattern, ["IBM"]) as backtest:
        backtest.run_to_end(on_update=lambda update: add_volume(expected_volumes, backtest.subscriber, update))
        expected_final_volume = backtest.subscriber.get_last_state(0).volume

    def on_update(update):
        add_freshness(freshness, update)
        add_volume(volumes, subscriber, update)

    with furlong.Subscriber("replay", ["IBM"], directory=cluster.directory / "alpha") as subscriber:
        cluster.start_daemon("publisher", "alpha")
        if source == "udp":
            cluster.start_command("feed", cluster.config_path, "--file", pattern, "--sleep")
        run_until(
            lambda: subscriber.poll(on_update=on_update),
            lambda: (quote := subscriber.get_fresh_quote(0)) and quote.bid_price == LAST_BID,
        )
        assert subscriber.get_fresh_volume(0) == expected_final_volume
    assert freshness[LATE_BID] is False
    assert volumes == expected_volumes
    assert volumes[0] == 1010
