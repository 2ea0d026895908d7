"""The Python readers of run.py, with the same protocol as reader.c.

Usage: python_reader.py batch|callback spin|sleep DIRECTORY LAST_SEQUENCE SYMBOL...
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


def main() -> None:
    interface, wait_strategy, directory, last_sequence_text, *symbols = sys.argv[1:]
    last_sequence = int(last_sequence_text)
    subscriber = furlong.Subscriber(
        "clients", symbols or None, directory=directory, wait_strategy=furlong.WaitStrategy[wait_strategy.upper()]
    )
    while subscriber.get_status() is not furlong.Status.LIVE:
        subscriber.poll()
    print("live", flush=True)

    result = Result()
    while subscriber.get_sequence() < last_sequence:
        if interface == "batch":
            result.check_batch(subscriber.read_batch())
        else:
            subscriber.wait()
            subscriber.poll(on_update=result.check_update, on_gap=result.count_gap)
    print(" ".join(map(str, [result.update_count, result.wrong_count, result.gap_count, *result.latencies_ns])))


if __name__ == "__main__":
    main()
