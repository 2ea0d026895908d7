import subprocess
import sys


def test_summary_counts_what_ctest_and_pytest_report(source_directory, tmp_path):
    (tmp_path / "CTestTestfile.cmake").write_text("""
        add_test(passes /bin/true)
        add_test(fails /bin/false)
        add_test(has_no_program /nonexistent)
        add_test(skips /bin/sh -c "echo 'a.cpp:1: Skipped'; echo needs root; exit 77")
        set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 77)
        """)
    (tmp_path / "test_sample.py").write_text(
        "import pytest\n"
        "def test_passes(): pass\n"
        "def test_skips(): pytest.skip('needs data')\n"
        "@pytest.fixture\n"
        "def broken(): raise OSError('no port')\n"
        "def test_has_no_fixture(broken): pass\n"
    )
    options = {"cwd": tmp_path, "capture_output": True, "text": True}
    subprocess.run(["ctest", "--output-junit", "cpp.xml"], **options)
    subprocess.run([sys.executable, "-m", "pytest", "--junitxml", "python.xml"], **options)
    result = subprocess.run([source_directory / "scripts/summarize-tests", "cpp.xml", "python.xml"], **options)
    assert result.returncode == 1
    assert result.stdout.splitlines() == [
        "SKIPPED [cpp] skips: needs root",
        "SKIPPED [python] test_skips: needs data",
        "FAILED [cpp] fails",
        "FAILED [cpp] has_no_program",
        'FAILED [python] test_has_no_fixture: failed on setup with "OSError: no port"',
        "2 passed, 3 failed, 2 skipped",
    ]

    result = subprocess.run([source_directory / "scripts/summarize-tests", "--details", "python.xml"], **options)
    assert "raise OSError('no port')" in result.stdout
    assert "SKIPPED" not in result.stdout
