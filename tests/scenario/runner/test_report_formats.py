"""The HTML page and HdrHistogram's percentile format."""

from furlong_scenario.charts import PLOT_WIDTH, STATUS_CLASSES, rasterize_status
from furlong_scenario.html_report import format_html_report
from furlong_scenario.summary import format_percentile_distribution, format_summary

HOSTILE_TEXT = '<script>"&\x1b[2J'
HISTOGRAM = {"count": 1000, "buckets": [[1000, 500], [2000, 490], [50_000, 10]]} | dict.fromkeys(
    ("p50_ns", "p90_ns", "p99_ns", "p999_ns", "max_ns"), 1000
)


def make_report(text):
    reader = {"name": text, "host": text, "is_targeted": False, "latency": HISTOGRAM, "timeline": [], "end_ns": 9}
    return {
        **dict.fromkeys(("scenario", "description", "scaling"), text),
        **dict.fromkeys(("seed", "core_count", "violation_count", "is_pinned", "duration_ns"), 1),
        "violations": [dict.fromkeys(("promise", "rule", "reader", "message"), text)],
        "faults": [{"name": text, "kind": "pause", "start_ns": 0, "end_ns": None}],
        "histograms": {"local": HISTOGRAM},
        "readers": [reader],
        "bursts": [],
        "targets": [],
    }


def test_names_stay_text():
    page = format_html_report(make_report(HOSTILE_TEXT))
    assert "<script" not in page
    assert "&lt;script&gt;" in page
    assert "\x1b" not in format_summary(make_report(HOSTILE_TEXT), True)


def test_page_loads_nothing():
    page = format_html_report(make_report("name"))
    assert not any(text in page for text in ("src=", "href=", "url(", "@import"))


def test_short_outage_stays_visible_in_the_timeline():
    timeline = [[-5, "live"], [500_000_000, "stale"], [500_000_100, "live"]]
    pixels = rasterize_status([{"timeline": timeline, "end_ns": 2 * 10**9}], 10**9)
    assert pixels.pop(PLOT_WIDTH // 2) == STATUS_CLASSES.index("stale")
    assert set(pixels) == {STATUS_CLASSES.index("live")}


def test_percentile_distribution():
    lines = format_percentile_distribution(HISTOGRAM).splitlines()
    assert lines[0].split() == ["Value", "Percentile", "TotalCount", "1/(1-Percentile)"]
    rows = {float(line.split()[1]): line.split() for line in lines[2:-2]}
    assert list(rows)[:8] == [0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.55, 0.6]
    assert rows[0.5] == ["1.000", "0.500000000000", "500", "2.00"]
    assert rows[0.55][::2] == ["2.000", "990"]
    assert rows[1] == ["50.000", "1.000000000000", "1000"]
    assert "1.980" in lines[-2]
