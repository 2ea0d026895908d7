"""The scenario file: its errors, and the timeline of faults that it expands to."""

from pathlib import Path

import pytest

from furlong_scenario.scenario import load_scenario
from furlong_scenario.schedule import check_faults, schedule_faults
from furlong_scenario.system import MILLISECOND_NS, SECOND_NS, ScenarioError
from furlong_scenario.topology import count_required_cores, get_takeover_timeout_ns, plan_topology, scale_down

SCENARIO_PATHS = sorted((Path(__file__).parents[3] / "scenarios").glob("*.toml"))
HOSTS = """
hosts = [
    { name = "source", roles = ["publisher"], readers = [{ count = 2 }] },
    { name = "edge", count = 3, readers = [{ count = 4 }] },
]
"""


@pytest.fixture
def schedule(tmp_path):
    def load_and_schedule(text, *overrides):
        path = tmp_path / "test.toml"
        path.write_text(HOSTS + text)
        scenario = load_scenario(path, overrides)
        topology = plan_topology(scenario)
        check_faults(scenario, topology)
        return schedule_faults(scenario, topology, 5 * SECOND_NS, {1000: 77})

    return load_and_schedule


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_each_scenario_is_valid_and_scales_down(path):
    scenario = load_scenario(path)
    check_faults(scenario, plan_topology(scenario))
    assert count_required_cores(scenario) <= 32
    scaled, description = scale_down(scenario, 2)
    topology = plan_topology(scaled)
    assert topology.count_spinning_threads() == 0
    assert len(topology.processes) <= 64
    assert "scaled down" in description
    assert get_takeover_timeout_ns(scaled) >= 20 * MILLISECOND_NS


@pytest.mark.parametrize(
    "text, expected_message",
    [
        ("sed = 1", "test.toml: unknown key 'sed'"),
        ("seed = \n", "test.toml: Invalid value (at line 6"),
        ("seed = 1.5", "seed = 1.5: expected type int"),
        ("[workload]\nrates = 1", "unknown key 'workload.rates'"),
        ("[workload]\nrate = -1", "workload.rate = -1: ensure this value is greater than 0"),
        ("[workload]\nsymbol_moves_per_second = 1", "requires max_symbols for every reader"),
        ("[workload]\nrate = nan", "workload.rate = nan"),
        ("[workload]\nduration = 5", "workload: duration = 5: expected a duration"),
        ("[workload]\nduration_ns = 5", "unknown key 'workload.duration_ns'"),
        ('[workload]\ninput = "tcp"', "workload.input = 'tcp': unexpected value; permitted: 'api', 'udp'"),
        ('[[faults]]\nkind = "melt"', "faults[0]: kind = 'melt': expected one of pause,"),
        ('[[faults]]\nkind = "pause"\nprocesses = ["*"]\nat = "1s"', "requires the key duration"),
        ('[[faults]]\nkind = "wipe"\nhosts = ["*"]', "exactly one of the keys at and at_update"),
        ('[[faults]]\nkind = "wipe"\nhosts = ["*"]\nat = "1s"\nprobability = 1', "unknown key 'probability' for kind"),
        ('[[faults]]\nkind = "wipe"\nhosts = ["*"]\nat = "1s"\ncount = 2', "count requires the key every"),
        ('[[faults]]\nkind = "wipe"\nhosts = ["edge3"]\nat = "1s"', "faults[0].hosts: 'edge3' matches nothing"),
        ('[[faults]]\nkind = "wipe"\nhosts = ["*"]\nat = "9s"', "is not below workload.duration"),
    ],
)
def test_error_names_the_key(schedule, text, expected_message):
    with pytest.raises(ScenarioError) as error:
        schedule(text)
    assert expected_message in str(error.value)


@pytest.mark.parametrize(
    "override, expected_message",
    [
        ("hosts.1.name=a/b", "name = 'a/b'"),
        ("hosts.1.count=1000", "at most 1000 hosts"),
        ("hosts.0.roles=[]", 'needs roles = ["publisher"]'),
        ("hosts.7.count=1", "expected KEY=VALUE"),
    ],
)
def test_bad_override(schedule, override, expected_message):
    with pytest.raises(ScenarioError) as error:
        schedule("", override)
    assert expected_message in str(error.value)


def test_byte_order_mark_and_crlf_change_nothing(tmp_path):
    (tmp_path / "plain.toml").write_text(HOSTS)
    (tmp_path / "windows.toml").write_text(HOSTS, encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(tmp_path / "windows.toml") == load_scenario(tmp_path / "plain.toml")


def test_periodic_fault(schedule):
    faults = schedule('faults = [{ kind = "kill", processes = ["edge1/re*r"], at = "1.5s", every = "1500ms" }]')
    assert [fault.start_ns // MILLISECOND_NS for fault in faults] == [1500, 3000, 4500]
    assert faults[0].targets == ("edge1/receiver",)


def test_fault_by_update_index(schedule):
    (fault,) = schedule('faults = [{ kind = "kill", processes = ["@active/publisher"], at_update = 1000 }]')
    assert (fault.start_ns, fault.targets) == (77, ("@active/publisher",))


def test_random_faults_depend_on_the_seed_alone(schedule):
    text = 'faults = [{ kind = "wipe", hosts = ["*"], choose = 2, at = "0s", every = "50ms", random = true }]'
    faults = schedule(text, "seed=5")
    assert faults == schedule(text, "seed=5") != schedule(text, "seed=6")
    assert 60 < len(faults) < 140
    assert {name for fault in faults for name in fault.targets} == {"source", "edge0", "edge1", "edge2"}
