"""Runs Spin on each model: it must find no error in the protocol, and one for each planted bug."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(shutil.which("spin") is None, reason="needs the spin package")

SEARCHES = {
    "safety": ("epoch_protocol.pml", {"FAULTY_TERM_COUNT": 3, "LAST_SEQUENCE": 1, "CHECKS_CONVERGENCE": 0}),
    "long": ("epoch_protocol.pml", {"FAULTY_TERM_COUNT": 2, "LAST_SEQUENCE": 2, "CHECKS_CONVERGENCE": 0}),
    "convergence": ("epoch_protocol.pml", {"FAULTY_TERM_COUNT": 2, "LAST_SEQUENCE": 0, "CHECKS_CONVERGENCE": 1}),
    "continuation": ("continuation.pml", {"EPOCH_COUNT": 3, "SEQUENCE_COUNT": 2}),
}


def run_search(directory, search_name, bug, optimization):
    model_name, macros = SEARCHES[search_name]
    shutil.copy(Path(__file__).with_name(model_name), directory)
    definitions = [f"-D{name}={value}" for name, value in {**macros, "BUG": bug}.items()]
    subprocess.run(["spin", *definitions, "-a", model_name], cwd=directory, check=True)
    subprocess.run(["cc", optimization, "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory, check=True)
    # -b makes an exceeded depth limit an error, so a search without errors is complete.
    search = subprocess.run(["./pan", "-m200000", "-w22", "-b", "-n"], cwd=directory, capture_output=True, text=True)
    return search.stdout


@pytest.mark.parametrize("search_name", SEARCHES)
def test_protocol_has_no_error(tmp_path, search_name):
    output = run_search(tmp_path, search_name, "NONE", "-O1")
    assert "errors: 0" in output and "Search not completed" not in output, output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 10_000, output


@pytest.mark.parametrize("bug, search_name, assertion", [
    ("NO_INCARNATION", "safety", r"last_sequence_of|\(term==installed"),
    ("ACCEPTS_OLD_EPOCH", "safety", r"\(term==installed"),
    ("ACCEPTS_OLD_SNAPSHOT", "safety", r">=sequence"),
    ("RESTART_IGNORES_SEGMENT", "safety", r">=sequence"),
    ("COUNTER_IGNORES_HEARD_EPOCHS", "convergence", r"stable_takeover_count"),
    ("NO_STEP_DOWN", "convergence", r"is_active|is_synchronized"),
    ("NO_FENCING_THROUGH_SERVERS", "convergence", r"is_synchronized"),
    ("NO_DELIVERY_CHECK", "convergence", r"is_synchronized"),
    ("AHEAD_WITHOUT_COMPARISON", "continuation", r"segment\[index\]=="),
    ("CONTINUES_ANY_EPOCH", "continuation", r"segment\[index\]=="),
    ("IGNORES_OWN_CHAIN", "continuation", r"segment\[index\]=="),
    ("IGNORES_FOLLOWED_CHAIN", "continuation", r"segment\[index\]=="),
    ("STAYS_IN_ABANDONED_EPOCH", "continuation", r"segment\[index\]=="),
    ("KEEPS_OLD_WINDOW", "continuation", r"segment\[index\]=="),
    ("NO_FEED_FLOOR", "continuation", r">=segment_end"),
], ids=lambda value: value if isinstance(value, str) and value.isupper() else "")
def test_search_finds_planted_bug(tmp_path, bug, search_name, assertion):
    output = run_search(tmp_path, search_name, bug, "-O0")
    assert re.search(f"assertion violated .*({assertion})", output), output
