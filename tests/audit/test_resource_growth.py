"""Plants leaks and permitted allocations in a synthetic series of resource samples."""

import pytest
from furlong_scenario.system import SECOND_NS

from audit import rules
from audit.faults import Episode

SERVER, READER = "server0.recovery", "edge0.reader0"
SAMPLE_COUNT = 100
EPISODE_NS = 4 * SECOND_NS
LARGER_TABLE_INDEXES = (80, 90)  # Of the episodes in which READER's host restarts with a larger max_instruments.
RELOAD_INDEXES = (10, 85)
MIB_KIB = 1024


def list_violated_rules(name: str, key: str, steps_by_index: dict[int, int]) -> list[str]:
    descriptions = {**dict.fromkeys(LARGER_TABLE_INDEXES, "edge0 more_instruments"),
                    **dict.fromkeys(RELOAD_INDEXES, "reload_some_daemons")}
    episodes = [Episode(descriptions.get(index, ""), index * EPISODE_NS) for index in range(SAMPLE_COUNT)]
    samples = [{"name": name, "process_id": 2, "time_ns": episode.start_ns + SECOND_NS,
                key: 50 + sum(step for step_index, step in steps_by_index.items() if step_index <= index)}
               for index, episode in enumerate(episodes)]
    findings = rules.Findings()
    rules.check_resources(findings, samples, episodes)
    assert findings.counts["resource_series"] == 1
    return [violation.rule for violation in findings.violations]


LEAKS = {
    "descriptor in each episode": (SERVER, "descriptor_count", dict.fromkeys(range(SAMPLE_COUNT), 1)),
    "one descriptor": (READER, "descriptor_count", {80: 1}),
    "one file": ("tmpfs", "file_count", {97: 1}),
    "memory in each episode": (SERVER, "RssAnon_kib", dict.fromkeys(range(SAMPLE_COUNT), 100)),
    "one resident table": (SERVER, "RssAnon_kib", {80: 5 * MIB_KIB}),
    "one segment mapping": (SERVER, "VmSize_kib", {85: 87 * MIB_KIB}),
    "address space without a reload": (SERVER, "VmSize_kib", {80: 72 * MIB_KIB}),
    "descriptors that are held for three episodes": (SERVER, "descriptor_count", {80: 4, 83: -4}),
    "a second thread stack": (SERVER, "VmSize_kib", dict.fromkeys(RELOAD_INDEXES, 8 * MIB_KIB)),
    "a second table": (READER, "RssAnon_kib", dict.fromkeys(LARGER_TABLE_INDEXES, 19 * MIB_KIB)),
    "table above the documented size": (READER, "RssAnon_kib", {80: 30 * MIB_KIB}),
    "table in another episode": (READER, "RssAnon_kib", {81: 19 * MIB_KIB}),
    "table on another host": ("edge1.reader0", "RssAnon_kib", {80: 19 * MIB_KIB}),
    "memory beside a table": (READER, "RssAnon_kib", {**dict.fromkeys(range(SAMPLE_COUNT), 100), 80: 19 * MIB_KIB}),
}
BOUNDED_ALLOCATIONS = {
    "none": (SERVER, "RssAnon_kib", {}),
    "released descriptors": (SERVER, "descriptor_count", {80: 4, 81: -4}),
    "first thread of a reload": (SERVER, "VmSize_kib", {85: 72 * MIB_KIB}),
    "larger table": (READER, "RssAnon_kib", {80: 19 * MIB_KIB}),
}


@pytest.mark.parametrize("case_name", LEAKS)
def test_leak_is_a_violation(case_name: str) -> None:
    assert list_violated_rules(*LEAKS[case_name]) == ["resource_growth"]


@pytest.mark.parametrize("case_name", BOUNDED_ALLOCATIONS)
def test_bounded_allocation_is_no_violation(case_name: str) -> None:
    assert list_violated_rules(*BOUNDED_ALLOCATIONS[case_name]) == []
