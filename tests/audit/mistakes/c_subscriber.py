"""The part of furlong.Subscriber that the reader uses, over the C library of furlong.h."""

import ctypes
import struct
from collections.abc import Callable
from ctypes import c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path


class Options(ctypes.Structure):
    _fields_ = [("struct_size", c_size_t), ("handler_size", c_size_t),
                ("stream", c_char_p), ("symbols", c_void_p), ("symbol_count", c_size_t), ("directory", c_char_p),
                ("name", c_char_p), ("max_age_ns", c_int64), ("max_lag_ns", c_int64), ("replay_until_lapped", c_bool),
                ("wait_strategy", c_int), ("sleep_interval_ns", c_int64), ("prefixes", c_void_p),
                ("prefix_count", c_size_t), ("starts_empty", c_bool), ("conflate", c_bool)]


class Epoch(ctypes.Structure):
    _fields_ = [("counter", c_uint64), ("incarnation", c_uint64)]


class Gap(ctypes.Structure):
    _fields_ = [("cause", c_int), ("epoch", Epoch), ("sequences", c_uint64 * 2), ("feed_sequences", c_uint64 * 2)]

    @property
    def missing_feed_sequences(self) -> range:
        return range(*self.feed_sequences)


class Snapshot(ctypes.Structure):
    _fields_ = [("epoch", Epoch), ("sequence", c_uint64), ("feed_session_id", c_uint64),
                ("next_feed_sequence", c_uint64)]


EventCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)


class CSubscriber:
    """It starts with no subscription, and reports only gaps and snapshots."""

    def __init__(self, library_path: Path, directory: Path, conflate: bool) -> None:
        self.library = ctypes.CDLL(str(library_path))
        self.library.furlong_subscriber_open.restype = c_void_p
        self.get_time_ns = self.library.furlong_get_time_ns
        self.get_time_ns.restype = c_int64
        options = Options(ctypes.sizeof(Options), ctypes.sizeof(c_void_p * 8), stream=b"audit",
                          directory=bytes(directory), starts_empty=True, conflate=conflate)
        error = ctypes.create_string_buffer(1024)
        self.pointer = c_void_p(self.library.furlong_subscriber_open(ctypes.byref(options), error))
        if not self.pointer:
            raise RuntimeError(error.value.decode())

    def call_function(self, name: str, *arguments: object, result_type: type = c_bool):
        function = getattr(self.library, f"furlong_subscriber_{name}")
        function.restype = result_type
        return function(self.pointer, *arguments)

    def query_value(self, name: str, layout: str, *arguments: object) -> tuple[int, ...] | None:
        result = ctypes.create_string_buffer(struct.calcsize(layout))
        return struct.unpack(layout, result) if self.call_function(name, *arguments, result) else None

    def poll(self, on_gap: Callable, on_snapshot: Callable, **_: Callable) -> int:
        callbacks = [EventCallback(lambda _, address: on_gap(Gap.from_address(address))),
                     EventCallback(lambda _, address: on_snapshot(Snapshot.from_address(address)))]
        handler = (c_void_p * 8)(None, None, *(ctypes.cast(callback, c_void_p) for callback in callbacks))
        return self.call_function("poll", handler, result_type=c_size_t)

    def subscribe(self, symbol: str) -> None:
        self.call_function("subscribe", symbol.encode(), None, None)

    def unsubscribe(self, symbol: str) -> None:
        self.call_function("unsubscribe", symbol.encode(), None)

    def subscribe_prefix(self, prefix: str) -> None:
        self.call_function("subscribe_prefix", prefix.encode(), None)

    def unsubscribe_prefix(self, prefix: str) -> None:
        self.call_function("unsubscribe_prefix", prefix.encode(), None)

    def find_instrument(self, symbol: str) -> int | None:
        handle = c_uint32()
        return handle.value if self.call_function("find_instrument", symbol.encode(), ctypes.byref(handle)) else None

    def get_fresh_quote(self, handle: int) -> tuple[int, ...] | None:
        return self.query_value("get_fresh_quote", "qqII", handle)

    def get_fresh_trade(self, handle: int) -> tuple[int, ...] | None:
        return self.query_value("get_fresh_trade", "qQ", handle)

    def get_fresh_volume(self, handle: int) -> tuple[int, ...] | None:
        return self.query_value("get_fresh_volume", "Q", handle)

    def get_fresh_trading_status(self, handle: int) -> tuple[int, ...] | None:
        return self.query_value("get_fresh_trading_status", "i", handle)

    def get_fresh_user_value(self, handle: int, kind_index: int) -> tuple | None:
        return self.query_value("get_fresh_user_value", "q24s", handle, kind_index)

    def get_status(self) -> int:
        return self.call_function("get_status", result_type=c_int)

    def get_epoch(self) -> Epoch:
        return self.call_function("get_epoch", result_type=Epoch)
