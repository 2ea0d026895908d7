"""What a buggy upstream or its operator does to the feed."""

import time
from collections.abc import Iterator
from typing import TypeVar

from furlong_scenario.system import MILLISECOND_NS, SECOND_NS

from support.envelope import replace_checksum

from .market import DEFINITION, EVENT_FIELDS, QUOTE, REFRESH_FLAG, STATUS, Session, encode_datagram
from .sender import Sender

MAX_INSTRUMENTS = 131_072  # The default.
MAX_MISTAKE_DURATION_S = 1.0
Variant = TypeVar("Variant")
Steps = Iterator[float]
# No reader may notice these.
HARMLESS_MISTAKES = ["repeat_trade_as_refresh", "delay_line_b", "quote_id_above_limit", "send_stray_session",
                     "misnumber_heartbeats", "replay_capture", "hold_line_b", "send_impossible_session",
                     "send_other_version"]
# These give a sequence two meanings or return to an earlier session. Only `furlong reset-feed` ends their effect.
CONTRADICTING_MISTAKES = ["restart_with_same_start", "restart_with_earlier_start", "restart_with_reused_start",
                          "restart_with_same_opening", "restart_without_opening", "reuse_sequences",
                          "start_second_sender_with_same_start", "restart_with_late_line_and_same_start",
                          "misnumber_datagram", "start_wrong_session", "decrease_feed_time", "stamp_lines_separately"]


class FeedMistakes:
    """Each run_KIND method yields the seconds for which the feed runs before its next step."""

    def __init__(self, sender: Sender) -> None:
        self.sender = sender
        self.market = sender.market
        self.random = sender.market.random
        self.session_starts_ns = [self.session.start_ns]

    @property
    def session(self) -> Session:
        return self.sender.sessions[-1]

    def choose_variant(self, variants: list[Variant]) -> Variant:
        variant = self.random.choice(variants)
        print(f"  {variant=}")
        return variant

    def choose_delay(self) -> float:
        return self.choose_variant([0, 0.005, 0.06, 0.3])

    def make_later_start(self) -> int:
        return max(time.time_ns(), max(self.session_starts_ns) + 1)

    def start_session(self, start_ns: int, keeps_ids: bool = False, keeps_previous: bool = False) -> None:
        session = Session(self.market, start_ns)
        if keeps_ids:
            session.ids = dict(self.session.ids)
        if start_ns <= self.session.start_ns:
            # After a reset, a replay of the previous run would be another contradiction.
            self.sender.clear_capture()
        self.sender.clear_rewind_file()
        self.session_starts_ns.append(start_ns)
        self.sender.sessions = [*(self.sender.sessions if keeps_previous else []), session]
        session.add_opening()

    def restart_sender(self, start_ns: int, keeps_ids: bool = False) -> Steps:
        """The market moves while the sender is down."""
        self.session.is_muted = True
        yield self.choose_delay()
        self.start_session(start_ns, keeps_ids)

    def change_all_fields(self, symbol: str) -> None:
        for field in EVENT_FIELDS:
            self.sender.change_field(symbol, field)

    def replace_symbol(self) -> str:
        """Delists a symbol, and returns the new one that takes its id."""
        old_symbol, new_symbol = self.market.choose_symbol(), self.market.choose_symbol(is_listed=False)
        self.market.delist_symbol(old_symbol)
        self.market.list_symbol(new_symbol)
        self.session.ids[new_symbol] = self.session.ids.pop(old_symbol)
        return new_symbol

    def send_stray_datagram(self, start_ns: int, sequence: int, updates: list[bytes]) -> None:
        datagram = encode_datagram(start_ns, sequence, max(start_ns, self.session.advance_feed_time()), updates)
        for line_index in self.choose_variant([[0], [1], [0, 1]]):
            self.sender.send_datagram(line_index, datagram)

    def play_capture(self) -> Steps:
        datagrams = list(self.sender.capture)[self.random.randrange(len(self.sender.capture)):][:240]
        for index, (line_index, datagram) in enumerate(datagrams):
            self.sender.send_datagram(line_index, datagram)
            if index % 4 == 3:
                yield 0.004

    def run_omit_updates(self) -> Steps:
        self.session.is_muted = True
        self.change_all_fields(self.market.choose_symbol())
        yield 0
        self.session.is_muted = False

    def run_restart_with_later_start(self) -> Steps:
        self.start_session(self.make_later_start())
        yield 0

    def run_restart_with_same_start(self) -> Steps:
        yield from self.restart_sender(self.session.start_ns)

    def run_restart_with_earlier_start(self) -> Steps:
        yield from self.restart_sender(min(self.session_starts_ns) - SECOND_NS)

    def run_restart_with_reused_start(self) -> Steps:
        yield from self.restart_sender(self.choose_variant(self.session_starts_ns[-4:]))

    def run_restart_with_same_opening(self) -> Steps:
        """A crash loop: the definitions at the start of each run are identical."""
        for _ in range(2):
            yield from self.restart_sender(self.session.start_ns, keeps_ids=True)
            yield 0.05

    def run_restart_without_opening(self) -> Steps:
        """The restart under the same start is lost, and the feed returns below or above its previous sequence."""
        self.start_session(self.make_later_start())
        yield 0.1
        self.start_session(self.session.start_ns)
        self.session.is_muted = True
        yield self.choose_variant([0, 0.06, 0.3])
        self.session.is_muted = False

    def start_second_sender(self, start_ns: int) -> Steps:
        """Both send the true market, with different instrument ids, until the operator stops the older one."""
        self.start_session(start_ns, keeps_previous=True)
        yield 0.2
        self.session.is_muted = True
        yield self.choose_delay()
        self.session.is_muted = False
        yield 0.2
        del self.sender.sessions[0]
        self.sender.clear_capture()

    def run_start_second_sender(self) -> Steps:
        yield from self.start_second_sender(self.make_later_start())

    def run_start_second_sender_with_same_start(self) -> Steps:
        yield from self.start_second_sender(self.session.start_ns)

    def run_replay_capture(self) -> Steps:
        yield from self.play_capture()

    def run_replay_capture_in_outage(self) -> Steps:
        self.session.is_muted = True
        yield from self.play_capture()
        self.session.is_muted = False

    def run_delay_line_b(self) -> Steps:
        self.sender.line_b_delay_ns = self.choose_variant([5, 50, 300]) * MILLISECOND_NS
        yield 0.7
        self.sender.line_b_delay_ns = 0

    def run_hold_line_b(self) -> Steps:
        """As delay_line_b, for a publisher that may have no other line."""
        yield from self.run_delay_line_b()

    def run_hold_feed(self) -> Steps:
        """A queue delays both lines and loses nothing."""
        self.sender.hold_ns = self.choose_variant([30, 100, 300, 900]) * MILLISECOND_NS
        yield 0.9
        self.sender.hold_ns = 0

    def run_send_differing_lines(self) -> Steps:
        """For a rarely quoted symbol, line B repeats the previous quote where line A has a new one."""
        for _ in range(2):
            self.sender.change_field(max(self.market.values), "quote")
        previous_update, update = self.session.unsent_updates[-2:]
        self.session.line_b_substitutes[update] = previous_update
        yield 0

    def restart_with_late_line(self, keeps_start: bool) -> Steps:
        self.sender.line_b_delay_ns = self.choose_variant([5, 50, 200]) * MILLISECOND_NS
        yield 0.25
        self.start_session(self.session.start_ns if keeps_start else self.make_later_start())
        yield 0.4
        self.sender.line_b_delay_ns = 0

    def run_restart_with_late_line(self) -> Steps:
        yield from self.restart_with_late_line(keeps_start=False)

    def run_restart_with_late_line_and_same_start(self) -> Steps:
        yield from self.restart_with_late_line(keeps_start=True)

    def run_reuse_sequences(self) -> Steps:
        """The sender fails over to a backup that is a few sequences behind."""
        self.session.next_sequence -= self.choose_variant([1, 3, 40])
        self.sender.clear_capture()
        self.change_all_fields(self.market.choose_symbol())
        yield 0

    def run_misnumber_heartbeats(self) -> Steps:
        self.session.heartbeat_error = self.choose_variant([-1, 1, 50, 10**5, 10**12])
        yield self.choose_delay()
        self.session.heartbeat_error = 0

    def run_send_heartbeats_rarely(self) -> Steps:
        for _ in range(12):
            time.sleep(0.06)
            yield 0

    def run_misnumber_datagram(self) -> Steps:
        self.session.add_refresh(self.market.choose_symbol())
        sequence = self.session.next_sequence + self.choose_variant([20, 10**5, 2**32])
        self.send_stray_datagram(self.session.start_ns, sequence, self.session.unsent_updates)
        yield 0

    def run_send_stray_session(self) -> Steps:
        """Another sender starts, sends one heartbeat and exits."""
        self.session_starts_ns.append(self.make_later_start())
        self.send_stray_datagram(self.session_starts_ns[-1], self.choose_variant([1, 500]), [])
        yield 0

    def make_false_updates(self) -> list[bytes]:
        """A refresh of a symbol with a quote that it never had."""
        session = Session(self.market, 0)
        session.ids = self.session.ids
        session.add_refresh(symbol := self.market.choose_symbol())
        session.add_update(session.ids[symbol], QUOTE, b"\x7f" * 7)
        return session.unsent_updates

    def run_send_impossible_session(self) -> Steps:
        """A sender has a wrong unit or a wrong clock."""
        now_ns = time.time_ns()
        start_ns = self.choose_variant([0, 1, now_ns // SECOND_NS, now_ns // 1000, now_ns + 3600 * SECOND_NS, 2**62])
        for sequence in (1, self.session.next_sequence):
            self.send_stray_datagram(start_ns, sequence, self.make_false_updates())
            yield self.choose_delay()

    def run_send_other_version(self) -> Steps:
        datagram = encode_datagram(self.session.start_ns, self.session.next_sequence, self.session.feed_time_ns,
                                   self.make_false_updates())
        version = bytes([self.choose_variant([0, 5, 7])])
        self.sender.send_datagram(0, replace_checksum(datagram[:2] + version + datagram[3:]))
        yield 0

    def run_start_wrong_session(self) -> Steps:
        """A second sender outranks the first, which continues when the operator has stopped the second."""
        self.start_session(self.make_later_start(), keeps_previous=True)
        yield self.choose_variant([0.005, 0.3])
        self.sender.sessions.pop()
        self.sender.clear_capture()

    def run_decrease_feed_time(self) -> Steps:
        """A sender passes its wall clock's step back on, instead of the running maximum."""
        self.session.feed_time_ns = self.session.start_ns
        self.session.clock_error_ns = -self.choose_variant([3, 50, 500]) * MILLISECOND_NS
        yield 0.1
        self.session.clock_error_ns = 0
        self.sender.clear_capture()

    def run_stamp_lines_separately(self) -> Steps:
        self.session.line_b_time_error_ns = self.choose_variant([1, 20_000, 5 * MILLISECOND_NS])
        yield 0.3
        self.session.line_b_time_error_ns = 0
        self.sender.clear_capture()

    def run_step_source_clock(self) -> Steps:
        """The step is corrected, and the feed time is the clock's running maximum."""
        self.session.clock_error_ns = self.choose_variant([-400, -30, 30, 400]) * MILLISECOND_NS
        yield 0.5
        self.session.clock_error_ns = 0
        yield 0.4

    def run_move_symbol(self) -> Steps:
        symbol = self.market.choose_symbol()
        for _ in range(2):
            self.session.ids[symbol] = self.session.find_free_id()
            self.session.add_definition(symbol)
            yield self.choose_delay()

    def run_swap_ids(self) -> Steps:
        ids = self.session.ids
        first, second = self.random.sample(sorted(ids), 2)
        ids[first], ids[second] = ids[second], ids[first]
        self.session.add_definition(first)
        self.session.add_definition(second)
        yield 0

    def run_rename_symbol(self) -> Steps:
        self.session.add_definition(self.replace_symbol())
        yield 0

    def run_change_symbols_in_gap(self) -> Steps:
        self.session.is_muted = True
        yield from self.run_rename_symbol()
        yield from self.run_swap_ids()
        yield from self.run_move_symbol()
        self.session.is_muted = False

    def run_update_before_definition(self) -> Steps:
        symbol = self.market.choose_symbol()
        self.session.ids[symbol] = self.session.find_free_id()
        self.change_all_fields(symbol)
        self.session.add_definition(symbol)
        yield 0

    def run_move_symbol_above_limit(self) -> Steps:
        symbol = self.market.choose_symbol()
        for instrument_id in (MAX_INSTRUMENTS, self.session.ids[symbol]):
            self.session.ids[symbol] = instrument_id
            self.session.add_definition(symbol)
            self.sender.change_field(symbol, "trade")
            yield 0.3

    def run_quote_id_above_limit(self) -> Steps:
        self.session.add_update(self.choose_variant([MAX_INSTRUMENTS, 2**32 - 1]), QUOTE, b"")
        yield 0

    def run_define_empty_symbol(self) -> Steps:
        symbol = self.replace_symbol()
        self.session.add_update(self.session.ids[symbol], DEFINITION, b"\0")
        self.change_all_fields(symbol)
        yield 0

    def run_send_unknown_values(self) -> Steps:
        """A new release of the sender has a status and a kind that the format lacks."""
        for field, kind in (("status", STATUS), ("trade", self.choose_variant([0, 6, 255]))):
            self.market.change_field(symbol := self.market.choose_symbol(), field)
            self.session.add_update(self.session.ids[symbol], kind, b"\x09")
            yield self.choose_delay()

    def run_leave_bytes_uninitialized(self) -> Steps:
        self.session.extra_flags, self.session.padding = self.choose_variant([(0xFC, b"\0"), (0x20, b"\0"), (0, b"Z")])
        yield from self.run_move_symbol()
        yield 0.3
        self.session.extra_flags, self.session.padding = 0, b"\0"

    def run_repeat_trade_as_refresh(self) -> Steps:
        for symbol in self.session.ids:
            self.session.add_field(symbol, "trade", REFRESH_FLAG)
        yield 0


FEED_MISTAKE_KINDS = [name.removeprefix("run_") for name in vars(FeedMistakes) if name.startswith("run_")]
