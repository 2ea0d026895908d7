"""Runs the market until SIGTERM. Each line that is appended to MISTAKES_FILE_NAME starts that mistake."""

import argparse
import itertools
import signal
import time
from collections import deque

from furlong_scenario.system import get_time_ns

from .feed_mistakes import FeedMistakes, Steps
from .market import EVENT_FIELDS, SYMBOLS
from .sender import Sender

MISTAKES_FILE_NAME = "feed.mistakes"  # Beside the record.
SIGNAL_MISTAKES = {signal.SIGUSR1: "omit_updates", signal.SIGUSR2: "restart_with_later_start"}  # As in feeder.cpp.
REFRESH_CYCLE_S = 0.8
START_DELAY_S = 1.0


def generate_events(sender: Sender, rate: int) -> Steps:
    """Later symbols change rarely, so that a wrong value of theirs lasts."""
    generator = sender.market.random
    while True:
        if (symbol := SYMBOLS[int(len(SYMBOLS) * generator.random() ** 4)]) in sender.market.values:
            sender.change_field(symbol, generator.choice([*EVENT_FIELDS, "trade", *["quote"] * 5]))
        yield 1 / rate


def generate_refreshes(sender: Sender) -> Steps:
    for symbol in itertools.cycle(SYMBOLS):
        for session in sender.sessions if symbol in sender.market.values else []:
            session.add_refresh(symbol)
        yield REFRESH_CYCLE_S / len(SYMBOLS)


def generate_mistakes(sender: Sender, pending_kinds: deque[str]) -> Steps:
    mistakes = FeedMistakes(sender)
    sender.sessions[0].add_opening()
    while True:
        yield 0
        if pending_kinds:
            print(get_time_ns(), pending_kinds[0])
            yield from getattr(mistakes, f"run_{pending_kinds.popleft()}")()


def run_feeder(options: argparse.Namespace) -> None:
    pending_kinds: deque[str] = deque()
    stop_signals: list[int] = []
    for number in SIGNAL_MISTAKES:
        signal.signal(number, lambda received, _: pending_kinds.append(SIGNAL_MISTAKES[received]))
    signal.signal(signal.SIGTERM, lambda received, _: stop_signals.append(received))
    sender = Sender(options)
    mistakes = generate_mistakes(sender, pending_kinds)
    next_mistake_s = time.monotonic() + START_DELAY_S
    due_times_s = dict.fromkeys([generate_events(sender, options.rate), generate_refreshes(sender)], next_mistake_s)
    with sender.file, options.record.with_name(MISTAKES_FILE_NAME).open("a+") as mistakes_file:
        while not stop_signals:
            pending_kinds.extend(mistakes_file.read().split())
            if (now_s := time.monotonic()) >= next_mistake_s:
                next_mistake_s = now_s + next(mistakes)
            for steps in due_times_s:
                while due_times_s[steps] <= now_s:
                    due_times_s[steps] += next(steps)
            sender.send_updates()
            time.sleep(options.max_age_ns / 20e9)
    print("event_count", next(sender.market.prices))
