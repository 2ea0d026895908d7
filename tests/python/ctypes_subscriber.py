"""The C API's subscriber, with the methods of furlong.Subscriber that a strategy needs."""

import ctypes
from ctypes import POINTER, Structure, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from types import SimpleNamespace

import furlong


class Options(Structure):
    _fields_ = [("struct_size", c_size_t), ("handler_size", c_size_t),
                ("stream", c_char_p), ("symbols", POINTER(c_char_p)), ("symbol_count", c_size_t),
                ("directory", c_char_p), ("name", c_char_p), ("max_age_ns", c_int64), ("max_lag_ns", c_int64),
                ("replay_until_lapped", c_bool), ("wait_strategy", c_int), ("sleep_interval_ns", c_int64),
                ("prefixes", c_void_p), ("prefix_count", c_size_t), ("starts_empty", c_bool), ("conflate", c_bool),
                ("start_after_epoch", c_uint64 * 2), ("start_after_sequence", c_uint64), ("updates_only", c_bool)]


class Delivery(Structure):
    """Also the start of a FurlongChange."""

    _fields_ = [("epoch", c_uint64 * 2), ("sequence", c_uint64), ("instrument", c_uint32), ("is_event_end", c_bool),
                ("fresh_until_ns", c_int64)]


class Snapshot(Structure):
    _fields_ = [("position", c_uint64 * 5), ("changed_instruments", POINTER(c_uint32)), ("changed_count", c_size_t)]


DeliveryCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p, POINTER(Delivery))
EventEndCallback = ctypes.CFUNCTYPE(None, c_void_p)
GapCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)
SnapshotCallback = ctypes.CFUNCTYPE(None, c_void_p, POINTER(Snapshot))
StatusCallback = ctypes.CFUNCTYPE(None, c_void_p, c_int)


class Handler(Structure):
    _fields_ = [("context", c_void_p), ("on_update", DeliveryCallback), ("on_gap", GapCallback),
                ("on_snapshot", SnapshotCallback), ("on_status", StatusCallback), ("on_change", DeliveryCallback),
                ("on_event_end", EventEndCallback), ("on_updates", c_void_p)]


class CSubscriber:
    def __init__(self, library_path, poll_name, symbols, directory, max_age_ns, conflate, start_after=((0, 0), 0),
                 stream="python"):
        self.library = ctypes.CDLL(library_path)
        self.library.furlong_subscriber_open.restype = c_void_p
        self.library.furlong_subscriber_get_fresh_quote.restype = c_bool
        self.poll_function = getattr(self.library, f"furlong_subscriber_{poll_name}")
        symbol_array = (c_char_p * len(symbols))(*(symbol.encode() for symbol in symbols))
        options = Options(ctypes.sizeof(Options), ctypes.sizeof(Handler), stream.encode(), symbol_array, len(symbols),
                          bytes(directory), max_age_ns=max_age_ns, conflate=conflate,
                          start_after_epoch=start_after[0], start_after_sequence=start_after[1])
        self.handle = c_void_p(self.library.furlong_subscriber_open(ctypes.byref(options), None))
        assert self.handle

    def poll(self, on_gap, on_snapshot, on_status, on_update=None, on_change=None, on_event_end=None):
        def deliver_snapshot(_context, pointer):
            snapshot = pointer.contents
            on_snapshot(SimpleNamespace(changed_instruments=snapshot.changed_instruments[:snapshot.changed_count]))

        handler = Handler(on_gap=GapCallback(lambda _context, gap: on_gap(gap)),
                          on_snapshot=SnapshotCallback(deliver_snapshot),
                          on_status=StatusCallback(lambda _context, status: on_status(furlong.Status(status))))
        if on_event_end:
            handler.on_event_end = EventEndCallback(lambda _context: on_event_end())
        callback = DeliveryCallback(lambda _context, _value, delivery: (on_update or on_change)(delivery.contents))
        setattr(handler, "on_update" if on_update else "on_change", callback)
        self.poll_function(self.handle, ctypes.byref(handler))

    def wait(self, timeout_ns):
        self.library.furlong_subscriber_wait(self.handle, c_int64(timeout_ns))

    def get_fresh_quote(self, instrument):
        quote = (c_int64 * 3)()
        is_fresh = self.library.furlong_subscriber_get_fresh_quote(self.handle, instrument, quote)
        return SimpleNamespace(bid_price=quote[0]) if is_fresh else None

    def get_status(self):
        return furlong.Status(self.library.furlong_subscriber_get_status(self.handle))

    def get_pending_change_count(self):
        return self.library.furlong_subscriber_get_pending_change_count(self.handle)

    def close(self):
        self.library.furlong_subscriber_close(self.handle)
