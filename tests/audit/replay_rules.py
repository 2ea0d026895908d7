"""Checks a restart at noon: from a saved position on, each update comes exactly once, or is in a gap.

A line of the resuming reader's log has a kind, a time, an epoch, a first and a last sequence, and a value. The kinds
are start, end, updates (the value is their digest), snapshot (the count of fresh updates so far) and each gap cause.
"""

import itertools
import subprocess
from collections.abc import Iterator
from typing import NamedTuple

from .findings import Findings, Span, Violation

UNKNOWN_SEQUENCE = 2**64 - 1
NO_EPOCH = "0:0"


class ReplayEvent(NamedTuple):
    kind: str
    time_ns: int
    epoch: str
    first_sequence: int
    last_sequence: int
    value: int


def parse_events(text: str, clock_offset_ns: int) -> list[ReplayEvent]:
    rows = [line.split() for line in text.splitlines(keepends=True) if line.endswith("\n")]
    return [ReplayEvent(kind, int(time_text) - clock_offset_ns, epoch, *map(int, numbers))
            for kind, time_text, epoch, *numbers in rows]


def merge_spans(spans: list[Span]) -> list[Span]:
    """One for each part of an epoch between feed gaps."""
    merged: dict[tuple[int, int], Span] = {}
    for span in sorted(spans):
        first = merged.setdefault(key := (span.session_id, span.feed_offset), span)
        merged[key] = first._replace(end_sequence=max(first.end_sequence, span.end_sequence))
    return list(merged.values())


def find_span(spans: dict[str, list[Span]], event: ReplayEvent) -> Span | None:
    return next((span for span in spans.get(event.epoch, [])
                 if span.first_sequence <= event.last_sequence and event.first_sequence < span.end_sequence), None)


def may_lack_definitions(spans: dict[str, list[Span]], event: ReplayEvent, cycle_size: int) -> bool:
    """A feed gap can hide a definition for a refresh cycle. That symbol's updates are not delivered meanwhile."""
    if (own := find_span(spans, event)) is None or own.feed_offset == 0:
        return own is None
    feed_gap_sequence = min(span.first_sequence for span in itertools.chain(*spans.values())
                            if (span.session_id, span.feed_offset) == (own.session_id, own.feed_offset))
    return event.first_sequence <= feed_gap_sequence + cycle_size


def list_order_violations(events: list[ReplayEvent], spans: dict[str, list[Span]],
                          cycle_size: int) -> Iterator[tuple[str, ReplayEvent]]:
    """Yields a rule and the event that breaks it."""
    has_snapshot = False
    for previous, event in zip(events, events[1:]):
        if event.kind == "start":
            has_snapshot = False
            continue
        if event.kind == "snapshot" and not has_snapshot:
            has_snapshot = True
            if event.value != 0:
                yield "replay_fresh", event
        if previous.epoch == NO_EPOCH or previous.last_sequence == UNKNOWN_SEQUENCE:
            continue
        expected_sequence = previous.last_sequence + (event.kind not in ("snapshot", "end"))
        if event.first_sequence < expected_sequence:
            yield "replay_repeat", event
        elif event.first_sequence > expected_sequence and not may_lack_definitions(spans, event, cycle_size):
            yield "replay_omission", event
        elif event.epoch != previous.epoch and event.kind == "updates":
            sessions = {span.session_id for span in (find_span(spans, previous), find_span(spans, event)) if span}
            if len(sessions) > 1:
                yield "replay_omission", event


def is_needless_gap(event: ReplayEvent, host_spans: dict[str, list[Span]]) -> bool:
    """Whether a reader on the recorder's host got the sequences of the gap, and one on each side."""
    return event.kind in ("lapped", "late", "host_recovery") and any(
        span.first_sequence < event.first_sequence and event.last_sequence + 1 < span.end_sequence
        for span in host_spans.get(event.epoch, []))


def check_replay(findings: Findings, name: str, events: list[ReplayEvent], digest_command: list[str],
                 host_spans: dict[str, list[Span]], cycle_size: int) -> None:
    """The other readers' spans say which feed update each sequence was."""
    spans = {epoch: merge_spans(epoch_spans) for epoch, epoch_spans in findings.spans.items()}
    violations = list(list_order_violations(events, spans, cycle_size))
    violations += [("replay_gap", event) for event in events if is_needless_gap(event, host_spans)]
    ranges = [(event, span) for event in events if event.kind == "updates" if (span := find_span(spans, event))]
    requests = "".join(f"{span.session_id} {span.feed_offset} {event.first_sequence} {event.last_sequence}\n"
                       for event, span in ranges)
    digests = subprocess.run(digest_command, input=requests, check=True, stdout=subprocess.PIPE, text=True).stdout
    violations += [("replay_content", event) for (event, _), digest in zip(ranges, digests.split(), strict=True)
                   if event.value != int(digest)]
    findings.violations += [Violation(event.time_ns, rule, name, str(event)) for rule, event in violations]
    findings.counts.update(f"replay_{event.kind}" for event in events if event.kind not in ("updates", "end"))
    findings.counts["replay_updates"] += sum(event.last_sequence - event.first_sequence + 1 for event, _ in ranges)
    findings.counts["replay_unchecked_ranges"] += sum(event.kind == "updates" for event in events) - len(ranges)
