"""The Python readers of run.py, with the same protocol as reader.c.

Usage: python_reader.py batch|callback|change|change-batch|subscribe spin|sleep DIRECTORY LAST_SEQUENCE SYMBOL...
"""

import sys
from dataclasses import dataclass, field

import numpy as np

import furlong

SAMPLE_INTERVAL = 61


@dataclass
class Result:
    update_count: int = 0
    wrong_count: int = 0
    gap_count: int = 0
    change_count: int = 0
    latencies_ns: list[int] = field(default_factory=list)

    def count_gap(self, gap: furlong.Gap) -> None:
        self.gap_count += gap.cause is not furlong.GapCause.FEED_GAP

    def check_update(self, update: furlong.Update) -> None:
        if quote := update.quote:
            self.wrong_count += quote.bid_price != update.sequence
            if self.update_count % SAMPLE_INTERVAL == 0:
                self.latencies_ns.append(furlong.get_time_ns() - update.source_time_ns)
            self.update_count += 1

    def check_batch(self, batch: furlong.Batch) -> None:
        now_ns = furlong.get_time_ns()
        updates = batch.updates
        self.wrong_count += np.count_nonzero(updates["bid_price"] != updates["sequence"].view(np.int64))
        sample_times_ns = updates["source_time_ns"][-self.update_count % SAMPLE_INTERVAL :: SAMPLE_INTERVAL]
        self.latencies_ns += (now_ns - sample_times_ns).tolist()
        self.update_count += len(updates)
        if isinstance(batch.event, furlong.Gap):
            self.count_gap(batch.event)

    def check_change(self, change: furlong.Change) -> None:
        self.update_count += change.update_count
        if quote := change.quote:
            self.wrong_count += quote.bid_price != change.sequence
            if self.change_count % SAMPLE_INTERVAL == 0:
                self.latencies_ns.append(furlong.get_time_ns() - change.state.quote_time_ns)
            self.change_count += 1

    def check_changes(self, batch: furlong.ChangeBatch) -> None:
        now_ns = furlong.get_time_ns()
        changes = batch.changes
        has_quote = changes["bid_price"] != furlong.NO_PRICE
        self.wrong_count += np.count_nonzero(has_quote & (changes["bid_price"] != changes["sequence"].view(np.int64)))
        sample_times_ns = changes["quote_time_ns"][has_quote][-self.change_count % SAMPLE_INTERVAL :: SAMPLE_INTERVAL]
        self.latencies_ns += (now_ns - sample_times_ns).tolist()
        self.change_count += len(changes)
        self.update_count += int(changes["update_count"].sum())
        if isinstance(batch.event, furlong.Gap):
            self.count_gap(batch.event)


def time_addition(subscriber: furlong.Subscriber, symbol_count: int, result: Result) -> None:
    """Add a symbol, wait for its snapshot and remove it; then read for the rest of a millisecond."""

    def count_update(update: furlong.Update) -> None:
        result.update_count += update.instrument < symbol_count

    symbol = str(20 * (len(result.latencies_ns) % 2000))
    snapshots: list[furlong.Snapshot] = []
    start_ns = furlong.get_time_ns()
    subscriber.subscribe(symbol)
    while not snapshots:
        subscriber.poll(on_update=count_update, on_gap=result.count_gap, on_snapshot=snapshots.append)
    subscriber.unsubscribe(symbol)
    result.latencies_ns.append(furlong.get_time_ns() - start_ns)
    while furlong.get_time_ns() < start_ns + 1_000_000:
        subscriber.poll(on_update=count_update, on_gap=result.count_gap)


def main() -> None:
    interface, wait_strategy, directory, last_sequence_text, *symbols = sys.argv[1:]
    last_sequence = int(last_sequence_text)
    subscriber = furlong.Subscriber(
        "clients",
        symbols or None,
        directory=directory,
        wait_strategy=furlong.WaitStrategy[wait_strategy.upper()],
        conflate=interface.startswith("change"),
    )
    while subscriber.get_status() is not furlong.Status.LIVE or subscriber.get_pending_change_count():
        subscriber.poll()
    print("live", flush=True)

    result = Result()
    while subscriber.get_sequence() < last_sequence or subscriber.get_pending_change_count():
        if interface == "batch":
            result.check_batch(subscriber.read_batch())
        elif interface == "change-batch":
            result.check_changes(subscriber.read_changes())
        elif interface == "change":
            subscriber.wait()
            subscriber.poll(on_change=result.check_change, on_gap=result.count_gap)
        elif interface == "subscribe":
            time_addition(subscriber, len(symbols), result)
        else:
            subscriber.wait()
            subscriber.poll(on_update=result.check_update, on_gap=result.count_gap)
    print(" ".join(map(str, [result.update_count, result.wrong_count, result.gap_count, *result.latencies_ns])))


if __name__ == "__main__":
    main()
