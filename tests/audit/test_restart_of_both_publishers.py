from furlong_scenario.system import SECOND_NS

from audit import rules


# The profile's takeover_timeout is 500 ms.
def test_readers_are_live_a_second_after_both_publishers_return(record_audit, build_directory):
    directory = record_audit("--profile=small", "--seed=1", "--faults", "wipe_both_publishers")
    findings, _ = rules.check_directory(build_directory / "bin", directory)
    assert findings.maxima_ns["recovery"] <= SECOND_NS
