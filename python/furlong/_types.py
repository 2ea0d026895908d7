"""The value types that the compiled module returns. Prices are integers in units of 1e-9."""

from dataclasses import dataclass
from enum import IntEnum, IntFlag
from typing import NamedTuple


class Status(IntEnum):
    """A subscriber's status."""

    LIVE = 0
    STALE = 1
    BLIND = 2


class GapCause(IntEnum):
    LAPPED = 0
    LATE = 1
    HOST_RECOVERY = 2
    EPOCH_CHANGE = 3
    FEED_GAP = 4
    SYMBOL_CHANGE = 5


class WaitStrategy(IntEnum):
    SPIN = 0
    SLEEP = 1


class UpdateKind(IntEnum):
    QUOTE = 1
    TRADE = 2
    STATUS = 3
    DEFINITION = 4
    TRADE_SUMMARY = 5
    INVALIDATION = 7
    LAST_TRADE = 8
    BID_LEVEL = 9
    ASK_LEVEL = 10
    BOOK_RESET = 11
    USER_0 = 16
    USER_1 = 17
    USER_2 = 18
    USER_3 = 19
    USER_4 = 20
    USER_5 = 21
    USER_6 = 22
    USER_7 = 23
    USER_8 = 24
    USER_9 = 25
    USER_10 = 26
    USER_11 = 27
    USER_12 = 28
    USER_13 = 29
    USER_14 = 30
    USER_15 = 31


class Side(IntEnum):
    UNKNOWN = 0
    BUY = 1
    SELL = 2


class UpdateFlag(IntFlag):
    END_OF_EVENT = 1
    REFRESH = 2
    REFRESH_IN_EVENT = 16


class TradingStatus(IntEnum):
    UNSPECIFIED = 0
    PRE_OPEN = 1
    AUCTION = 2
    TRADING = 3
    HALTED = 4
    CLOSED = 5


class ValidField(IntFlag):
    DEFINITION = 1
    STATUS = 2
    QUOTE = 4
    TRADE = 8
    VOLUME = 16
    BOOK = 32
    USER_VALUES = 128


class Epoch(NamedTuple):
    """A higher epoch supersedes a lower one; (0, 0) means none."""

    counter: int
    incarnation: int


class PartitionState(NamedTuple):
    """Each partition of a stream has its own epochs, sequences and freshness."""

    is_subscribed: bool
    status: Status
    epoch: Epoch
    sequence: int
    fresh_until_ns: int


class Quote(NamedTuple):
    """The price of an absent side is None."""

    bid_price: int | None
    ask_price: int | None
    bid_size: int
    ask_size: int


class Trade(NamedTuple):
    """price is None if the instrument has not traded."""

    price: int | None
    size: int


class TradeDetails(NamedTuple):
    """Zero means not given. The feed defines the values of conditions and venue."""

    conditions: int
    aggressor_side: Side
    venue: int


class BookLevel(NamedTuple):
    """order_count is 0 if the feed does not give it. In an update, a size of 0 removes the level."""

    price: int
    size: int
    order_count: int


class Book(NamedTuple):
    """Each side has up to `depth` levels, the best first. missing_level_count is always 0 in a fresh book."""

    source_time_ns: int
    depth: int
    bids: tuple[BookLevel, ...]
    asks: tuple[BookLevel, ...]
    missing_level_count: int


class BookReset(NamedTuple):
    """Empties the book, which is fresh again after level_count level updates."""

    depth: int
    level_count: int


class UserValue(NamedTuple):
    """The last update of a user-defined kind."""

    source_time_ns: int
    payload: bytes


@dataclass(frozen=True)
class InstrumentState:
    """The last known values, of any age. A field whose bit in valid_fields is clear may be wrong."""

    sequence: int
    valid_fields: ValidField
    status: TradingStatus
    quote: Quote
    quote_time_ns: int
    last_trade: Trade
    trade_time_ns: int
    volume: int


@dataclass(frozen=True)
class Gap:
    """The sequences first_sequence to last_sequence (None if unknown) of the epoch will not be delivered."""

    cause: GapCause
    epoch: Epoch
    first_sequence: int
    last_sequence: int | None
    missing_feed_sequences: range  # Empty unless cause is FEED_GAP.
    partition: int = 0


@dataclass(frozen=True)
class Snapshot:
    """The subscriber's state is now exactly the publisher's after this sequence of this epoch."""

    epoch: Epoch
    sequence: int
    feed_session_id: int
    next_feed_sequence: int
    changed_instruments: list[int]
    is_inside_event: bool = False
    partition: int = 0


@dataclass(frozen=True)
class EventEnd:
    """The open feed event of this partition has ended, so its instruments can be fresh again."""

    partition: int = 0
