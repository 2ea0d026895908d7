import ast
import ctypes
import os
import re
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
from ctypes_publisher import (
    Publisher,
    make_definition,
    make_invalidation,
    make_quote,
    make_status,
    make_trade,
    make_trade_summary,
    make_user_update,
)
from ctypes_subscriber import CSubscriber

import furlong

TIMEOUT_NS = 30 * 10**9
BAC, IBM = 0, 1  # Handles. The feed's ids are the reverse.
IBM_ID, BAC_ID = 0, 1


@pytest.fixture
def publisher(build_directory, tmp_path):
    publisher = Publisher(build_directory / "src/c_api/libfurlong_publisher.so", tmp_path)
    publisher.publish(make_definition(IBM_ID, b"IBM"), make_definition(BAC_ID, b"BAC"))
    yield publisher
    publisher.close()


@pytest.fixture
def subscriber(publisher, tmp_path):
    with furlong.Subscriber("python", ["BAC", "IBM"], directory=tmp_path) as subscriber:
        assert isinstance(subscriber.read_batch(TIMEOUT_NS).event, furlong.Snapshot)
        assert subscriber.read_batch(TIMEOUT_NS).event is furlong.Status.LIVE
        yield subscriber


def poll_until_current(subscriber, publisher, **callbacks):
    deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
    while subscriber.get_sequence() != publisher.get_sequence():
        assert furlong.get_time_ns() < deadline_ns
        subscriber.poll(**callbacks)


def publish_each_kind(publisher):
    publisher.publish(
        make_quote(IBM_ID, -5, furlong.NO_PRICE, 7, 0),
        make_trade(BAC_ID, 9, 300),
        make_status(IBM_ID, furlong.TradingStatus.HALTED),
        make_trade_summary(BAC_ID, 8, 100, 2**40),
        make_definition(IBM_ID, b"IBM"),
    )


def test_callbacks_deliver_each_kind(publisher, subscriber):
    publish_each_kind(publisher)
    updates = []
    poll_until_current(subscriber, publisher, on_update=updates.append)
    assert [(u.instrument, u.kind.name, u.quote, u.trade, u.status, u.volume) for u in updates] == [
        (IBM, "QUOTE", furlong.Quote(-5, None, 7, 0), None, None, None),
        (BAC, "TRADE", None, furlong.Trade(9, 300), None, None),
        (IBM, "STATUS", None, None, furlong.TradingStatus.HALTED, None),
        (BAC, "TRADE_SUMMARY", None, furlong.Trade(8, 100), None, 2**40),
        (IBM, "DEFINITION", None, None, None, None),
    ]
    assert [update.sequence for update in updates] == [3, 4, 5, 6, 7]
    assert all(update.is_fresh() and update.epoch == subscriber.get_epoch() for update in updates)
    assert furlong.UpdateFlag.REFRESH in updates[3].flags
    assert "kind=QUOTE" in repr(updates[0])


def test_updates_are_typed_and_leak_no_reference(publisher, subscriber):
    def read_updates():
        publish_each_kind(publisher)
        updates = []
        poll_until_current(subscriber, publisher, on_update=updates.append)
        assert type(updates[0]) is furlong.Update and updates[0].kind is furlong.UpdateKind.QUOTE
        assert type(updates[0].quote) is furlong.Quote and updates[0].quote.bid_size == 7
        assert hash(updates[1].trade) == hash(furlong.Trade(9, 300))

    def get_reference_counts():
        return [sys.getrefcount(value) for value in (furlong.Update, furlong.Quote, furlong.UpdateKind.QUOTE)]

    read_updates()
    reference_counts = get_reference_counts()
    read_updates()
    assert get_reference_counts() == reference_counts
    with pytest.raises(TypeError):
        furlong.Update()


def test_batch_delivers_each_kind(publisher, subscriber):
    publish_each_kind(publisher)
    batch = subscriber.read_batch(TIMEOUT_NS)
    absent = furlong.NO_PRICE
    fields = "sequence instrument kind status bid_price ask_price bid_size ask_size price size volume".split()
    assert batch.updates[fields].tolist() == [
        (3, IBM, 1, 0, -5, absent, 7, 0, absent, 0, 0),
        (4, BAC, 2, 0, absent, absent, 0, 0, 9, 300, 0),
        (5, IBM, 3, 4, absent, absent, 0, 0, absent, 0, 0),
        (6, BAC, 5, 0, absent, absent, 0, 0, 8, 100, 2**40),
        (7, IBM, 4, 0, absent, absent, 0, 0, absent, 0, 0),
    ]
    assert batch.updates.dtype == furlong.UPDATE_DTYPE
    assert batch.is_fresh() and batch.event is None and batch.epoch == subscriber.get_epoch()


@pytest.mark.parametrize("method", ["poll", "read_batch"])
def test_trade_details_and_invalidations_are_delivered(publisher, subscriber, method):
    details = furlong.TradeDetails(conditions=513, aggressor_side=furlong.Side.SELL, venue=40_000)
    publisher.publish(make_trade(IBM_ID, 9, 300, details), make_invalidation(IBM_ID, furlong.ValidField.TRADE))
    if method == "poll":
        updates = []
        poll_until_current(subscriber, publisher, on_update=updates.append)
        assert [(u.trade_details, u.invalid_fields) for u in updates] == [(details, None), (None, 8)]
    else:
        rows = subscriber.read_batch(TIMEOUT_NS).updates[[*details._fields, "invalid_fields"]]
        assert rows.tolist() == [(*details, 0), (0, 0, 0, 8)]
    assert subscriber.get_fresh_trade(IBM) is None


@pytest.mark.skipif(not np.__version__.startswith("1."), reason="every batch test covers this under NumPy 2")
def test_batch_stride_does_not_depend_on_the_dtype_layout(publisher, subscriber):
    """NumPy 2 has other data at the offset where NumPy 1 has a dtype's item size. This test stores other data there."""
    item_size = furlong.UPDATE_DTYPE.itemsize
    item_size_field = ctypes.c_int.from_address(id(furlong.UPDATE_DTYPE) + 32)
    assert item_size_field.value == item_size
    publish_each_kind(publisher)
    item_size_field.value = 2 * item_size
    try:
        batch = subscriber.read_batch(TIMEOUT_NS)
    finally:
        item_size_field.value = item_size
    assert batch.updates["sequence"].tolist() == [3, 4, 5, 6, 7]


@pytest.mark.parametrize(
    "call",
    [
        "subscriber.wait()",
        "subscriber.read_batch()",
        "script.add_quote('A', 1, 2); script.run_to_end(on_update=block)",
        "script.add_feed_gap(); script.run_to_end(on_gap=block)",
        "changes.add_quote('A', 1, 2); changes.advance_clock(); changes.subscriber.poll(on_change=block)",
        "script.add_quote('A', 1, 2); script.run_to_end(on_update=lambda update: SlowFinalizer())",
        "script.subscriber.get_last_state(0)",
        "furlong.Quote.__repr__ = block; script.add_quote('A', 1, 2); script.run_to_end(on_update=repr)",
        "furlong.Quote.__repr__ = block; changes.add_quote('A', 1, 2); changes.run_to_end(on_change=repr)",
    ],
)
def test_interpreter_exits_while_a_daemon_thread_is_in_a_call(build_directory, tmp_path, call):
    program = f"""if True:
        import sys, threading, time, furlong, furlong.backtest
        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)
        def block(event, sleep=time.sleep):
            sleep(0.1)
        def call_forever(subscriber, script, changes):
            while True:
                {call}
        sys.modules["slow_finalizer"] = SlowFinalizer()
        subscriber = furlong.Subscriber("python", directory={str(tmp_path)!r})
        scripts = [furlong.backtest.ScriptedBacktest(["A"], conflate=conflate) for conflate in (False, True)]
        threading.Thread(target=call_forever, args=[subscriber, *scripts], daemon=True).start()
        time.sleep(0.05)
        """
    environment = os.environ | {"PYTHONPATH": str(build_directory / "python")}
    result = subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, timeout=60)
    assert (result.returncode, result.stderr) == (0, b"")


@pytest.fixture
def conflating_subscriber(publisher, tmp_path):
    with furlong.Subscriber("python", ["BAC", "IBM"], directory=tmp_path, conflate=True) as subscriber:
        changes = []
        poll_until_current(subscriber, publisher, on_change=changes.append)
        assert [(change.instrument, change.includes_snapshot) for change in changes] == [(BAC, True), (IBM, True)]
        yield subscriber


def test_change_callbacks_merge_updates(publisher, conflating_subscriber):
    publish_each_kind(publisher)
    changes = []
    assert conflating_subscriber.poll(on_change=changes.append) == 2
    assert [(c.instrument, c.first_sequence, c.sequence, c.update_count, c.kind_bits) for c in changes] == [
        (IBM, 3, 7, 3, 0b11010),
        (BAC, 4, 6, 2, 0b100100),
    ]
    assert [(c.quote, c.last_trade, c.status, c.volume) for c in changes] == [
        ((-5, None, 7, 0), None, furlong.TradingStatus.HALTED, 0),
        (None, (8, 100), furlong.TradingStatus.UNSPECIFIED, 2**40),
    ]
    assert changes[0].is_fresh() and changes[0].state == conflating_subscriber.get_last_state(IBM)
    assert "update_count=3" in repr(changes[0])
    conflating_subscriber.request_change(BAC)
    assert conflating_subscriber.read_changes(0).changes[["instrument", "update_count"]].tolist() == [(BAC, 0)]


@pytest.mark.parametrize("max_count", [1, 2, 3])
def test_change_batches_merge_updates(publisher, conflating_subscriber, max_count):
    publish_each_kind(publisher)
    fields = "instrument first_sequence sequence update_count status bid_price bid_size price size volume".split()
    rows = []
    while len((batch := conflating_subscriber.read_changes(0, max_count)).changes):
        assert batch.changes.dtype == furlong.CHANGE_DTYPE and len(batch.changes) <= max_count and batch.is_fresh()
        rows += batch.changes[fields].tolist()
    absent = furlong.NO_PRICE
    assert rows == [(IBM, 3, 7, 3, 4, -5, 7, absent, 0, 0), (BAC, 4, 6, 2, 0, absent, 0, 8, 100, 2**40)]


def test_invalid_instrument_leaves_a_batch_fresh_and_has_no_value_in_it(publisher, subscriber):
    publisher.publish(
        make_invalidation(IBM_ID, furlong.ValidField.STATUS),
        make_quote(IBM_ID, 1, 2),
        make_quote(BAC_ID, 3, 4),
        make_trade(IBM_ID, 5, 6),
        make_status(IBM_ID, furlong.TradingStatus.TRADING),
        make_quote(IBM_ID, 7, 8),
    )
    batch = subscriber.read_batch(TIMEOUT_NS)
    assert batch.is_fresh()
    absent, kind, field = furlong.NO_PRICE, furlong.UpdateKind, furlong.ValidField
    assert batch.updates[["sequence", "instrument", "kind", "invalid_fields", "bid_price", "price"]].tolist() == [
        (3, IBM, kind.INVALIDATION, field.STATUS, absent, absent),
        (4, IBM, kind.INVALIDATION, field.QUOTE, absent, absent),
        (5, BAC, kind.QUOTE, 0, 3, absent),
        (6, IBM, kind.INVALIDATION, field.TRADE | field.VOLUME, absent, absent),
        (7, IBM, kind.STATUS, 0, absent, absent),
        (8, IBM, kind.QUOTE, 0, 7, absent),
    ]
    assert batch.unmasked_updates[["bid_price", "price"]].tolist()[1:4] == [(1, absent), (3, absent), (absent, 5)]
    assert batch.updates["bid_price"][1] == absent


def test_invalid_instrument_leaves_a_change_batch_fresh_and_has_no_value_in_it(publisher, conflating_subscriber):
    publisher.publish(
        make_invalidation(IBM_ID, furlong.ValidField.STATUS), make_quote(IBM_ID, 1, 2), make_quote(BAC_ID, 3, 4)
    )
    batch = conflating_subscriber.read_changes(TIMEOUT_NS)
    assert batch.is_fresh()
    fields = ["instrument", "update_count", "bid_price"]
    assert batch.changes[fields].tolist() == [(IBM, 2, furlong.NO_PRICE), (BAC, 1, 3)]
    assert batch.changes["valid_fields"][0] == 0
    assert batch.unmasked_changes[fields].tolist() == [(IBM, 2, 1), (BAC, 1, 3)]


@pytest.mark.parametrize("conflate", [False, True])
def test_batch_that_is_found_expired_is_followed_by_stale_and_its_changes_repeat(publisher, tmp_path, conflate):
    max_age_s = 0.5
    subscriber = furlong.Subscriber(
        "python", ["IBM"], directory=tmp_path, max_age_ns=int(max_age_s * 1e9), conflate=conflate
    )

    def read_until(condition):
        deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
        while True:
            assert furlong.get_time_ns() < deadline_ns
            publisher.publish_heartbeat()
            batch = subscriber.read_changes() if conflate else subscriber.read_batch()
            if condition(batch, batch.changes if conflate else batch.updates):
                return batch

    read_until(lambda batch, rows: batch.event is furlong.Status.LIVE)
    publisher.publish(make_quote(IBM_ID, 1, 2))
    expired_batch = read_until(lambda batch, rows: 1 in rows["bid_price"])
    time.sleep(1.5 * max_age_s)
    assert not expired_batch.is_fresh()
    read_until(lambda batch, rows: batch.event is furlong.Status.STALE)
    if conflate:
        read_until(lambda batch, rows: rows[["update_count", "bid_price"]].tolist() == [(0, 1)] and batch.is_fresh())


@pytest.mark.parametrize("method", ["poll", "read_batch", "read_changes"])
def test_user_defined_kinds_are_delivered(publisher, subscriber, conflating_subscriber, method):
    payload = bytes(range(232, 256))
    kind = furlong.UpdateKind.USER_15
    publisher.publish(make_user_update(IBM_ID, 15, payload), make_quote(IBM_ID, 1, 2))
    if method == "poll":
        updates = []
        poll_until_current(subscriber, publisher, on_update=updates.append)
        assert [(u.kind, u.user_payload) for u in updates] == [(kind, payload), (furlong.UpdateKind.QUOTE, None)]
    elif method == "read_batch":
        assert subscriber.read_batch(TIMEOUT_NS).updates["user_payload"].tobytes() == payload + bytes(24)
    else:
        subscriber = conflating_subscriber
        assert subscriber.read_changes(TIMEOUT_NS).changes["kind_bits"].tolist() == [1 << kind | 2]
    assert subscriber.get_fresh_user_value(IBM, 15) == subscriber.get_last_user_value(IBM, 15) == (42, payload)
    assert subscriber.get_fresh_user_value(IBM, 0) is None
    with pytest.raises(ValueError, match="kind_index=31"):
        subscriber.get_fresh_user_value(IBM, kind)


def test_reading_in_the_other_mode_raises(subscriber, conflating_subscriber):
    for read in (subscriber.read_changes, lambda: subscriber.poll(on_change=print)):
        with pytest.raises(ValueError, match="conflate=True"):
            read()
    for read in (conflating_subscriber.read_batch, lambda: conflating_subscriber.poll(on_update=print)):
        with pytest.raises(ValueError, match="conflate=False"):
            read()


def test_subscription_changes(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", directory=tmp_path, starts_empty=True)
    publish_each_kind(publisher)
    poll_until_current(subscriber, publisher)
    assert (subscriber.subscribe("IBM"), subscriber.subscribe("IPO")) == (0, 1)
    subscriber.subscribe_prefix("B")
    assert subscriber.get_poll_timeout_ns() == 0 and subscriber.has_pending_additions()
    assert subscriber.read_batch(TIMEOUT_NS).event.changed_instruments == [0, 2]
    assert not subscriber.has_pending_additions()
    assert (subscriber.get_fresh_quote(0).bid_price, subscriber.get_fresh_volume(2)) == (-5, 2**40)
    assert subscriber.get_undefined_symbols() == ["IPO"]
    assert subscriber.unsubscribe("IBM") and subscriber.unsubscribe_prefix("B") and not subscriber.unsubscribe("F")
    assert (subscriber.get_fresh_quote(0), subscriber.get_fresh_volume(2)) == (None, None)
    with pytest.raises(ValueError, match="1 to 24 bytes"):
        subscriber.subscribe("")


def test_queries_return_the_state(publisher, subscriber):
    publish_each_kind(publisher)
    poll_until_current(subscriber, publisher)
    assert subscriber.get_fresh_quote(IBM) == (-5, None, 7, 0)
    assert subscriber.get_fresh_quote(BAC) is None
    assert subscriber.get_fresh_trade(BAC) == (8, 100)
    assert subscriber.get_fresh_volume(BAC) == 2**40
    assert subscriber.get_fresh_trading_status(IBM) is furlong.TradingStatus.HALTED
    state = subscriber.get_last_state(BAC)
    assert (state.sequence, state.last_trade, state.trade_time_ns, state.volume) == (6, (8, 100), 42, 2**40)
    assert furlong.ValidField.QUOTE not in state.valid_fields
    assert (subscriber.find_instrument("IBM"), subscriber.find_instrument("F")) == (IBM, None)


@pytest.mark.parametrize("max_count", [1, 63, 64, 65, 1000])
def test_batches_lose_nothing_and_match_the_state(publisher, subscriber, max_count):
    publisher.publish(*(make_quote(IBM_ID, price, price) for price in range(300)))
    batches = []
    while len((batch := subscriber.read_batch(0, max_count)).updates):
        assert len(batch.updates) <= max_count
        assert subscriber.get_fresh_quote(IBM).bid_price == batch.updates["bid_price"][-1]
        batches.append(batch)
    assert [price for batch in batches for price in batch.updates["bid_price"]] == list(range(300))
    assert not batch.is_fresh()


def test_batch_is_as_fresh_as_its_oldest_update(publisher, subscriber):
    publisher.publish(make_quote(IBM_ID, 1, 2))
    time.sleep(0.01)
    publisher.publish(make_quote(IBM_ID, 3, 4))
    batch = subscriber.read_batch(TIMEOUT_NS)
    assert batch.fresh_until_ns == batch.updates["fresh_until_ns"][0] < batch.updates["fresh_until_ns"][1]


@pytest.mark.parametrize("conflate", [False, True])
def test_expiry_after_a_read_that_timed_out_is_reported(publisher, tmp_path, conflate):
    subscriber = furlong.Subscriber("python", ["IBM"], directory=tmp_path, max_age_ns=10**9, conflate=conflate)
    read_batch = subscriber.read_changes if conflate else subscriber.read_batch
    deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
    while read_batch(0).event is not furlong.Status.LIVE:
        assert furlong.get_time_ns() < deadline_ns
        publisher.publish_heartbeat()
    events = [read_batch(10**7).event for _ in range(2)]
    while subscriber.get_status() is furlong.Status.LIVE:
        assert furlong.get_time_ns() < deadline_ns
        time.sleep(0.01)
        publisher.publish_heartbeat()  # Unread, so the next read finds newer data that is still fresh.
    events += [read_batch(0).event for _ in range(2)]
    assert furlong.Status.STALE in events


def test_freshness_expires_without_a_poll(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", ["IBM"], directory=tmp_path, max_age_ns=20_000_000)
    deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
    updates = []
    while True:
        assert furlong.get_time_ns() < deadline_ns
        publisher.publish(make_quote(IBM_ID, 1, 2))
        subscriber.poll(on_update=updates.append)
        publisher.publish(make_quote(IBM_ID, 1, 2))
        batch = subscriber.read_batch(0)
        if updates and updates[-1].is_fresh() and batch.is_fresh() and subscriber.get_fresh_quote(0):
            break
    time.sleep(0.04)
    assert not batch.is_fresh() and not updates[-1].is_fresh()
    assert subscriber.get_fresh_quote(0) is None
    assert subscriber.get_status() is not furlong.Status.LIVE
    assert subscriber.describe_staleness()


def test_becoming_live_does_not_end_a_batch(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", ["IBM"], directory=tmp_path, max_age_ns=10**9, replay_until_lapped=True)
    poll_until_current(subscriber, publisher)
    while subscriber.read_batch(TIMEOUT_NS).event is not furlong.Status.STALE:
        pass
    publisher.publish(*[make_quote(IBM_ID, 1, 2)] * 3000)
    batch = subscriber.read_batch(TIMEOUT_NS)
    assert (len(batch.updates), batch.event) == (3000, furlong.Status.LIVE)


@pytest.mark.parametrize("method", ["poll", "read_batch"])
def test_one_call_reads_past_heartbeats_and_unsubscribed_updates(publisher, subscriber, method):
    publisher.publish(make_definition(2, b"F"))
    for price in range(5):
        publisher.publish(*[make_quote(2, 1, 2)] * 300, make_quote(IBM_ID, price, price))
        publisher.publish_heartbeat()
    assert (subscriber.poll() if method == "poll" else len(subscriber.read_batch(0).updates)) == 5


def test_feed_gap_ends_the_batch_and_its_freshness(publisher, subscriber):
    publisher.publish(make_quote(IBM_ID, 1, 2))
    publisher.publish_feed_gap()
    publisher.publish(make_quote(IBM_ID, 3, 4))
    before, after = subscriber.read_batch(TIMEOUT_NS), subscriber.read_batch(TIMEOUT_NS)
    assert before.updates["bid_price"].tolist() == [1]
    assert before.event.cause is furlong.GapCause.FEED_GAP and before.event.missing_feed_sequences
    assert after.updates["bid_price"].tolist() == [3]
    assert not before.is_fresh() and not after.is_fresh()
    assert subscriber.get_fresh_quote(IBM) is None


def test_lapped_subscriber_gets_a_gap_and_a_snapshot(publisher, subscriber):
    publisher.publish(*[make_quote(IBM_ID, 1, 2)] * 10_000)
    events = []
    poll_until_current(subscriber, publisher, on_gap=events.append, on_snapshot=events.append)
    gap, snapshot = events
    assert gap == furlong.Gap(furlong.GapCause.LAPPED, subscriber.get_epoch(), 3, 10_002, range(0))
    assert (snapshot.sequence, snapshot.changed_instruments) == (10_002, [IBM])


def test_poll_continues_after_a_callback_raises(publisher, subscriber):
    publisher.publish(*(make_quote(IBM_ID, price, price) for price in range(3)))
    with pytest.raises(ZeroDivisionError):
        subscriber.poll(on_update=lambda update: 1 / update.quote.bid_price)
    assert subscriber.read_batch(0).updates["bid_price"].tolist() == [1, 2]


@pytest.mark.parametrize("method", ["poll", "wait", "read_batch", "close"])
def test_callback_cannot_reenter(publisher, subscriber, method):
    publisher.publish(make_quote(IBM_ID, 1, 2))
    with pytest.raises(RuntimeError, match="already running"):
        subscriber.poll(on_update=lambda update: getattr(subscriber, method)())


def test_symbols_that_are_not_utf8_round_trip(publisher, tmp_path):
    publisher.publish(make_definition(2, b"\xff\n"), make_definition(3, "7203.東".encode()))
    subscriber = furlong.Subscriber("python", directory=tmp_path)
    poll_until_current(subscriber, publisher)
    symbols = [subscriber.get_symbol(index) for index in range(subscriber.get_instrument_count())]
    assert sorted(symbols) == ["7203.東", "BAC", "IBM", "\udcff\n"]
    assert [subscriber.find_instrument(symbol) for symbol in symbols] == [0, 1, 2, 3]


@pytest.mark.parametrize("method", ["wait", "read_batch"])
def test_waiting_releases_the_gil_and_ctrl_c_interrupts_it(subscriber, method):
    def interrupt_once_waiting():
        deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
        with pytest.raises(RuntimeError, match="another thread is waiting"):
            while furlong.get_time_ns() < deadline_ns:
                subscriber.get_status()
        os.kill(os.getpid(), signal.SIGINT)

    subscriber.poll()
    # A shell ignores SIGINT for its background jobs.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    thread = threading.Thread(target=interrupt_once_waiting)
    thread.start()
    start_ns = furlong.get_time_ns()
    with pytest.raises(KeyboardInterrupt):
        getattr(subscriber, method)(TIMEOUT_NS)
    assert furlong.get_time_ns() - start_ns < TIMEOUT_NS
    thread.join()
    signal.signal(signal.SIGINT, previous_handler)
    assert subscriber.get_status() is furlong.Status.LIVE


@pytest.mark.parametrize(
    "arguments, error, message",
    [
        ({"stream": "a/b"}, ValueError, "a/b"),
        ({"symbols": []}, ValueError, "pass None"),
        ({"symbols": "IBM"}, TypeError, "incompatible"),
        ({"symbols": [7]}, TypeError, "incompatible"),
        ({"symbols": ["X" * 25]}, ValueError, "X" * 25),
        ({"max_age_ns": -1}, ValueError, "max_age_ns=-1"),
        ({"wait_strategy": 7}, ValueError, "not a valid WaitStrategy"),
    ],
)
def test_bad_options_raise(tmp_path, arguments, error, message):
    with pytest.raises(error, match=message):
        furlong.Subscriber(**{"stream": "python", "directory": tmp_path, **arguments})


def test_bad_calls_raise(subscriber):
    for instrument in (-1, 2, 2**32):
        with pytest.raises(IndexError, match=f"instrument={instrument}"):
            subscriber.get_fresh_quote(instrument)
    with pytest.raises(ValueError, match="max_count=0"):
        subscriber.read_batch(max_count=0)
    with pytest.raises(ValueError, match="timeout_ns=-1"):
        subscriber.wait(-1)
    with pytest.raises(TypeError, match="callable"):
        subscriber.poll(on_update=3)
    subscriber.close()
    with pytest.raises(ValueError, match="closed"):
        subscriber.poll()


def test_stubs_declare_exactly_the_compiled_members(source_directory):
    stub = ast.parse((source_directory / "python/furlong/_native.pyi").read_text())
    for definition in (node for node in stub.body if isinstance(node, ast.ClassDef)):
        declared = {member.name for member in definition.body if not member.name.startswith("_")}
        members = vars(getattr(furlong._native, definition.name))
        assert declared == {name for name in members if not name.startswith("_")}


@pytest.mark.parametrize("name", ["Status", "GapCause", "WaitStrategy", "UpdateKind", "TradingStatus", "Side"])
def test_enums_match_the_c_and_cpp_headers(source_directory, name):
    headers = "".join(path.read_text() for path in (source_directory / "include/furlong").glob("*.h*"))
    headers = re.sub("//.*", "", headers)
    cpp_names = re.findall(r"\bk(\w+)", re.search(rf"enum class {name} .*?{{(.*?)}}", headers, re.DOTALL)[1])
    c_names = re.findall(r"FURLONG_\w+", re.search(rf"enum Furlong{name} {{(.*?)}}", headers, re.DOTALL)[1])
    if name == "UpdateKind":
        cpp_names.remove("FeedGap")  # Delivered as a gap.
    assert len(c_names) == len(cpp_names)
    if cpp_names[-1] == "FirstUserKind":
        cpp_names[-1:] = [f"User{kind_index}" for kind_index in range(16)]
    assert [member.name.title().replace("_", "") for member in getattr(furlong, name)] == cpp_names


def read_batch_until(read, condition):
    deadline_ns = furlong.get_time_ns() + TIMEOUT_NS
    while not condition(batch := read()):
        assert furlong.get_time_ns() < deadline_ns
    return batch


def test_batch_before_a_gap_ends_with_stale_and_live_follows(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", directory=tmp_path)
    read_batch_until(subscriber.read_batch, lambda batch: batch.event is furlong.Status.LIVE)
    for quote_count in range(1, 30):
        publisher.publish(*[make_quote(IBM_ID, 1, 2)] * quote_count, make_definition(BAC_ID, b"N%d" % quote_count))
        batch, gap_batch, snapshot_batch, *later_batches = (subscriber.read_batch(0) for _ in range(5))
        assert (batch.updates.size, batch.event) == (quote_count, furlong.Status.STALE)
        assert isinstance(gap_batch.event, furlong.Gap) and gap_batch.updates.size == 0
        assert isinstance(snapshot_batch.event, furlong.Snapshot)
        assert [later.event for later in later_batches] == [furlong.Status.LIVE, None]


def test_changes_of_a_batch_that_ends_with_a_gap_are_not_lost(publisher, tmp_path):
    publisher.publish(*(make_definition(index, b"S%d" % index) for index in range(2, 6)))
    subscriber = furlong.Subscriber("python", directory=tmp_path, conflate=True)
    read_batch_until(subscriber.read_changes, lambda batch: batch.event is furlong.Status.LIVE)
    for bid in range(1, 30):
        publisher.publish(*(make_quote(index, bid, bid) for index in range(2, 6)))
        batches = [subscriber.read_changes(0, max_count=1)]
        publisher.publish(*[make_quote(IBM_ID, 0, 0)] * bid, make_definition(BAC_ID, b"N%d" % bid))
        time.sleep(0.001)  # The rate limit of snapshots.
        for _ in range(10):
            if (batch := subscriber.read_changes(0)).is_fresh():
                batches.append(batch)
            publisher.publish(make_quote(IBM_ID, 0, 0))
        instruments = {row["instrument"] for batch in batches for row in batch.changes if row["bid_price"] == bid}
        assert instruments == {2, 3, 4, 5}


def test_batch_whose_deadline_was_read_and_has_passed_is_followed_by_stale(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", directory=tmp_path, max_age_ns=10**9)
    publisher.publish(make_quote(IBM_ID, 1, 2))
    read_batch_until(subscriber.read_batch, lambda batch: batch.event is furlong.Status.LIVE)
    publisher.publish(make_quote(IBM_ID, 1, 2))
    time.sleep(0.4)
    publisher.publish(make_quote(IBM_ID, 3, 4))
    batch = subscriber.read_batch(TIMEOUT_NS)
    while furlong.get_time_ns() <= batch.fresh_until_ns:
        time.sleep(0.01)
    assert furlong.Status.STALE in (batch.event, subscriber.read_batch(0).event)


def test_kept_change_batch_that_is_found_expired_is_repeated(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", ["BAC", "IBM"], directory=tmp_path, max_age_ns=5 * 10**8, conflate=True)

    def read_change():
        publisher.publish(make_quote(BAC_ID, 3, 4))
        return subscriber.read_changes(max_count=1)

    def has_fresh_bid(batch):
        return 1 in batch.changes["bid_price"] and batch.is_fresh()

    publisher.publish(make_quote(IBM_ID, 1, 2))
    kept_batch = read_batch_until(read_change, has_fresh_bid)
    read_batch_until(read_change, lambda batch: not kept_batch.is_fresh())
    read_batch_until(read_change, has_fresh_bid)


def test_wait_with_a_long_sleep_interval_returns_on_work(publisher, tmp_path):
    subscriber = furlong.Subscriber("python", directory=tmp_path, sleep_interval_ns=50_000_000)
    read_batch_until(lambda: subscriber.read_batch(0), lambda batch: batch.event is furlong.Status.LIVE)
    subscriber.poll()
    publisher.publish(make_quote(IBM_ID, 1, 2))
    start_ns = furlong.get_time_ns()
    subscriber.wait(TIMEOUT_NS)
    assert furlong.get_time_ns() - start_ns < TIMEOUT_NS / 2


def test_wait_keeps_a_sleep_interval_that_is_longer_than_its_signal_checks(publisher, tmp_path):
    interval_ns = 200_000_000
    with furlong.Subscriber("python", directory=tmp_path, sleep_interval_ns=interval_ns) as subscriber:
        subscriber.poll()
        start_ns = furlong.get_time_ns()
        for _ in range(4):
            publisher.publish(make_quote(IBM_ID, 1, 2))
            subscriber.wait(TIMEOUT_NS)
            assert subscriber.poll() == 1
            subscriber.poll()  # It finds the end of the ring.
        assert furlong.get_time_ns() - start_ns >= 2 * interval_ns


def test_wait_for_any_releases_the_gil_and_returns_on_work(publisher, tmp_path):
    options = {"directory": tmp_path, "sleep_interval_ns": TIMEOUT_NS, "max_age_ns": 2 * TIMEOUT_NS}
    subscribers = [furlong.Subscriber("python", [symbol], **options) for symbol in ("BAC", "IBM")]
    for subscriber in subscribers:
        read_batch_until(lambda: subscriber.read_batch(0), lambda batch: batch.event is furlong.Status.LIVE)
    while furlong.wait_for_any(subscribers, 0):
        assert [subscriber.poll() for subscriber in subscribers] == [0, 0]
    errors = []

    def publish_during_wait():
        while not errors:  # It runs only if the wait has released the GIL.
            try:
                subscribers[1].get_status()
            except RuntimeError as error:
                errors.append(str(error))
        publisher.publish(make_quote(IBM_ID, 1, 2))

    thread = threading.Thread(target=publish_during_wait)
    thread.start()
    assert furlong.wait_for_any(iter(subscribers), TIMEOUT_NS)
    thread.join()
    assert "another thread is waiting" in errors[0]
    assert [subscriber.poll() for subscriber in subscribers] == [0, 1]


def test_wait_for_any_refuses_bad_arguments(subscriber):
    with pytest.raises(TypeError, match="only Subscriber objects, not NoneType"):
        furlong.wait_for_any([subscriber, None])
    with pytest.raises(ValueError, match="timeout_ns=-1"):
        furlong.wait_for_any([subscriber], -1)
    subscriber.close()
    with pytest.raises(ValueError, match="closed"):
        furlong.wait_for_any([subscriber])


def test_start_after_delivers_the_missed_updates_before_the_snapshot(publisher, subscriber, build_directory, tmp_path):
    last_trade = make_trade(IBM_ID, 7, 30)
    publisher.publish(last_trade)  # Restating another one would invalidate the volume.
    position = subscriber.get_epoch(), publisher.get_sequence()
    last_trade = last_trade[:4] + bytes([furlong.UpdateKind.LAST_TRADE]) + last_trade[5:]
    publisher.publish(make_trade(BAC_ID, 9, 300), last_trade)
    with furlong.Subscriber("python", ["BAC", "IBM"], directory=tmp_path, start_after=position) as restarted:
        batch = restarted.read_batch(TIMEOUT_NS)
        rows = batch.updates[["sequence", "kind", "price", "size"]].tolist()
        assert rows == [(position[1] + 1, furlong.UpdateKind.TRADE, 9, 300),
                        (position[1] + 2, furlong.UpdateKind.LAST_TRADE, 7, 30)]
        assert (batch.updates["fresh_until_ns"] < 0).all()
        assert batch.event.sequence == position[1] + 2
    events = []
    c_subscriber = CSubscriber(build_directory / "src/c_api/libfurlong_c.so", "poll_pending", ["IBM"], tmp_path, 0,
                               False, position)
    c_subscriber.poll(events.append, lambda _: events.append("snapshot"), lambda _: None,
                      lambda delivery: events.append(delivery.sequence))
    c_subscriber.close()
    assert events == [position[1] + 2, "snapshot"]


def test_updates_only_has_batches_but_no_state_after_an_update(publisher, tmp_path):
    with furlong.Subscriber("python", directory=tmp_path, updates_only=True) as subscriber:
        subscriber.poll()
        publisher.publish(make_quote(IBM_ID, 5, 6))
        batch = subscriber.read_batch(TIMEOUT_NS)
        assert batch.updates[["bid_price", "is_event_end"]].tolist() == [(5, True)]
        assert subscriber.get_fresh_quote(subscriber.find_instrument("IBM")) is None


def test_resume_position_is_the_last_row_of_a_batch_that_splits_an_event(publisher, subscriber):
    quote = make_quote(IBM_ID, 5, 6)
    publisher.publish(*[quote[:5] + b"\0" + quote[6:]] * 2000, quote)  # Only an open event is split.
    batch = subscriber.read_batch(TIMEOUT_NS, max_count=2)
    assert subscriber.get_resume_position() == (batch.epoch, batch.updates["sequence"][-1])
    assert len(batch.updates) == 2 and subscriber.get_sequence() > batch.updates["sequence"][-1]
