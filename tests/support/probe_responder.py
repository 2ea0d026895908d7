"""Answers the publishers' clock probes for a sender of live_feed.py, and can do so late, never or wrongly."""

import select
import threading
import time
from collections import deque
from collections.abc import Callable

from support.live_feed import FeedLines, FeedSession, FeedWriter


class ProbeResponder:
    def __init__(self, lines: FeedLines, get_session: Callable[[], FeedSession]) -> None:
        self.socket = lines.socket
        self.get_session = get_session
        self.is_muted = False
        self.read_delay_ns = 0  # Before the clock is read.
        self.reply_delay_ns = 0  # After that.
        self.lead_ns = 0  # Of the stated time over the wall clock.
        self.is_running = True
        self.thread = threading.Thread(target=self.answer_probes, daemon=True)
        self.thread.start()

    def answer_probes(self) -> None:
        writer = FeedWriter("demo")
        probes: deque[tuple[int, bytes, object]] = deque()
        replies: deque[tuple[int, bytes, object]] = deque()
        while self.is_running:
            if select.select([self.socket], [], [], 0.002)[0]:
                probes.append((time.monotonic_ns(), *self.socket.recvfrom(512)))
            while probes and probes[0][0] + self.read_delay_ns <= time.monotonic_ns():
                _, probe, source = probes.popleft()
                reply = writer.encode_clock_reply(probe, self.get_session().start_ns, time.time_ns() + self.lead_ns)
                if not self.is_muted:
                    replies.append((time.monotonic_ns(), reply, source))
            while replies and replies[0][0] + self.reply_delay_ns <= time.monotonic_ns():
                self.socket.sendto(*replies.popleft()[1:])

    def stop_thread(self) -> None:
        self.is_running = False
        self.thread.join()
