"""The report of a run, as the checker writes it and the runner extends it."""

from typing import Any

Report = dict[str, Any]


def add_violation(report: Report, rule: str, message: str) -> None:
    report["violation_count"] += 1
    report["violations"].append({"promise": "scenario", "rule": rule, "reader": "", "message": message})
