"""A publisher inside the test's process, through the C API, so that a test decides exactly what is published."""

import ctypes
import os
import struct
import time

HEADER = "<IBBHq"
SOURCE_TIME_NS = 42
UPDATE_SIZE = 40


def make_quote(instrument_id, bid_price, ask_price, bid_size=1, ask_size=2):
    quote = (bid_price, ask_price, bid_size, ask_size)
    return struct.pack(HEADER + "qqII", instrument_id, 1, 1, 0, SOURCE_TIME_NS, *quote)


def make_trade(instrument_id, price, size, details=(0, 0, 0)):
    return struct.pack(HEADER + "qQHBxH2x", instrument_id, 2, 1, 0, SOURCE_TIME_NS, price, size, *details)


def make_invalidation(instrument_id, invalid_fields):
    return struct.pack(HEADER + "B23x", instrument_id, 7, 1, 0, SOURCE_TIME_NS, invalid_fields)


def make_user_update(instrument_id, kind_index, payload):
    return struct.pack(HEADER + "24s", instrument_id, 16 + kind_index, 1, 0, SOURCE_TIME_NS, payload)


def make_status(instrument_id, status):
    return struct.pack(HEADER + "B23x", instrument_id, 3, 1, 0, SOURCE_TIME_NS, status)


def make_definition(instrument_id, symbol):
    return struct.pack(HEADER + "24s", instrument_id, 4, 1, 0, SOURCE_TIME_NS, symbol)


def make_trade_summary(instrument_id, price, size, volume):
    return struct.pack(HEADER + "qQQ", instrument_id, 5, 3, 0, SOURCE_TIME_NS, price, size, volume)


def clear_end_flag(update):
    return update[:5] + b"\0" + update[6:]


class Publisher:
    """Publishes a sequenced feed as the stream "python" in `directory`, with a ring of 4096 slots."""

    def __init__(self, library_path, directory, max_instruments=16, max_age="60s"):
        config_path = directory / "cluster.toml"
        config_path.write_text(f"""
            stream = "python"
            max_instruments = {max_instruments}
            user_kind_count = 16
            max_age = "{max_age}"
            [network]
            transport = "unicast"
            [feed]
            age_from = "arrival"
            [[hosts]]
            name = "a"
            address = "127.72.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
            roles = ["publisher"]
            ring_slots = 4096
            directory = "{directory}"
            """)
        self.library = ctypes.CDLL(library_path)
        self.library.furlong_publisher_open.restype = ctypes.c_void_p
        self.library.furlong_publisher_is_active.restype = ctypes.c_bool
        self.library.furlong_publisher_get_sequence.restype = ctypes.c_uint64
        error = ctypes.create_string_buffer(1024)
        self.handle = ctypes.c_void_p(self.library.furlong_publisher_open(bytes(config_path), None, error))
        assert self.handle, error.value
        self.session_start_ns = time.time_ns()
        self.next_sequence = 1
        deadline = time.monotonic() + 30
        while not self.library.furlong_publisher_is_active(self.handle):
            assert time.monotonic() < deadline
            self.publish_heartbeat()

    def call_publisher(self, function, joined_updates):
        """FurlongFeedBatch and FurlongFeedMessage have the same layout. Returns the number of updates."""
        records = ctypes.create_string_buffer(joined_updates)
        update_count = len(joined_updates) // UPDATE_SIZE
        call = struct.pack("qQqqPN", self.session_start_ns, self.next_sequence, self.session_start_ns,
                           time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), ctypes.addressof(records), update_count)
        assert function(self.handle, call) == 0
        return update_count

    def publish(self, *updates):
        self.publish_joined(b"".join(updates))

    def publish_joined(self, joined_updates):
        self.next_sequence += self.call_publisher(self.library.furlong_publisher_publish_feed_batch, joined_updates)

    def publish_heartbeat(self):
        self.publish()

    def publish_feed_gap(self):
        """Skips one sequence, and publishes a message without updates."""
        self.next_sequence += 1
        self.call_publisher(self.library.furlong_publisher_publish_feed_message, b"")
        self.next_sequence += 1

    def get_sequence(self):
        return self.library.furlong_publisher_get_sequence(self.handle)

    def close(self):
        self.library.furlong_publisher_close(self.handle)
        self.handle = None
