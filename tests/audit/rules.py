"""Runs the record checker on every reader, and checks the promises about faults, deadlines or several readers."""

import bisect
import json
import os
import statistics
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from furlong_scenario.system import MILLISECOND_NS, SECOND_NS

from .faults import Episode, FaultFactory
from .findings import Event, Findings, Span, Violation
from .plan import LARGER_MAX_INSTRUMENTS, RECORDER_NAME, RESUMER_NAME, RING_SLOTS, Plan, Profile
from .replay_rules import check_replay, parse_events

MAX_LATENCY_RATIO = 1.05
MIN_LATENCY_SAMPLE_COUNT, MIN_LATENCY_RATIO_COUNT = 10, 30  # A median of fewer is noise.
MAX_FAULT_DELAY_NS = 1500 * MILLISECOND_NS  # From finding the active publisher to the start of the next fault.
REORDER_WINDOW_UPDATES = 524_288  # The default.
MAX_START_DURATION_NS = 500 * MILLISECOND_NS  # Of a daemon that keeps its segment.
MAX_RECORDER_DOWNTIME_S = 4
MIN_RESOURCE_SPAN_NS = 300 * SECOND_NS
# What a sustained value in the last third of a process's life may exceed the earlier maximum by.
RESOURCE_TOLERANCES = {"descriptor_count": 0, "VmSize_kib": 2048, "RssAnon_kib": 2048, "file_count": 0}
SUSTAINED_SAMPLE_COUNT = 3  # A value that lasts for fewer consecutive samples is transient, as during a reload.
THREAD_RESERVATION_KIB = (64 + 8 + 1) * 1024  # The address space of glibc's malloc arena, stack and guard pages.
READER_TABLE_KIB = 128 * LARGER_MAX_INSTRUMENTS // 1024  # docs/client-api.md
# By the role in a process's name: the values that each of its samples must have.
ISOLATION_LIMITS = {"reader": {"writable_segment_count": 0, "thread_count": 1, "socket_count": 0},
                    "recovery": {"writable_segment_count": 0}, "tmpfs": {"world_accessible_count": 0}}


def run_record_checker(plan: Plan, binary_directory: Path, directory: Path, record_path: Path,
                       partition: int = 0) -> str:
    host_name, role, boot_id = record_path.name.split(".")[:3]
    feed_path = directory / f"feed.sent{plan.get_suffix(partition)}"
    command = [*plan.make_tool_command(binary_directory, "check", record_path, partition),
               *plan.make_reader_options(f"{host_name}.{role}"), f"--feed-record={feed_path}",
               f"--clock={directory}/{host_name}.{boot_id}.clock",
               f"--age-allowance-ns={plan.profile.age_allowance_ns}"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def check_recording(findings: Findings, plan: Plan, binary_directory: Path, directory: Path) -> None:
    """Runs a reader in a backtest of the recording."""
    record_path = directory / f"{RECORDER_NAME}.wall.backtest"
    subprocess.run([*plan.make_tool_command(binary_directory, "replay", record_path), f"--directory={directory}"],
                   check=True)
    backtest = Findings()
    backtest.add_checker_output(RECORDER_NAME, run_record_checker(plan, binary_directory, directory, record_path))
    findings.violations += backtest.violations
    findings.counts["backtest_fresh_queries"] = backtest.counts["fresh_queries"]


def check_replays(findings: Findings, plan: Plan, binary_directory: Path, directory: Path, partition: int,
                  host_spans: dict[str, list[Span]]) -> None:
    if plan.profile.rate * MAX_RECORDER_DOWNTIME_S > RING_SLOTS:
        host_spans = {}  # A fault of the recorder can lap it.
    for path in directory.glob(f"{RESUMER_NAME}{plan.get_suffix(partition)}.*.replay"):
        host_name, _, boot_id = path.name.split(".")[:3]
        clock_offset_ns = int((directory / f"{host_name}.{boot_id}.clock").read_text().split()[1])
        check_replay(findings, RESUMER_NAME, parse_events(path.read_text(), clock_offset_ns),
                     plan.make_tool_command(binary_directory, "digest", path, partition), host_spans,
                     plan.profile.get_refresh_cycle_size())


def check_spans(findings: Findings) -> None:
    """P1: all readers that got a sequence of an epoch got the same feed update for it."""
    for epoch, spans in findings.spans.items():
        furthest = min(spans)
        for span in sorted(spans):
            overlaps = span.first_sequence <= furthest.end_sequence
            if span.session_id != furthest.session_id or (overlaps and span.feed_offset != furthest.feed_offset):
                findings.violations.append(Violation(span.time_ns, "sequence_reused", epoch, f"{span} {furthest}"))
            furthest = max(furthest, span, key=lambda candidate: candidate.end_sequence)


def get_settle_time_ns(episode: Episode, profile: Profile) -> int:
    return profile.recovery_deadline_ns + (profile.get_refresh_cycle_ns() if episode.may_lose_feed else 0)


def add_latency_ratio(findings: Findings, episode: Episode, live_events: list[Event]) -> None:
    """Compares the median latency while other readers fail with that after they have recovered."""
    during = [event.latency_ns for event in live_events if event.time_ns < episode.end_ns]
    after = [event.latency_ns for event in live_events if event.time_ns > episode.end_ns + SECOND_NS // 2]
    if min(len(during), len(after)) >= MIN_LATENCY_SAMPLE_COUNT:
        findings.latency_ratios.append(statistics.median(during) / max(statistics.median(after), 1))


def check_latency_ratios(findings: Findings) -> None:
    """P3."""
    if len(findings.latency_ratios) >= MIN_LATENCY_RATIO_COUNT:
        if (ratio := statistics.median(findings.latency_ratios)) > MAX_LATENCY_RATIO:
            findings.violations.append(Violation(0, "latency_ratio", "unfaulted readers", f"{ratio=:.3f}"))


def check_episode(findings: Findings, plan: Plan, episode: Episode, reader_name: str, last_epoch: tuple,
                  events: list[Event]) -> None:
    """`events` are the reader's from the episode's start to the next one's, and last_epoch its epoch before them."""
    def report_violation(rule: str, detail: str, time_ns: int = episode.start_ns) -> None:
        findings.violations.append(Violation(time_ns, rule, reader_name, detail))

    def check_deadline(rule: str, matches: list[Event], from_ns: int, limit_ns: int) -> None:
        delay_ns = next((event.time_ns - from_ns for event in matches if event.time_ns >= from_ns), None)
        if delay_ns is None or delay_ns > limit_ns:
            report_violation(f"{rule}_deadline", f"{delay_ns=} {limit_ns=}")
        findings.add_maximum(rule, delay_ns or 0)

    profile = plan.profile
    live_events = [event for event in events if event.kind == "live"]
    is_named = reader_name in episode.targets or reader_name.split(".")[0] in episode.targets
    check_deadline("recovery", live_events, episode.end_ns, profile.recovery_deadline_ns)  # P4
    check_deadline("complete_state", [event for event in live_events if event.invalid_count == 0], episode.end_ns,
                   get_settle_time_ns(episode, profile))
    if episode.is_failover and not is_named:  # P5
        check_deadline("failover", [event for event in live_events if event.epoch > last_epoch], episode.start_ns,
                       profile.failover_deadline_ns)
    if episode.targets and all(".reader" in target for target in episode.targets) and not is_named:  # P3
        times_ns = [episode.start_ns, *(event.time_ns for event in live_events if event.time_ns < episode.end_ns),
                    episode.end_ns]
        interval_ns = max(later - earlier for earlier, later in zip(times_ns, times_ns[1:]))
        findings.add_maximum("unfaulted_interval", interval_ns)
        if interval_ns > profile.recovery_deadline_ns // 2:
            report_violation("unfaulted_reader_stalled", f"not live for {interval_ns=}")
        if plan.is_spinning_reader(reader_name):
            add_latency_ratio(findings, episode, live_events)
    epochs = [last_epoch, *(event.epoch for event in events if event.kind == "snapshot")]
    if epochs != sorted(epochs) and reader_name.split(".")[0] not in episode.wiped_hosts:  # P1
        report_violation("lower_epoch_without_wipe", f"{epochs=}")
    # A failed publisher that resumes may tell its own host's readers of the feed that it missed.
    may_lose_state = episode.may_lose_feed or (episode.may_change_epoch and is_named)
    may_change_epoch = episode.may_change_epoch or "default_timeout" in plan.features
    is_unfaulted = not is_named and "*" not in episode.targets
    must_continue = is_unfaulted and reader_name.split(".")[0] != episode.failed_host
    findings.counts["continuation_checks"] += must_continue and episode.is_failover
    takeover_gap_causes = ["epoch_change", *(["host_recovery"] if episode.may_change_epoch else [])]
    downtime_ns = episode.end_ns - episode.start_ns + MAX_START_DURATION_NS
    must_resume = (reader_name.split(".")[0] == episode.restarted_host and
                   profile.burst_rate * downtime_ns <= REORDER_WINDOW_UPDATES * SECOND_NS)
    findings.counts["resumption_checks"] += must_resume
    findings.counts["gateway_checks"] += bool(episode.failed_gateway) and is_unfaulted
    first_events = {
        "restart_gap": (event for event in events if must_resume and event.kind == "host_recovery"),  # P8
        "gateway_gap": (event for event in events
                        if episode.failed_gateway and is_unfaulted and event.kind == "host_recovery"),
        "live_in_conflict": (event for event in live_events  # P1
                             if 0 < episode.conflict_ns <= event.time_ns < episode.reset_ns),
        "update_lost": (event for event in events  # P8
                        if must_continue and event.kind in takeover_gap_causes),
        "state_lost": (event for event in events  # P7
                       if not may_lose_state and (event.kind == "feed_gap" or event.invalid_count > 0)),
        "false_failover": (event for event in events  # P3
                           if not may_change_epoch and event.epoch > last_epoch),
        "unfaulted_reader_blind": (event for event in events if event.kind == "blind" and is_unfaulted),  # P3
    }
    for rule, matches in first_events.items():
        if event := next(matches, None):
            report_violation(rule, str(event), event.time_ns)


def check_timeline(findings: Findings, plan: Plan, episodes: list[Episode], reader_name: str) -> None:
    timeline = sorted(findings.timelines[reader_name], key=lambda event: event.time_ns)
    index = 0
    last_epoch: tuple = ()
    for episode, next_start_ns in zip(episodes, [*(episode.start_ns for episode in episodes[1:]), 2**63]):
        while index < len(timeline) and timeline[index].time_ns < episode.start_ns:
            last_epoch = timeline[index].epoch or last_epoch
            index += 1
        end_index = index
        while end_index < len(timeline) and timeline[end_index].time_ns < next_start_ns:
            end_index += 1
        recent_index = bisect.bisect(timeline, episode.start_ns - MAX_FAULT_DELAY_NS, key=lambda event: event.time_ns)
        recent_epochs = {event.epoch for event in timeline[recent_index:index] if event.epoch}
        if "default_timeout" in plan.features and len(recent_epochs) > 1:
            # The publishers may have exchanged their roles since the fault was chosen.
            findings.counts["roles_uncertain"] += 1
            episode = replace(episode, is_failover=False, may_change_epoch=True)
        check_episode(findings, plan, episode, reader_name, last_epoch, timeline[index:end_index])
    last_state = next((event for event in reversed(timeline) if event.kind == "state"), Event(0, "none"))
    if last_state.time_ns < episodes[-1].end_ns or last_state.invalid_count > 0:
        findings.violations.append(Violation(episodes[-1].end_ns, "final_state", reader_name, str(last_state)))


def find_episode(episodes: list[Episode], time_ns: int) -> Episode:
    return episodes[max(bisect.bisect(episodes, time_ns, key=lambda episode: episode.start_ns) - 1, 0)]


def check_additions(findings: Findings, plan: Plan, episodes: list[Episode]) -> None:
    """An added symbol, prefix or partition has the deadline of a recovery."""
    for reader_name, end_ns, duration_ns in findings.additions:
        delay_ns = min(duration_ns, end_ns - find_episode(episodes, end_ns).end_ns)
        findings.add_maximum("addition", delay_ns)
        if delay_ns > plan.profile.recovery_deadline_ns:
            findings.violations.append(Violation(end_ns, "addition_deadline", reader_name, f"{delay_ns=}"))


def may_publish_refusal(episode: Episode) -> bool:
    """A refused call alone reaches no reader, because the other handler has the message."""
    return episode.description.startswith("overlap") and "use_wall_clock" in episode.description


def check_feed_rules(findings: Findings, episodes: list[Episode]) -> None:
    """P1: only a reset lowers a reader's feed position, and every host names a conflict."""
    findings.violations += [violation for violation in findings.position_decreases
                            if not 0 < find_episode(episodes, violation.time_ns).reset_ns <= violation.time_ns]
    findings.violations += [violation for violation in findings.empty_feed_gaps
                            if not may_publish_refusal(find_episode(episodes, violation.time_ns))]
    findings.violations += [Violation(episode.reset_ns, "conflict_unnamed", host_name, f"{cause=}")
                            for episode in episodes for host_name, cause in episode.stale_causes.items()
                            if cause != "feed_conflict"]


def get_step_limit(name: str, key: str, episode: Episode) -> int:
    """The size of the one-time allocation that the process `name` may make in `episode`."""
    host_name, _, role = name.partition(".")
    if role.startswith("reader") or name == RECORDER_NAME:
        is_table_larger = f"{host_name} more_instruments" in episode.description
        return READER_TABLE_KIB if is_table_larger and key.endswith("_kib") else 0
    return THREAD_RESERVATION_KIB if key == "VmSize_kib" and "reload" in episode.description else 0


def subtract_one_time_step(samples: list[dict], key: str, episodes: list[Episode]) -> list[int]:
    """Returns one process's values of `key`, without their first step that get_step_limit permits."""
    values = [sample[key] for sample in samples]
    for index, sample in enumerate(samples[1:], start=1):
        step = values[index] - values[index - 1]
        limit = get_step_limit(sample["name"], key, find_episode(episodes, sample["time_ns"]))
        if RESOURCE_TOLERANCES[key] < step <= limit:
            return values[:index] + [value - step for value in values[index:]]
    return values


def check_resources(findings: Findings, samples: list[dict], episodes: list[Episode]) -> None:
    series = defaultdict(list)
    for sample in samples:
        series[sample["name"], sample["process_id"]].append(sample)
    for (name, _), own_samples in series.items():
        if own_samples[-1]["time_ns"] - own_samples[0]["time_ns"] < MIN_RESOURCE_SPAN_NS:
            continue
        findings.counts["resource_series"] += 1
        for key in RESOURCE_TOLERANCES.keys() & own_samples[0].keys():
            values = subtract_one_time_step(own_samples, key, episodes)
            split_index = len(values) * 2 // 3
            early = max(values[:split_index])
            late = max(min(values[index - SUSTAINED_SAMPLE_COUNT:index])
                       for index in range(min(split_index + SUSTAINED_SAMPLE_COUNT, len(values)), len(values) + 1))
            if late > early + RESOURCE_TOLERANCES[key]:
                findings.violations.append(Violation(own_samples[-1]["time_ns"], "resource_growth", name,
                                                     f"{key} {early=} {late=}"))


def check_isolation(findings: Findings, samples: list[dict]) -> None:
    """P3: only the writer can write a segment, and the client library has no thread or socket."""
    for sample in samples:
        limits = ISOLATION_LIMITS.get(sample["name"].split(".")[-1].rstrip("0123456789"), {})
        findings.violations += [Violation(sample["time_ns"], "isolation", sample["name"], f"{key}={sample[key]}")
                                for key, expected in limits.items() if sample[key] != expected]


def read_json_lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def read_episodes(directory: Path) -> list[Episode]:
    """On the feeder's clock. episodes.jsonl has Unix times if its faults came from outside.

    Each separate machine lists the faults of its own schedule.
    """
    offset_path = directory / "feed.wall_clock_offset"
    offset_ns = int(offset_path.read_text()) if offset_path.exists() else 0
    episodes = [Episode(**fields) for fields in read_json_lines(directory / "episodes.jsonl")]
    episodes = [replace(episode, start_ns=episode.start_ns - offset_ns, end_ns=episode.end_ns - offset_ns)
                for episode in episodes]
    episodes += [Episode(**fields) for path in directory.glob("*.episodes.jsonl") for fields in read_json_lines(path)]
    return merge_episodes(episodes, Plan.load(directory).profile) if offset_path.exists() else episodes


def merge_episodes(episodes: list[Episode], profile: Profile) -> list[Episode]:
    """A fault that starts before the previous one's deadlines overlaps it."""
    merged: list[Episode] = []
    for episode in sorted(episodes, key=lambda episode: episode.start_ns):
        if merged and episode.start_ns < merged[-1].end_ns + get_settle_time_ns(merged[-1], profile):
            first = merged.pop()
            episode = replace(FaultFactory.describe_outage(f"{first.description} + {episode.description}"),
                              start_ns=first.start_ns, end_ns=max(first.end_ns, episode.end_ns),
                              wiped_hosts=first.wiped_hosts + episode.wiped_hosts)
        merged.append(episode)
    return merged


def check_partition(plan: Plan, binary_directory: Path, directory: Path, episodes: list[Episode],
                    partition: int) -> Findings:
    findings, recorder_host_findings = Findings(), Findings()
    pattern = f"*.record+{partition}-*" if "partitions" in plan.features else "*.record"
    record_paths = sorted(directory.glob(pattern), key=lambda path: -path.stat().st_size)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        outputs = executor.map(lambda path: run_record_checker(plan, binary_directory, directory, path, partition),
                               record_paths)
        for path, output in zip(record_paths, outputs):
            findings.add_checker_output(reader_name := path.name.rsplit(".", 3)[0], output)
            if "noon" in plan.features and reader_name.split(".")[0] == RECORDER_NAME.split(".")[0]:
                recorder_host_findings.add_checker_output(reader_name, output)
    check_spans(findings)
    if plan.profile.has_feed_mistakes:
        check_recording(findings, plan, binary_directory, directory)
    check_replays(findings, plan, binary_directory, directory, partition, recorder_host_findings.spans)
    episodes = [episode.describe_partition(partition) for episode in episodes]
    for reader_name in plan.list_reader_names():
        if partition == 0 or not plan.is_changing_reader(reader_name):  # It has the others only at times.
            check_timeline(findings, plan, episodes, reader_name)
    check_additions(findings, plan, episodes)
    check_feed_rules(findings, episodes)
    return findings


def check_directory(binary_directory: Path, directory: Path) -> tuple[Findings, list[Episode]]:
    plan = Plan.load(directory)
    episodes = read_episodes(directory)
    findings = Findings([Violation(**fields) for fields in read_json_lines(directory / "violations.jsonl")])
    for partition in plan.list_partitions():
        findings.add_partition(check_partition(plan, binary_directory, directory, episodes, partition),
                               plan.get_suffix(partition))
    check_latency_ratios(findings)
    findings.violations += [Violation(0, "process_exit", path.stem, path.read_text())
                            for path in directory.glob("*.crash")]
    samples = read_json_lines(directory / "resources.jsonl")
    check_resources(findings, samples, episodes)
    check_isolation(findings, samples)
    times_ns = [(sample["time_ns"], sample["steal_time_ns"]) for sample in samples if "steal_time_ns" in sample]
    findings.steal_fractions = {index: (end[1] - start[1]) / (end[0] - start[0])
                                for index, (start, end) in enumerate(zip(times_ns, times_ns[1:]), start=1)}
    return findings, episodes


def print_findings(findings: Findings, episodes: list[Episode]) -> None:
    """Prints the first violation of each rule in each episode, and what the audit covered."""
    groups = defaultdict(list)
    for violation in sorted(findings.violations):
        index = max(0, sum(episode.start_ns <= violation.time_ns for episode in episodes) - 1)
        groups[index, violation.rule].append(violation)
    for (index, rule), violations in groups.items():
        delay_ms = (violations[0].time_ns - episodes[index].start_ns) / MILLISECOND_NS
        subjects = sorted({violation.subject for violation in violations})
        steal_text = f"; steal time {findings.steal_fractions[index]:.0%}" if index in findings.steal_fractions else ""
        print(f"VIOLATION {rule}, {delay_ms:.1f} ms into episode {index} ({episodes[index].description}; "
              f"partition {episodes[index].partition}): "
              f"{violations[0].subject} {violations[0].detail}; {len(subjects)} subjects: "
              f"{' '.join(sorted({subject.split('.')[0] for subject in subjects}))}{steal_text}")
    epochs = {event.epoch for timeline in findings.timelines.values() for event in timeline if event.epoch}
    print(f"episodes={len(episodes)} epochs={len(epochs)}",
          *(f"{key}={count}" for key, count in sorted(findings.counts.items())
            if count and key not in ("live", "span", "totals", "violation")))
    print(*(f"max_{key}_ms={value_ns / MILLISECOND_NS:.3f}" for key, value_ns in sorted(findings.maxima_ns.items())))
    if findings.latency_ratios:
        print(f"latency_ratio={statistics.median(findings.latency_ratios):.3f} count={len(findings.latency_ratios)}")
    print(f"violation_count={len(findings.violations)}")
