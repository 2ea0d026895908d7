"""The Python client on a running stream with partitions: examples/partitions.toml."""

import os
import re
import signal
import time

import numpy as np
import pytest

import furlong
from furlong.backtest import Backtest
from support.partition_cluster import PartitionCluster

BOUNDARIES = ["G", "N", "T"]
TIMEOUT_SECONDS = 30


@pytest.fixture(scope="module")
def cluster(furlong_binary, source_directory):
    with PartitionCluster.open_temporary(furlong_binary, source_directory / "examples" / "partitions.toml") as cluster:
        cluster.start_cluster()
        yield cluster


def open_subscriber(cluster, **options):
    return furlong.Subscriber("options", directory=cluster.directory / "gamma", **options)


def repeat_until(step, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        step()


def get_expected_partition(subscriber, instrument):
    return sum(subscriber.get_symbol(instrument) >= boundary for boundary in BOUNDARIES)


def test_callbacks_name_their_partitions(cluster):
    updates, snapshots, statuses = [], [], {}
    with open_subscriber(cluster, prefixes=["A", "U"]) as subscriber:

        def poll():
            subscriber.wait()
            subscriber.poll(
                on_update=updates.append, on_snapshot=snapshots.append, on_partition_status=statuses.__setitem__
            )

        repeat_until(poll, lambda: {update.partition for update in updates if update.is_fresh()} == {0, 3})
        repeat_until(poll, lambda: statuses == {0: furlong.Status.LIVE, 3: furlong.Status.LIVE})
        assert subscriber.get_partition_count() == 4
        assert {snapshot.partition for snapshot in snapshots} == {0, 3}
        for update in updates:
            assert update.partition == get_expected_partition(subscriber, update.instrument)
            assert update.partition == subscriber.get_partition(update.instrument)
        assert [subscriber.get_partition_state(index).is_subscribed for index in range(4)] == [True, False, False, True]
        with pytest.raises(IndexError, match="partition_count=4"):
            subscriber.get_partition_state(4)

        subscriber.subscribe_prefix("H")
        repeat_until(poll, lambda: updates[-1].partition == 1)
        assert subscriber.get_symbol(updates[-1].instrument).startswith("H")


def test_batches_continue_each_partition_across_a_restart(cluster):
    sequences, gaps, positions = {index: [] for index in range(4)}, [], None
    for minimum_count in (1000, 3000):
        with open_subscriber(cluster, replay_until_lapped=True, start_after_partitions=positions) as subscriber:

            def read_batch():
                batch = subscriber.read_batch(max_count=100)
                assert set(batch.epochs) == set(batch.updates["partition"])
                gaps.extend([batch.event] if isinstance(batch.event, furlong.Gap) else [])
                for row in batch.updates:
                    assert row["partition"] == get_expected_partition(subscriber, int(row["instrument"]))
                    sequences[row["partition"]].append(int(row["sequence"]))

            repeat_until(read_batch, lambda: min(map(len, sequences.values())) >= minimum_count)
            positions = subscriber.get_resume_positions()
        time.sleep(0.05)
    assert [gap for gap in gaps if gap.cause is not furlong.GapCause.FEED_GAP] == []
    assert all(set(np.diff(values)) == {1} for values in sequences.values())


def test_batch_takes_the_whole_backlog_of_a_stale_partition(cluster):
    with open_subscriber(cluster, replay_until_lapped=True, max_age_ns=20_000_000) as subscriber:
        repeat_until(subscriber.read_batch, lambda: subscriber.get_status() is furlong.Status.LIVE)
        time.sleep(0.5)
        sizes = dict.fromkeys(range(4), 0)

        def read_batch():
            batch = subscriber.read_batch(max_count=1000)
            if batch.updates.size and not batch.is_fresh():
                partition = int(batch.updates["partition"][0])
                sizes[partition] = max(sizes[partition], batch.updates.size)

        # One turn of a partition has at most 256 updates.
        repeat_until(read_batch, lambda: min(sizes.values()) > 500)


def test_change_batches_have_each_instrument_once(cluster):
    partitions = set()
    with open_subscriber(cluster, conflate=True) as subscriber:

        def read_changes():
            changes = subscriber.read_changes().changes
            assert len(set(changes["instrument"])) == len(changes)
            partitions.update(changes["partition"][~changes["includes_snapshot"]])

        repeat_until(read_changes, lambda: len(partitions) == 4)


def test_backtest_plays_the_recordings_of_all_partitions_in_order(cluster):
    path = cluster.directory / "day.rec"
    output = cluster.run_command("record", path, "--directory", cluster.directory / "gamma", "--duration=700ms").stdout
    times_ns, partitions = [], set()
    with Backtest(path, partition_boundaries=BOUNDARIES, max_age_ns=50_000_000) as backtest:

        def add_update(update):
            assert update.partition == get_expected_partition(backtest.subscriber, update.instrument)
            times_ns.append(backtest.subscriber.get_time_ns())
            partitions.add(update.partition)

        backtest.run_to_end(on_update=add_update)
    assert len(times_ns) == sum(map(int, re.findall(r"update_count=(\d+)", output)))
    assert times_ns == sorted(times_ns) and partitions == {0, 1, 2, 3}


def test_backtest_refuses_a_rule_that_omits_recorded_partitions(tmp_path):
    for index, symbol in enumerate(["A", *BOUNDARIES]):
        (tmp_path / f"day+{index}").write_text(f"time_ns,symbol,price,size\n1700000000000000000,{symbol},1,1\n")
    with Backtest(tmp_path / "day", partition_boundaries=BOUNDARIES) as backtest:
        backtest.run_to_end()
        assert backtest.subscriber.get_instrument_count() == 4
    with pytest.raises(RuntimeError, match=r"day\+2: .*partition_count=2"):
        Backtest(tmp_path / "day", partition_boundaries=BOUNDARIES[:1])


def test_recording_is_replayed_for_one_partition_and_refused_for_the_whole_stream(cluster):
    path = cluster.directory / "replayed"
    cluster.start_command("record", path, "--stream", "options", "--directory", cluster.directory / "gamma",
                          "--trades-only", "--rotate-interval", "200ms")
    repeat_until(lambda: time.sleep(0.01), (cluster.directory / "replayed+1.000004").exists)
    with pytest.raises(RuntimeError, match=r"as in options\+0"):
        open_subscriber(cluster, recording=f"{path}+1")
    updates, gaps = [], []
    with furlong.Subscriber("options+1", directory=cluster.directory / "gamma", recording=f"{path}+1") as subscriber:
        repeat_until(lambda: subscriber.poll(on_update=updates.append, on_gap=gaps.append), subscriber.get_sequence)
    assert updates[0].kind == furlong.UpdateKind.TRADE and not updates[0].is_fresh()
    assert {update.partition for update in updates} == {1}
    assert [gap for gap in gaps if gap.cause != furlong.GapCause.FEED_GAP] == []


# Last, because it restarts a partition of the shared cluster.
def test_dead_partition_leaves_the_batches_of_the_others_fresh(cluster):
    process_ids = [cluster.find_daemons(host, "publisher")["options+1"]["process_id"] for host in ("alpha", "beta")]
    fresh_partitions = set()
    with open_subscriber(cluster) as subscriber:
        repeat_until(subscriber.read_batch, lambda: subscriber.get_status() is furlong.Status.LIVE)

        def read_batch():
            batch = subscriber.read_batch()
            if batch.is_fresh() and subscriber.get_partition_state(1).status is not furlong.Status.LIVE:
                fresh_partitions.update(batch.epochs)

        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            repeat_until(read_batch, lambda: fresh_partitions >= {0, 2, 3})
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
        assert 1 not in fresh_partitions
