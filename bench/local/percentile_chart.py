"""Draws the percentile curves of fan-out benchmarks as an SVG that needs no style sheet."""

import itertools
import math
import statistics
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from xml.etree.ElementTree import Element, tostring

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/scenario"))
from furlong_scenario.charts import add_element  # noqa: E402
from furlong_scenario.summary import format_duration  # noqa: E402

Curve = Sequence[Mapping[str, float]]  # The "percentiles" of one run.

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 64, 680, 60, 350
MAX_NINES = 4
MIN_LATENCY_NS = 100
COLORS = ("#1b62b7", "#c4560a", "#1f8a70", "#8345b5")
FLOOR_COLOR = "#6b7480"
CAPTION = "Median reader. A line is the median of the runs, and a band their range."


def get_nines(fraction: float) -> float:
    return -math.log10(1 - fraction)


def combine_runs(runs: Sequence[Curve], key: str, combine: Callable[[list[float]], float]) -> list[tuple[float, float]]:
    """Return (nines, value_ns) for each percentile that the chart shows."""
    points = ((get_nines(rows[0]["fraction"]), combine([row[key] for row in rows])) for rows in zip(*runs))
    return [(nines, value_ns) for nines, value_ns in points if round(nines, 3) <= MAX_NINES]


def draw_chart(title: str, variants: Mapping[str, Sequence[Curve]]) -> str:
    """Both axes are logarithmic."""
    all_runs = list(itertools.chain(*variants.values()))
    max_ns = max(combine_runs(all_runs, key, max)[-1][1] for key in ("latency_ns", "floor_ns"))
    low, high = round(math.log10(MIN_LATENCY_NS)), math.floor(math.log10(max(max_ns, MIN_LATENCY_NS))) + 1

    def get_x(nines: float) -> float:
        return LEFT + (RIGHT - LEFT) * nines / MAX_NINES

    def get_y(value_ns: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (math.log10(max(value_ns, MIN_LATENCY_NS)) - low) / (high - low)

    def format_points(points: Sequence[tuple[float, float]]) -> str:
        return " ".join(f"{get_x(nines):.0f},{get_y(value_ns):.1f}" for nines, value_ns in points)

    svg = Element("svg", xmlns="http://www.w3.org/2000/svg", viewBox=f"0 0 {WIDTH} {HEIGHT}", width=str(WIDTH))
    add_element(svg, "rect", width=WIDTH, height=HEIGHT, fill="#fff")
    labels = add_element(svg, "g", font_family="sans-serif", font_size=13, fill="#1c2430")
    grid = add_element(svg, "g", stroke="#e1e5ea")
    lines = add_element(svg, "g", fill="none", stroke_width=2)
    add_element(labels, "text", title, x=LEFT, y=22, font_size=15, font_weight="bold")
    add_element(labels, "text", CAPTION, x=LEFT, y=HEIGHT - 10, font_size=11)
    for value_ns in (10**exponent for exponent in range(low, high + 1)):
        y = get_y(value_ns)
        add_element(grid, "line", x1=LEFT, x2=RIGHT, y1=y, y2=y)
        add_element(labels, "text", format_duration(value_ns), x=LEFT - 8, y=y + 4, text_anchor="end")
    for fraction in (0.5, *(1 - 10**-nines for nines in range(1, MAX_NINES + 1))):
        x = get_x(get_nines(fraction))
        add_element(grid, "line", x1=x, x2=x, y1=TOP, y2=BOTTOM)
        add_element(labels, "text", f"p{100 * fraction:g}", x=x, y=BOTTOM + 18, text_anchor="middle")

    colors = itertools.cycle(COLORS)
    series = [(name, runs, "latency_ns", next(colors)) for name, runs in variants.items()]
    legend_x = LEFT
    for name, runs, key, color in (*series, ("empty spin loop", all_runs, "floor_ns", FLOOR_COLOR)):
        stroke = {"stroke": color, "stroke_dasharray": "5 3" if key == "floor_ns" else "none"}
        if key == "latency_ns":
            band = format_points(combine_runs(runs, key, min) + combine_runs(runs, key, max)[::-1])
            add_element(lines, "polygon", points=band, fill=color, opacity="0.15")
        add_element(lines, "polyline", points=format_points(combine_runs(runs, key, statistics.median)), **stroke)
        add_element(lines, "line", x1=legend_x, x2=legend_x + 21, y1=42, y2=42, **stroke)
        add_element(labels, "text", name, x=legend_x + 26, y=46)
        legend_x += 50 + 7 * len(name)
    return tostring(svg, encoding="unicode") + "\n"
