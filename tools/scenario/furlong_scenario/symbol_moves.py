"""Makes one symbol of a generated feed move between two ids."""

import bisect
import mmap
import struct
from pathlib import Path

from .scenario import Workload
from .system import SECOND_NS

# The oracle knows one id for each symbol, so no reader may subscribe to this one. FeedSchedule accepts it.
MOVING_SYMBOL = "furlong:moving"

# The layout of a file of fixed records.
HEADER = struct.Struct("<16xQqI20xQ")  # record_count, duration_ns, instrument_count, checksum
INSTRUMENT_COUNT_OFFSET = 32
CHECKSUM_OFFSET = 56
RECORD = struct.Struct("<qIBBHq24s")  # The scheduled time, and an update.
QUOTE_KIND = 1
DEFINITION_KIND = 4
OPENING_UPDATES_PER_INSTRUMENT = 3


def insert_symbol_moves(path: Path, workload: Workload) -> None:
    """Replaces evenly spaced quotes after the opening by definitions of MOVING_SYMBOL."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        record_count, duration_ns, first_id, _ = HEADER.unpack_from(content)
        struct.pack_into("<I", content, INSTRUMENT_COUNT_OFFSET, first_id + 2)
        struct.pack_into("<Q", content, CHECKSUM_OFFSET, 0)
        offsets = range(HEADER.size, HEADER.size + record_count * RECORD.size, RECORD.size)
        offsets = offsets[OPENING_UPDATES_PER_INSTRUMENT * workload.instruments:]
        move_count = 0
        for move_ns in range(0, duration_ns, round(SECOND_NS / workload.symbol_moves_per_second)):
            index = bisect.bisect_left(offsets, move_ns, key=lambda start: int(RECORD.unpack_from(content, start)[0]))
            quote_offsets = (start for start in offsets[index:] if RECORD.unpack_from(content, start)[2] == QUOTE_KIND)
            if index == 0 or (offset := next(quote_offsets, None)) is None:
                continue
            time_ns, _, _, flags, reserved, source_time_ns, _ = RECORD.unpack_from(content, offset)
            definition = (first_id + move_count % 2, DEFINITION_KIND, flags, reserved, source_time_ns)
            RECORD.pack_into(content, offset, time_ns, *definition, MOVING_SYMBOL.encode())
            move_count += 1
