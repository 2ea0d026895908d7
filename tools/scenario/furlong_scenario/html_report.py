"""The report as one HTML page without scripts or external resources."""

from collections.abc import Iterable, Sequence
from pathlib import Path
from xml.etree.ElementTree import Element, tostring

from .charts import add_element, draw_percentile_curves, draw_timeline
from .report import Report
from .summary import HISTOGRAM_TITLES, format_limits, format_value, list_histograms, list_summary_rows

PERCENTILE_KEYS = {"p50": "p50_ns", "p90": "p90_ns", "p99": "p99_ns", "p99.9": "p999_ns", "max": "max_ns"}
MAX_READER_ROW_COUNT = 24


def add_table(parent: Element, headings: Sequence[str], rows: Iterable[Sequence[str]], css_class: str = "") -> Element:
    table = add_element(add_element(parent, "div", class_="scroll"), "table", class_=css_class)
    for row_index, cells in enumerate([headings, *rows]):
        row = add_element(table, "tr")
        for cell in cells:
            add_element(row, "td" if row_index else "th", cell)
    return table


def add_figures(body: Element, report: Report) -> None:
    add_element(body, "h2", "Figures")
    figures = add_element(body, "dl")
    for key, value, target in list_summary_rows(report):
        item = add_element(figures, "div")
        add_element(item, "dt", key)
        add_element(item, "dd", value)
        if target:
            verdict = "met" if target["is_met"] else "missed"
            add_element(item, "dd", f"target {format_limits(target)}: {verdict}", class_=verdict)


def add_percentiles(body: Element, report: Report) -> None:
    histograms = list_histograms(report)
    if not histograms:
        return
    add_element(body, "h2", "Percentiles")
    add_element(
        body, "p", "Latency runs from an update's scheduled time to the callback of a reader that no fault targets."
    )
    draw_percentile_curves(body, histograms)
    rows = (
        [HISTOGRAM_TITLES[name], *(format_value(key, histogram[key]) for key in ("count", *PERCENTILE_KEYS.values()))]
        for name, histogram in histograms.items()
    )
    table = add_table(body, ["", "samples", *PERCENTILE_KEYS], rows)
    for name, row in zip(histograms, table[1:]):
        row[0].set("class", f"key {name}")


def add_timeline(body: Element, report: Report) -> None:
    add_element(body, "h2", "Faults and reader status")
    legend = add_element(body, "p")
    for name in ("burst", "fault", "live", "stale", "blind", "gap"):
        add_element(legend, "span", name, class_=f"key {name}")
    add_element(legend, "span", "Each pixel shows the worst status within it.")
    draw_timeline(body, report)


def add_readers(body: Element, report: Report) -> None:
    readers = sorted(report["readers"], key=lambda reader: (reader["is_targeted"], -reader["latency"]["p999_ns"]))
    add_element(body, "h2", "Readers")
    if len(readers) > MAX_READER_ROW_COUNT:
        add_element(body, "p", f"The first {MAX_READER_ROW_COUNT} of {len(readers)}: unfaulted ones, by falling p99.9.")
    keys = {"updates": "update_count", "gaps": "gap_count"}
    if any(reader.get("noise_floor_p999_ns") for reader in readers):  # Only a pinned reader measures it.
        keys["noise floor p99.9"] = "noise_floor_p999_ns"
    rows = (
        [
            reader["name"] + " (faulted)" * reader["is_targeted"],
            *(format_value(key, reader.get(key, "")) for key in keys.values()),
            *(format_value(key, reader["latency"][key]) for key in PERCENTILE_KEYS.values()),
        ]
        for reader in readers[:MAX_READER_ROW_COUNT]
    )
    add_table(body, ["", *keys, *PERCENTILE_KEYS], rows)


def format_html_report(report: Report) -> str:
    page = Element("html", lang="en")
    head, body = add_element(page, "head"), add_element(page, "body")
    add_element(head, "meta", charset="utf-8")
    add_element(head, "meta", name="viewport", content="width=device-width, initial-scale=1")
    add_element(head, "title", f"Furlong scenario {report['scenario']}")
    add_element(head, "style", Path(__file__).with_name("report.css").read_text())

    violation_count = report["violation_count"]
    verdict = f"{violation_count} violations" if violation_count else "no violation"
    add_element(
        add_element(body, "h1", f"{report['scenario']}: "),
        "span",
        verdict,
        class_="missed" if violation_count else "met",
    )
    add_element(body, "p", report["description"])
    pinning = "pinned" if report["is_pinned"] else "not pinned"
    add_element(
        body,
        "p",
        f"Seed {report['seed']}; {report['core_count']} cores, {pinning}; {report['scaling'] or 'full size'}.",
    )
    if report["violations"]:
        keys = ("promise", "rule", "reader", "message")
        add_element(body, "h2", "Violations")
        add_table(body, keys, ([violation[key] for key in keys] for violation in report["violations"]), "text")
    for add_section in (add_figures, add_percentiles, add_timeline, add_readers):
        add_section(body, report)
    return f"<!DOCTYPE html>\n{tostring(page, encoding='unicode', method='html')}\n"
