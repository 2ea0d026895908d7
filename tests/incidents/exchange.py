"""Usage: exchange.py PORT UPDATES_PER_DATAGRAM. Sends about 2,000 datagrams a second with quotes of IBM to two
publishers on loopback, and prints each update's sequence and wall-clock time. The bid size is the sequence.

SIGUSR1 makes the feed late for 300 ms, SIGUSR2 restarts its sequence in the same session, and SIGHUP switches
between updates and heartbeats.
"""

import signal
import socket
import struct
import sys
import time

from support.live_feed import END_OF_EVENT_FLAG, FeedWriter

QUOTE, STATUS, DEFINITION = 1, 3, 4
SIGNALS = {signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP}


def encode_update(sequence: int) -> bytes:
    quote = (QUOTE, struct.pack("<qqII", 10**9, 2 * 10**9, sequence, 1))
    kind, payload = {1: (DEFINITION, b"IBM"), 2: (STATUS, b"\3")}.get(sequence, quote)
    return struct.pack("<IBBHq24s", 0, kind, END_OF_EVENT_FLAG, 0, 0, payload)


def main() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    writer = FeedWriter("demo")
    sender.bind(("127.0.0.1", 0))
    session_start_ns, sequence, late_since_ns, update_count = time.time_ns(), 1, 0, int(sys.argv[2])
    while True:
        received = signal.sigtimedwait(SIGNALS, 0.0004)
        now_ns = time.time_ns()
        match received and received.si_signo:
            case signal.SIGINT:
                return
            case signal.SIGUSR1:
                late_since_ns = now_ns
            case signal.SIGUSR2:
                sequence = 1
            case signal.SIGHUP:
                update_count = int(sys.argv[2]) - update_count
        # As from a queue that fills to 100 ms.
        delay_ns = min((now_ns - late_since_ns) * 9 // 10, 10**8) if now_ns - late_since_ns < 3 * 10**8 else 0
        sequences = range(sequence, sequence + update_count)
        updates = list(map(encode_update, sequences))
        datagram = writer.encode_datagram(session_start_ns, sequence, now_ns - delay_ns, updates)
        for address in ("127.0.0.1", "127.0.0.2"):
            sender.sendto(datagram, (address, int(sys.argv[1])))
        sys.stdout.writelines(f"{number} {now_ns}\n" for number in sequences)
        sequence += update_count


if __name__ == "__main__":
    main()
