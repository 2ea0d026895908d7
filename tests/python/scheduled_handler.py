"""A feed handler that uses the C API. Message N has the feed time START_NS + N ms, and is a pure function of N.

Usage: scheduled_handler.py LIBRARY CONFIG HOST sequenced|rewinding|unsequenced START_NS DELAY_MS
Unless it rewinds, it joins the feed at the current message. A line "delay MS" on standard input changes the delay of
its feed, and "lose COUNT" loses the next messages.
"report 0" calls publish_feed_gap,
"gap SEQUENCE" puts a feed gap into that message, and "snapshots 0" or "snapshots 1" selects whether it loads any.
"""

import ctypes
import select
import signal
import struct
import sys
import time

from ctypes_publisher import make_definition, make_quote, make_status, make_trade, make_trade_summary

MESSAGE_INTERVAL_NS = 1_000_000
# Each instrument has a quote whose bid is the sequence, and a trade of size 1, in every such number of messages.
UPDATE_INTERVALS = {"BUSY": 1, "QUIET": 700}
REFRESH_INTERVAL = 100  # Of an unsequenced feed, in messages.
TRADING_STATUS = 3
FEED_GAP_UPDATE = struct.pack("IB35x", 0, 6)


def make_events(sequence):
    return [update for index, interval in enumerate(UPDATE_INTERVALS.values()) if sequence % interval == 0
            for update in (make_trade(index, sequence, 1), make_quote(index, sequence, sequence + 1))]


def make_state(sequence):
    updates = []
    for index, (symbol, interval) in enumerate(UPDATE_INTERVALS.items()):
        bid = sequence - sequence % interval
        updates += [make_definition(index, symbol.encode()), make_status(index, TRADING_STATUS),
                    make_quote(index, bid, bid + 1), make_trade_summary(index, bid, 1, sequence // interval)]
    return updates


class Handler:
    def __init__(self, library_path, config_path, host, feed_kind, start_ns, delay_ms):
        self.library = ctypes.CDLL(library_path)
        self.library.furlong_publisher_open.restype = ctypes.c_void_p
        error = ctypes.create_string_buffer(1024)
        self.handle = ctypes.c_void_p(self.library.furlong_publisher_open(config_path.encode(), host.encode(), error))
        if not self.handle:
            sys.exit(error.value.decode())
        self.is_sequenced = self.loads_snapshots = feed_kind != "unsequenced"
        self.start_ns, self.delay_ms = int(start_ns), int(delay_ms)
        self.gap_sequence = 0
        self.next_sequence = 1 if feed_kind == "rewinding" else self.get_due_sequence()

    def call_library(self, name, *arguments):
        return getattr(self.library, f"furlong_publisher_{name}")(self.handle, *arguments) & 0xFF

    def get_due_sequence(self):
        return (time.time_ns() - self.start_ns) // MESSAGE_INTERVAL_NS - self.delay_ms

    def publish_message(self, sequence):
        feed_time_ns = self.start_ns + sequence * MESSAGE_INTERVAL_NS
        arrival_time_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        is_refresh_due = sequence == 1 if self.is_sequenced else sequence % REFRESH_INTERVAL == 0
        updates = make_events(sequence) + (make_state(sequence) if is_refresh_due else [])
        if sequence == self.gap_sequence:
            updates.append(FEED_GAP_UPDATE)
        records = ctypes.create_string_buffer(b"".join(updates))
        if self.is_sequenced:
            fields = self.start_ns, sequence, feed_time_ns, arrival_time_ns, ctypes.addressof(records), len(updates)
            self.call_library("publish_feed_message", struct.pack("qQqqPN", *fields))
        else:
            self.call_library("publish_timed", records, ctypes.c_size_t(len(updates)), ctypes.c_int64(arrival_time_ns),
                              ctypes.c_int64(feed_time_ns))

    def load_snapshot(self):
        updates = make_state(self.next_sequence - 1)
        records = ctypes.create_string_buffer(b"".join(updates))
        fields = self.start_ns, self.next_sequence, ctypes.addressof(records), len(updates)
        self.call_library("load_snapshot", struct.pack("qQPN", *fields))

    def apply_command(self, name, value):
        if name == "delay":
            self.delay_ms = int(value)
            return
        if name == "snapshots":
            self.loads_snapshots = value == "1"
            return
        if name == "gap":
            self.gap_sequence = int(value)
            return
        self.next_sequence += int(value)
        if name == "report" or not self.is_sequenced:
            self.call_library("publish_feed_gap")

    def run_until_input_ends(self):
        with open(0, "rb", buffering=0) as commands:
            while not self.call_library("is_segment_removed"):
                if self.loads_snapshots and self.next_sequence > 1 and self.call_library("needs_snapshot"):
                    self.load_snapshot()
                for sequence in range(self.next_sequence, self.get_due_sequence() + 1):
                    self.publish_message(sequence)
                    self.next_sequence += 1
                self.call_library("poll")
                if select.select([commands], [], [], 0.001)[0]:
                    if not (line := commands.readline().decode()):
                        return
                    self.apply_command(*line.split())


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # A background job inherits SIG_IGN.
    Handler(*sys.argv[1:]).run_until_input_ends()
