"""Runs the market until SIGTERM. Other signals start the mistakes."""

import argparse
import itertools
import signal
import time
from collections import deque

from furlong_scenario.system import get_time_ns

from .feed_mistakes import FEED_MISTAKE_KINDS, FeedMistakes, Steps
from .market import EVENT_FIELDS, SYMBOLS
from .sender import Sender

MISTAKE_SIGNALS = {"omit_updates": signal.SIGUSR1, "restart_with_later_start": signal.SIGUSR2}
MISTAKE_SIGNALS |= zip([kind for kind in FEED_MISTAKE_KINDS if kind not in MISTAKE_SIGNALS],
                       itertools.count(signal.SIGRTMIN))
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
    kinds = {number: kind for kind, number in MISTAKE_SIGNALS.items()}
    pending_kinds: deque[str] = deque()
    stop_signals: list[int] = []
    for number in kinds:
        signal.signal(number, lambda received, _: pending_kinds.append(kinds[received]))
    signal.signal(signal.SIGTERM, lambda received, _: stop_signals.append(received))
    sender = Sender(options)
    mistakes = generate_mistakes(sender, pending_kinds)
    next_mistake_s = time.monotonic() + START_DELAY_S
    due_times_s = dict.fromkeys([generate_events(sender, options.rate), generate_refreshes(sender)], next_mistake_s)
    with sender.file:
        while not stop_signals:
            if (now_s := time.monotonic()) >= next_mistake_s:
                next_mistake_s = now_s + next(mistakes)
            for steps in due_times_s:
                while due_times_s[steps] <= now_s:
                    due_times_s[steps] += next(steps)
            sender.send_updates()
            time.sleep(options.max_age_ns / 20e9)
    print("event_count", next(sender.market.prices))
