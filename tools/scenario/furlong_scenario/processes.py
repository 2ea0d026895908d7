"""One supervised process of a run, across its restarts."""

import asyncio
import mmap
import os
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from .placement import Placement
from .system import get_time_ns

CONTROL_BYTES = 128


class Word(IntEnum):
    """Indexes of the 64-bit control words at the start of a reader's or a feeder's record file."""

    STATE = 1
    UPDATE_COUNT = 2
    IS_ACTIVE = 3  # Feeder
    EPOCH_COUNTER = 3  # Reader
    CLOCK_OFFSET_NS = 4
    START_TIME_NS = 5  # Feeder
    UPDATE_DELAY_NS = 5  # Reader
    IS_DISCARDING = 6  # Feeder
    IS_REMOTE = 7  # Reader


READER_LIVE = 0
FEEDER_READY, FEEDER_FINISHED = 1, 3


@dataclass
class Incarnation:
    name: str
    record_path: Path
    start_ns: int
    end_ns: int | None = None
    is_killed: bool = False


class Process:
    """`make_command` gets each new incarnation. `on_crash` is called when one ends although nothing stopped it."""

    def __init__(
        self,
        name: str,
        directory: Path,
        make_command: Callable[[Incarnation], list[str]],
        on_crash: Callable[["Process", int], None],
        placement: Placement = Placement(),
    ) -> None:
        self.name = name
        self.log_path = directory / f"{name.replace('/', '.')}.log"
        self.make_command = make_command
        self.on_crash = on_crash
        self.placement = placement
        self.incarnations: list[Incarnation] = []
        self.pause_count = 0
        self.hold_count = 0  # Faults that keep it from starting.
        self._child: subprocess.Popen[bytes] | None = None
        self._words: memoryview | None = None
        self._is_stopping = False
        self._exit_event = asyncio.Event()

    @property
    def process_id(self) -> int | None:
        return self._child.pid if self._child else None

    @property
    def is_running(self) -> bool:
        return self._child is not None and not self._is_stopping and self.pause_count == 0

    def start(self, start_ns: int = 0) -> None:
        """`start_ns` is when the start was decided, or 0 during set-up."""
        if self._child is not None or self.hold_count > 0:
            return
        number = len(self.incarnations)
        incarnation = Incarnation(
            f"{self.name}#{number}" if number else self.name, self.log_path.with_suffix(f".{number}.record"), start_ns
        )
        self.incarnations.append(incarnation)
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                self.make_command(incarnation),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=self.placement.has_own_session,
            )
        self.placement.apply_to_process(self._child.pid)
        self._is_stopping = False
        self._exit_event = asyncio.Event()
        descriptor = os.pidfd_open(self._child.pid)
        asyncio.get_running_loop().add_reader(descriptor, self._handle_exit, self._child, descriptor)
        if self.pause_count > 0:
            self._send_signal(signal.SIGSTOP)

    def _handle_exit(self, child: "subprocess.Popen[bytes]", descriptor: int) -> None:
        asyncio.get_running_loop().remove_reader(descriptor)
        os.close(descriptor)
        exit_status = child.wait()
        self.incarnations[-1].end_ns = get_time_ns()
        self._child = None
        self._words = None
        self._exit_event.set()
        if not self._is_stopping or exit_status not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self.incarnations[-1].is_killed = True
            self.on_crash(self, exit_status)

    def _send_signal(self, signal_number: int) -> None:
        if self._child is not None:
            os.kill(self._child.pid, signal_number)

    def pause(self) -> None:
        self.pause_count += 1
        self._send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.pause_count -= 1
        if self.pause_count == 0:
            self._send_signal(signal.SIGCONT)

    def kill(self) -> None:
        if self._child is not None:
            self._is_stopping = self.incarnations[-1].is_killed = True
            self._send_signal(signal.SIGKILL)

    def terminate(self) -> None:
        self._is_stopping = True
        self._send_signal(signal.SIGTERM)
        self._send_signal(signal.SIGCONT)

    async def wait_for_exit(self) -> None:
        if self._child is not None:
            await self._exit_event.wait()

    def _map_words(self) -> memoryview | None:
        if self._words is None and self.process_id is not None and self.incarnations[-1].record_path.exists():
            with self.incarnations[-1].record_path.open("r+b") as file:
                self._words = memoryview(mmap.mmap(file.fileno(), CONTROL_BYTES)).cast("q")
        return self._words

    def read_word(self, word: Word) -> int | None:
        """Return None unless the process exists and has created its record file."""
        words = self._map_words()
        return None if words is None else words[word]

    def write_word(self, word: Word, value: int) -> None:
        words = self._map_words()
        if words is not None:
            words[word] = value

    def read_log_tail(self, line_count: int = 5) -> str:
        return "\n".join(self.log_path.read_text(errors="replace").splitlines()[-line_count:])


@dataclass(frozen=True)
class ResourceUsage:
    process_id: int
    cpu_seconds: float
    resident_bytes: int
    descriptor_count: int


def read_resource_usage(process_id: int) -> ResourceUsage:
    directory = Path(f"/proc/{process_id}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()  # Index 0 is field 3 of proc(5).
    return ResourceUsage(
        process_id,
        (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        int(fields[21]) * mmap.PAGESIZE,
        len(os.listdir(directory / "fd")),
    )
