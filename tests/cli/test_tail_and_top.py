import re
import signal

import pytest

from support.loopback_cluster import wait_for_output, wait_until

pytestmark = pytest.mark.sanitize

FEED_CSV = """time_ns,symbol,kind,bid_price,bid_size,ask_price,ask_size,price,size,status
1,IBM,quote,101.25,300,101.5,200,,,
2,IBM,trade,,,,,101.5,40,
3,IBM,trade,,,,,101.25,2,
4,BAC,quote,,,-0.5,7,,,
5,BAC,status,,,,,,,halted
6,X\x1b[2J,quote,1,1,2,2,,,
"""


@pytest.fixture
def file_cluster(cluster):
    (cluster.directory / "ticks.csv").write_text(FEED_CSV)
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "file"\npath = "ticks.csv"')
    cluster.supervisor = cluster.start_cluster()
    return cluster


def run_tail(cluster, *arguments):
    output = cluster.run_command("tail", "--directory", cluster.directory / "gamma", "--max-age", "30s", *arguments)
    return [" ".join(line.split()) for line in output.stdout.splitlines() if not line.startswith("#")]


def run_top(cluster, host):
    return cluster.run_command("top", "--config", cluster.config_path, "--host", host, "--once", "--interval", "100ms")


def test_tail_prints_exact_state_as_text(file_cluster):
    assert run_tail(file_cluster, "--lines", "3") == [
        "IBM fresh bid 101.25 x 300 ask 101.5 x 200 last 101.25 x 2 volume 42 unspecified",
        "BAC fresh bid - ask -0.5 x 7 last - volume 0 halted",
        r"X\x1b[2J fresh bid 1 x 1 ask 2 x 2 last - volume 0 unspecified",
    ]
    assert [line.split()[0] for line in run_tail(file_cluster, "BAC", "--lines", "1")] == ["BAC"]


def test_tail_reports_undefined_symbol_and_dead_cluster(file_cluster):
    tail = file_cluster.start_tail("gamma", "IBM", "MISSING")
    wait_for_output(tail, "the feed has not defined symbol MISSING")
    file_cluster.supervisor.terminate()
    wait_for_output(tail, "# status: blind")


def test_missing_segment_is_explained(cluster):
    for command in ("tail", "top"):
        result = cluster.run_command(command, "--directory", cluster.directory, expected_status=1)
        assert "has no segment" in result.stderr
    wait_for_output(cluster.start_tail("gamma"), "no segment: path=")


def test_top_shows_daemons_and_reader_status(cluster):
    cluster.start_cluster()
    active_host, _ = cluster.wait_for_standby()
    tail = cluster.start_tail(active_host, "--interval", "1000s")
    live_row = rf"furlong tail +{tail.pid} live +\d+ +[1-9][\d.]*k? +\d+ +\d+ +<\S+s +<\S+s +<\S+s"
    report = wait_until(lambda: re.search(live_row, run_top(cluster, active_host).stdout), "top shows a live reader")
    assert re.search(r"publisher .* active\n.* updates_published=\d+", report.string)
    assert "instruments 1000 of 4096" in report.string
    assert "\nrecovery " in report.string
    tail.send_signal(signal.SIGSTOP)
    stalled_row = rf"{tail.pid} stalled +[1-9]\d{{3,}} +0 "
    wait_until(lambda: re.search(stalled_row, run_top(cluster, active_host).stdout), "top shows the reader's lag")
