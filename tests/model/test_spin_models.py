"""Runs Spin on epoch_protocol.pml: it must find no error in the protocol, and one for each planted bug."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(shutil.which("spin") is None, reason="needs the spin package")

MODEL_PATH = Path(__file__).with_name("epoch_protocol.pml")
SAFETY = {"FAULTY_TERM_COUNT": 3, "LAST_SEQUENCE": 1, "CHECKS_CONVERGENCE": 0}
SAFETY_WITH_LONGER_EPOCHS = {"FAULTY_TERM_COUNT": 2, "LAST_SEQUENCE": 2, "CHECKS_CONVERGENCE": 0}
CONVERGENCE = {"FAULTY_TERM_COUNT": 2, "LAST_SEQUENCE": 0, "CHECKS_CONVERGENCE": 1}


def run_search(directory, macros, optimization):
    shutil.copy(MODEL_PATH, directory)
    definitions = [f"-D{name}={value}" for name, value in macros.items()]
    subprocess.run(["spin", *definitions, "-a", MODEL_PATH.name], cwd=directory, check=True)
    subprocess.run(["cc", optimization, "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory, check=True)
    # -b makes an exceeded depth limit an error, so a search without errors is complete.
    search = subprocess.run(["./pan", "-m200000", "-w22", "-b", "-n"], cwd=directory, capture_output=True, text=True)
    return search.stdout


@pytest.mark.parametrize("macros", [SAFETY, SAFETY_WITH_LONGER_EPOCHS, CONVERGENCE], ids=["safety", "long", "converge"])
def test_protocol_has_no_error(tmp_path, macros):
    output = run_search(tmp_path, macros, "-O1")
    assert "errors: 0" in output and "Search not completed" not in output, output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 10_000, output


@pytest.mark.parametrize("bug, macros, assertion", [
    ("NO_INCARNATION", SAFETY, r"last_sequence_of|\(term==installed"),
    ("ACCEPTS_OLD_EPOCH", SAFETY, r"\(term==installed"),
    ("ACCEPTS_OLD_SNAPSHOT", SAFETY, r">=sequence"),
    ("RESTART_IGNORES_SEGMENT", SAFETY, r">=sequence"),
    ("COUNTER_IGNORES_HEARD_EPOCHS", CONVERGENCE, r"stable_takeover_count"),
    ("NO_STEP_DOWN", CONVERGENCE, r"is_active|is_synchronized"),
    ("NO_FENCING_THROUGH_SERVERS", CONVERGENCE, r"is_synchronized"),
    ("NO_DELIVERY_CHECK", CONVERGENCE, r"is_synchronized"),
], ids=lambda value: value if isinstance(value, str) and value.isupper() else "")
def test_search_finds_planted_bug(tmp_path, bug, macros, assertion):
    output = run_search(tmp_path, {**macros, "BUG": bug}, "-O0")
    assert re.search(f"assertion violated .*({assertion})", output), output
