"""Prints, once a second, a stream's status, its update count and the quote of its most active instrument."""

import argparse
import contextlib

import numpy as np

import furlong

REPORT_INTERVAL_NS = 1_000_000_000


def report_interval(subscriber: furlong.Subscriber) -> str:
    update_counts = np.zeros(0, np.int64)  # Indexed by instrument handle.
    gap_count = 0
    deadline_ns = furlong.get_time_ns() + REPORT_INTERVAL_NS
    while furlong.get_time_ns() < deadline_ns:
        batch = subscriber.read_batch(timeout_ns=10_000_000)
        gap_count += isinstance(batch.event, furlong.Gap)
        update_counts.resize(subscriber.get_instrument_count(), refcheck=False)
        update_counts += np.bincount(batch.updates["instrument"], minlength=update_counts.size)

    report = f"{subscriber.get_status().name.lower()} updates={update_counts.sum()} gaps={gap_count}"
    if update_counts.any():
        instrument = int(update_counts.argmax())
        if quote := subscriber.get_fresh_quote(instrument):
            bid, ask = furlong.format_price(quote.bid_price), furlong.format_price(quote.ask_price)
            report += f" most_active={subscriber.get_symbol(instrument)!r} bid={bid} ask={ask}"
    return f"{report} {subscriber.describe_staleness()}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stream")
    # A monitor does not trade, so it accepts older prices than the stream's max_age.
    with furlong.Subscriber(parser.parse_args().stream, name="monitor", max_age_ns=50_000_000) as subscriber:
        while True:
            print(report_interval(subscriber), flush=True)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
