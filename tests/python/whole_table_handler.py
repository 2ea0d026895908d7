"""For 60 s, publishes events that each give every instrument the same bid. Arguments: the library and a directory."""

import sys
import time
from pathlib import Path

from ctypes_publisher import Publisher, clear_end_flag, make_definition, make_quote

INSTRUMENT_COUNT = 1000

publisher = Publisher(sys.argv[1], Path(sys.argv[2]), max_instruments=1024)
publisher.publish(*(make_definition(index, b"S%d" % index) for index in range(INSTRUMENT_COUNT)))
events = []
for bid in range(16):
    quotes = [make_quote(index, bid, bid + 1) for index in range(INSTRUMENT_COUNT)]
    events.append(b"".join([*map(clear_end_flag, quotes[:-1]), quotes[-1]]))
deadline = time.monotonic() + 60
while time.monotonic() < deadline:
    for event in events:
        publisher.publish_joined(event)
        time.sleep(0.00005)
