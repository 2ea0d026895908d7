"""The report's two SVG charts. They are element trees, so every name from a scenario stays text."""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from xml.etree.ElementTree import Element, SubElement

from .report import Report
from .summary import format_duration, list_percentiles

WIDTH = 1000
LEFT_MARGIN = 150
PLOT_WIDTH = 830
CURVE_HEIGHT = 320
MAX_NINES = 5
ROW_HEIGHT = 14
MAX_READER_ROW_COUNT = 64
STATUS_CLASSES = ("absent", "live", "stale", "blind")  # In order of precedence within a pixel.


def add_element(parent: Element, tag: str, text: str = "", **attributes: str | float) -> Element:
    """A trailing underscore in an attribute's name is dropped, and any other becomes a hyphen."""
    element = SubElement(parent, tag)
    for name, value in attributes.items():
        element.set(name.rstrip("_").replace("_", "-"), value if isinstance(value, str) else f"{round(value, 1):g}")
    element.text = text
    return element


def draw_percentile_curves(parent: Element, histograms: Mapping[str, Report]) -> None:
    """Both axes are logarithmic. A curve's CSS class is its histogram's name."""
    svg = add_element(parent, "svg", viewBox=f"0 0 {WIDTH} {CURVE_HEIGHT + 40}", role="img", aria_label="Percentiles")
    curves = {
        name: [
            (-math.log10(1 - fraction), math.log10(max(value_ns, 100)))
            for value_ns, fraction, _ in list_percentiles(histogram)
            if fraction <= 1 - 10**-MAX_NINES
        ]
        for name, histogram in histograms.items()
    }
    exponents = [exponent for curve in curves.values() for _, exponent in curve]
    low, high = math.floor(min(exponents)), math.floor(max(exponents)) + 1

    def get_x(nines: float) -> float:
        return LEFT_MARGIN + PLOT_WIDTH * nines / MAX_NINES

    def get_y(exponent: float) -> float:
        return 10 + CURVE_HEIGHT * (high - exponent) / (high - low)

    for exponent in range(low, high + 1):
        add_element(svg, "line", x1=get_x(0), x2=get_x(MAX_NINES), y1=get_y(exponent), y2=get_y(exponent))
        add_element(
            svg, "text", format_duration(10**exponent), x=get_x(0) - 8, y=get_y(exponent) + 4, text_anchor="end"
        )
    for fraction in (0.5, *(1 - 10**-nines for nines in range(1, MAX_NINES + 1))):
        x = get_x(-math.log10(1 - fraction))
        add_element(svg, "line", x1=x, x2=x, y1=get_y(low), y2=get_y(high))
        add_element(svg, "text", f"p{100 * fraction:g}", x=x, y=get_y(low) + 18, text_anchor="middle", dx=-6)
    for name, curve in curves.items():
        points = " ".join(f"{get_x(nines):.1f},{get_y(exponent):.1f}" for nines, exponent in curve)
        add_element(svg, "polyline", points=points, class_=f"curve {name}")


def get_pixel(time_ns: float, duration_ns: int) -> int:
    return min(max(int(PLOT_WIDTH * time_ns / duration_ns), 0), PLOT_WIDTH - 1)


def rasterize_status(readers: Sequence[Report], duration_ns: int) -> list[int]:
    """Return, for each pixel, the worst status of any of the readers, as an index into STATUS_CLASSES."""
    pixels = [0] * PLOT_WIDTH
    for reader in readers:
        changes = [
            (time_ns, STATUS_CLASSES.index(name)) for time_ns, name in reader["timeline"] if name in STATUS_CLASSES
        ]
        changes.append((reader["end_ns"], 0))
        for (start_ns, status), (end_ns, _) in zip(changes, changes[1:]):
            if end_ns > 0 and start_ns < duration_ns:
                for pixel in range(get_pixel(start_ns, duration_ns), get_pixel(end_ns, duration_ns) + 1):
                    pixels[pixel] = max(pixels[pixel], status)
    return pixels


def group_readers(readers: Sequence[Report]) -> dict[str, list[Report]]:
    """One row for each reader with its restarts, or for each host when the readers are many."""
    names = [reader["name"].partition("#")[0] for reader in readers]
    groups = defaultdict(list)
    for name, reader in zip(names, readers):
        groups[name if len(set(names)) <= MAX_READER_ROW_COUNT else reader["host"]].append(reader)
    return groups


def draw_timeline(parent: Element, report: Report) -> None:
    duration_ns = max([report["duration_ns"], 1, *(fault["end_ns"] or 0 for fault in report["faults"])])
    span_rows = defaultdict(list)
    for start_ns, end_ns in report["bursts"]:
        span_rows["burst"].append((start_ns, end_ns, "burst"))
    for fault in report["faults"]:
        span_rows[fault["kind"]].append((fault["start_ns"], fault["end_ns"] or duration_ns, fault["name"]))
    reader_rows = group_readers(report["readers"])
    height = (len(span_rows) + len(reader_rows)) * ROW_HEIGHT
    svg = add_element(parent, "svg", viewBox=f"0 0 {WIDTH} {height + 24}", role="img", aria_label="Timeline")

    step_ns = next(
        step
        for power in itertools.count()
        for step in (10**power, 2 * 10**power, 5 * 10**power)
        if 12 * step > duration_ns
    )
    for time_ns in range(0, duration_ns + 1, step_ns):
        x = LEFT_MARGIN + get_pixel(time_ns, duration_ns)
        add_element(svg, "line", x1=x, x2=x, y1=16, y2=height + 22)
        add_element(svg, "text", f"{time_ns / 1e9:g} s", x=x, y=12, text_anchor="middle")
    for row_index, label in enumerate([*span_rows, *reader_rows]):
        row = add_element(svg, "g", transform=f"translate({LEFT_MARGIN} {22 + row_index * ROW_HEIGHT})")
        add_element(row, "text", label, x=-8, y=10, text_anchor="end")
        if row_index < len(span_rows):
            draw_spans(row, span_rows[label], duration_ns, "burst" if label == "burst" else "fault")
        else:
            draw_status(row, reader_rows[label], duration_ns)


def draw_spans(row: Element, spans: Sequence[tuple[int, int, str]], duration_ns: int, css_class: str) -> None:
    for start_ns, end_ns, name in spans:
        x = get_pixel(start_ns, duration_ns)
        width = max(get_pixel(end_ns, duration_ns) - x, 2)
        rectangle = add_element(row, "rect", x=x, width=width, height=ROW_HEIGHT - 3, class_=css_class)
        add_element(rectangle, "title", f"{name}: at {start_ns / 1e9:.3f} s for {format_duration(end_ns - start_ns)}")


def draw_status(row: Element, readers: Sequence[Report], duration_ns: int) -> None:
    x = 0
    for status, run in itertools.groupby(rasterize_status(readers, duration_ns)):
        width = len(list(run))
        add_element(row, "rect", x=x, width=width, height=ROW_HEIGHT - 3, class_=STATUS_CLASSES[status])
        x += width
    gap_times_ns = (time_ns for reader in readers for time_ns, name in reader["timeline"] if name == "gap")
    for x in sorted({get_pixel(time_ns, duration_ns) for time_ns in gap_times_ns}):
        add_element(row, "circle", cx=x, cy=5.5, r=2.5, class_="gap")
