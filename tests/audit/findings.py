"""What the record checker has printed about the readers, and the violations so far."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple


class Violation(NamedTuple):
    time_ns: int
    rule: str
    subject: str
    detail: str


class Event(NamedTuple):
    """`kind` is live, snapshot or state, with the count of incomplete instruments; or blind, or a gap's cause."""
    time_ns: int
    kind: str
    epoch: tuple[int, ...] = ()
    invalid_count: int = 0
    latency_ns: int = 0


class Span(NamedTuple):
    """A reader took the sequences from first_sequence to end_sequence as this part of this feed session."""
    first_sequence: int
    end_sequence: int
    session_id: int
    feed_offset: int
    time_ns: int


@dataclass
class Findings:
    violations: list[Violation] = field(default_factory=list)
    timelines: dict[str, list[Event]] = field(default_factory=lambda: defaultdict(list))  # By reader.
    spans: dict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))  # By epoch.
    position_decreases: list[Violation] = field(default_factory=list)  # Only a reset permits one.
    empty_feed_gaps: list[Violation] = field(default_factory=list)  # Only a refused call permits one.
    additions: list[tuple[str, int, int]] = field(default_factory=list)  # The reader, the end and the duration.
    counts: Counter = field(default_factory=Counter)
    maxima_ns: dict[str, int] = field(default_factory=dict)
    latency_ratios: list[float] = field(default_factory=list)
    steal_fractions: dict[int, float] = field(default_factory=dict)  # By episode index. They excuse nothing.

    def add_maximum(self, key: str, value_ns: int) -> None:
        self.maxima_ns[key] = max(value_ns, self.maxima_ns.get(key, value_ns))

    def add_partition(self, other: "Findings", suffix: str) -> None:
        """Adds the results of a checked partition, under names with its suffix."""
        self.violations += [violation._replace(subject=violation.subject + suffix) for violation in other.violations]
        self.timelines.update({name + suffix: timeline for name, timeline in other.timelines.items()})
        self.spans.update({epoch + suffix: spans for epoch, spans in other.spans.items()})
        self.counts.update(other.counts)
        self.latency_ratios += other.latency_ratios
        for key, value_ns in other.maxima_ns.items():
            self.add_maximum(key, value_ns)

    def add_checker_output(self, reader_name: str, output: str) -> None:
        for line in output.splitlines():
            kind, time_text, *words = line.split()
            time_ns = int(time_text)
            self.counts[f"gap_{words[0]}" if kind == "gap" else kind] += 1
            if kind == "violation":
                self.violations.append(Violation(time_ns, words[0], reader_name, " ".join(words[1:])))
            elif kind in ("live", "snapshot", "state"):
                epoch = tuple(map(int, words[0].split(":")))
                self.timelines[reader_name].append(Event(time_ns, kind, epoch, *map(int, words[1:])))
            elif kind in ("blind", "gap"):
                self.timelines[reader_name].append(Event(time_ns, words[0] if words else kind))
            elif kind == "position_decrease":
                self.position_decreases.append(Violation(time_ns, "position_regressed", reader_name, " ".join(words)))
            elif kind == "empty_feed_gap":
                self.empty_feed_gaps.append(Violation(time_ns, "feed_gap_range", reader_name, "the range is empty"))
            elif kind == "addition":
                self.additions.append((reader_name, time_ns, int(words[0])))
            elif kind == "span":
                self.spans[words[0]].append(Span(*map(int, words[1:]), time_ns))
            elif kind == "totals":
                self.counts.update(updates=int(words[0]), fresh_queries=int(words[1]), fresh_books=int(words[4]))
                self.add_maximum("fresh_age", int(words[3]))
