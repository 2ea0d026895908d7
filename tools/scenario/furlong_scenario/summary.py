"""The report as text: a summary for a terminal, and histograms in HdrHistogram's percentile format."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from .report import Report

SUMMARY_KEYS = """
    peak_live_fraction join_max_ns received_bytes_ratio receiver_cpu_ns_ratio receiver_resident_bytes_ratio
    stream_count partition_count host_count reader_count published_count published_rate burst_rate max_rate
    fault_count gap_count snapshot_count
    local_p50_ns local_p999_ns local_worst_p999_ns local_burst_p999_ns
    remote_p50_ns remote_p999_ns remote_worst_p999_ns remote_burst_p999_ns noise_floor_p999_ns
    one_stream_remote_p50_ns one_stream_remote_p999_ns stream_p999_ratio receiver_datagram_rate
    local_arrival_p50_ns local_arrival_p999_ns local_arrival_worst_p999_ns
    remote_arrival_p50_ns remote_arrival_p999_ns remote_arrival_worst_p999_ns
    remote_added_age_p50_ns min_live_fraction max_stale_count undelivered_update_count
    max_fresh_age_ns max_age_ns late_fresh_fraction recovery_p50_ns recovery_max_ns blind_reader_seconds
    publisher_rate_ratio publisher_latency_ratio publisher_control_latency_ratio publisher_unpaced_rate_ratio
    live_bytes_per_update publisher_sent_bytes_per_update max_host_received_fraction
    link_stream_ratio stray_site_bytes home_site_gap_count home_site_worst_p50_ns home_site_worst_p999_ns
    remote_site_gap_count remote_site_min_live_fraction remote_site_worst_p50_ns remote_site_worst_p999_ns
    distinct_lost_bytes repair_amplification socket_buffer_drop_count
    epoch_count failover_max_ns other_hosts_failover_p50_ns other_hosts_failover_max_ns other_hosts_failover_gap_count
    feed_updates_lost receiver_max_resident_bytes reader_max_memory_bytes
    data_path_allocation_count violation_count
""".split()
HISTOGRAM_TITLES = {
    "local": "Latency on the publisher's host",
    "local_burst": "Latency on the publisher's host, in bursts",
    "remote": "Latency on other hosts",
    "remote_burst": "Latency on other hosts, in bursts",
    "local_arrival": "Latency on the publisher's host, from the feed's arrival",
    "remote_arrival": "Latency on other hosts, from the feed's arrival",
    "publisher": "Scheduled time to the publisher's commit",
    "feeder": "Scheduled time to the end of the feed's send",
    "noise_floor": "Delay in an empty spin loop",
    "recovery": "End of a fault to live",
}
FAILOVER_COLUMNS = ("failover", "readers", "count", "min", "p50", "p90", "p99", "max", "gaps")
MAX_PRINTED_VIOLATION_COUNT = 10
BAR_WIDTH = 50
TICKS_PER_HALF_DISTANCE = 5


def format_scaled(value: float, units: tuple[str, ...]) -> str:
    index = 0
    while abs(value) >= 999.5 and index + 1 < len(units):
        value, index = value / 1000, index + 1
    return f"{value:.3g}{units[index]}"


def format_duration(duration_ns: float) -> str:
    return format_scaled(duration_ns, (" ns", " µs", " ms", " s"))


def format_value(key: str, value: Any) -> str:
    """The key's suffix gives the unit."""
    if isinstance(value, bool) or not isinstance(value, (int, float)):
        return str(value)
    if key.endswith("_ns"):
        return format_duration(value)
    if key.endswith("_rate"):
        return format_scaled(value, ("/s", "k/s", "M/s", "G/s"))
    if key.endswith("_bytes"):
        return format_scaled(value, (" B", " kB", " MB", " GB"))
    return f"{int(value):,}" if value == int(value) else f"{value:.4g}"


def format_limits(target: Report) -> str:
    bounds = (("at least", target["min"]), ("at most", target["max"]))
    return ", ".join(f"{words} {format_value(target['key'], bound)}" for words, bound in bounds if bound is not None)


def list_summary_rows(report: Report) -> list[tuple[str, str, Report | None]]:
    """Return the key, the formatted value and the target, if any, of each headline figure."""
    targets = {target["key"]: target for target in report["targets"]}
    keys = dict.fromkeys([*(key for key in SUMMARY_KEYS if key in report), *targets])
    return [(key, format_value(key, report.get(key)), targets.get(key)) for key in keys]


def list_histograms(report: Report) -> dict[str, Report]:
    histograms = report["histograms"]
    return {name: histograms[name] for name in HISTOGRAM_TITLES if histograms.get(name, {}).get("count")}


def escape_text(text: str) -> str:
    return "".join(
        character if character.isprintable() or character == "\n" else ascii(character)[1:-1] for character in text
    )


def format_histogram(title: str, histogram: Report) -> list[str]:
    counts: Counter[int] = Counter()
    for upper_bound_ns, count in histogram["buckets"]:
        counts[max(math.ceil(math.log2(max(upper_bound_ns, 1) / 1000)), -2)] += count
    percentiles = ", ".join(
        f"{label} {format_duration(histogram[key])}"
        for label, key in (("p50", "p50_ns"), ("p99", "p99_ns"), ("p99.9", "p999_ns"), ("max", "max_ns"))
    )
    lines = ["", f"{title}: {percentiles}"]
    for exponent in range(min(counts), max(counts) + 1):
        bar = "#" * math.ceil(BAR_WIDTH * counts[exponent] / max(counts.values()))
        share = counts[exponent] / histogram["count"]
        lines.append(f"  <= {format_duration(1000 * 2.0**exponent):>8} {share:9.4%} {bar}".rstrip())
    return lines


def format_failovers(report: Report) -> list[str]:
    """Return the distribution of the time until the last reader was live, by kind of fault and group of hosts."""
    groups: dict[tuple[str, str], list[Report]] = defaultdict(list)
    for failover, hosts in itertools.product(report.get("failovers", []), ("other_hosts", "failed_host")):
        if hosts in failover:
            groups[failover["name"].split()[0], hosts].append(failover[hosts])
    rows: list[tuple[str, ...]] = [FAILOVER_COLUMNS] if groups else []
    for (kind, hosts), entries in sorted(groups.items()):
        times_ns = sorted(entry["duration_ns"] for entry in entries)
        indexes = (min(len(times_ns) * percent // 100, len(times_ns) - 1) for percent in (0, 50, 90, 99, 100))
        durations = (format_duration(times_ns[index]) for index in indexes)
        rows.append((kind, hosts, str(len(entries)), *durations, str(sum(entry["gap_count"] for entry in entries))))
    return [f"  {kind:10}{hosts:12}" + "".join(f"{cell:>9}" for cell in cells) for kind, hosts, *cells in rows]


def format_summary(report: Report, has_histograms: bool) -> str:
    lines = []
    for name, histogram in list_histograms(report).items() if has_histograms else ():
        if name in ("local", "remote", "recovery"):
            lines += format_histogram(HISTOGRAM_TITLES[name], histogram)
    lines.append("")
    for key, value, target in list_summary_rows(report):
        verdict = f"  target {format_limits(target)}: {'met' if target['is_met'] else 'MISSED'}" if target else ""
        lines.append(f"  {key:32}{value:>14}{verdict}")
    if failover_lines := format_failovers(report):
        lines += ["", *failover_lines]
    for violation in report["violations"][:MAX_PRINTED_VIOLATION_COUNT]:
        lines.append(escape_text("VIOLATION {promise} {rule} {reader}: {message}".format(**violation)))
    lines.append(f"FAILED: {report['violation_count']} violations" if report["violation_count"] else "PASSED")
    return "\n".join(lines)


def list_percentiles(histogram: Report) -> list[tuple[int, float, int]]:
    """Return (value_ns, fraction, total count) at HdrHistogram's steps, which halve with the distance to 100%."""
    bounds_ns = [upper_bound_ns for upper_bound_ns, _ in histogram["buckets"]]
    totals = list(itertools.accumulate(count for _, count in histogram["buckets"]))
    rows, fraction = [], 0.0
    while True:
        index = bisect.bisect_left(totals, max(fraction * totals[-1], 1))
        rows.append((bounds_ns[index], fraction, totals[index]))
        if index + 1 == len(totals):
            return [*rows, (bounds_ns[-1], 1.0, totals[-1])]
        fraction += 1 / (TICKS_PER_HALF_DISTANCE * 2 ** (math.floor(math.log2(1 / (1 - fraction)) + 1e-9) + 1))


def format_percentile_distribution(histogram: Report) -> str:
    """Values are in microseconds."""
    lines = [f"{'Value':>12} {'Percentile':>14} {'TotalCount':>10} {'1/(1-Percentile)':>14}", ""]
    for value_ns, fraction, total in list_percentiles(histogram):
        inverse = f" {1 / (1 - fraction):14.2f}" if fraction < 1 else ""
        lines.append(f"{value_ns / 1000:12.3f} {fraction:2.12f} {total:10d}{inverse}")
    buckets = [(upper_bound_ns / 1000, count) for upper_bound_ns, count in histogram["buckets"]]
    mean = sum(value * count for value, count in buckets) / total
    deviation = math.sqrt(sum((value - mean) ** 2 * count for value, count in buckets) / total)
    lines.append(f"#[Mean    = {mean:12.3f}, StdDeviation   = {deviation:12.3f}]")
    lines.append(f"#[Max     = {buckets[-1][0]:12.3f}, Total count    = {total:12d}]")
    return "\n".join(lines) + "\n"


def write_percentile_files(report: Report, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, histogram in list_histograms(report).items():
        (output_directory / f"{name}.hgrm").write_text(format_percentile_distribution(histogram))
