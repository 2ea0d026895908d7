"""What convert, record and feed do with a recording at its ends."""

import json
import signal

import pytest

from cli.test_feed_commands import compute_file_state, start_recorder, start_sole_publisher
from support.loopback_cluster import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.sanitize

GENERATOR_KEYS = 'source = "generator"\ninstrument_count = 20\nrate = 2000'


def record_until_stale(cluster):
    """Returns the path of a recording whose recorder outlived the publisher."""
    publisher = start_sole_publisher(cluster, GENERATOR_KEYS)
    recorder, path = start_recorder(cluster, "alpha", "day")
    wait_until(lambda: compute_file_state(cluster, path), "the recorder has a snapshot")
    blind_count = recorder.log_path.read_text().count("is blind")
    publisher.kill()
    wait_until(lambda: recorder.log_path.read_text().count("is blind") > blind_count, "the recorder is blind")
    recorder.terminate()
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    return path


@pytest.mark.parametrize("is_last_part_empty", [False, True])
def test_convert_does_not_replace_the_second_of_two_parts(cluster, source_directory, is_last_part_empty):
    contents = {}
    for stored_path in sorted((source_directory / "tests" / "feed" / "stored").glob("version_2.recording.0*")):
        contents[cluster.directory / stored_path.name] = stored_path.read_bytes()
    if is_last_part_empty:
        contents[max(contents)] = b""
    for path, content in contents.items():
        path.write_bytes(content)
    for options in ([], ["--overwrite"]):
        assert "OUTPUT is a recording" in cluster.run_command("convert", *contents, *options, expected_status=1).stderr
    assert {path: path.read_bytes() for path in contents} == contents


def test_events_keep_the_cause_of_a_stale_period_at_which_the_recorder_stopped(cluster):
    def get_stale_periods(*paths):
        events = json.loads(cluster.run_command("events", "--json", *paths).stdout)
        return [(event["cause"], event["duration_ns"]) for event in events if event["kind"] == "stale"]

    first_path = record_until_stale(cluster)
    cluster.start_daemon("publisher", "alpha")
    recorder, second_path = start_recorder(cluster, "alpha", "restarted")
    wait_until(lambda: compute_file_state(cluster, second_path), "the second recorder has a snapshot")
    recorder.terminate()
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    first_periods = get_stale_periods(first_path)
    assert first_periods[-1][0] != "not_recorded"
    periods = get_stale_periods(first_path, second_path)
    assert periods[: len(first_periods)] == first_periods
    assert periods[len(first_periods)][0] == "not_recorded"


def test_recorder_names_a_symbol_that_the_feed_has_not_defined(cluster):
    start_sole_publisher(cluster, GENERATOR_KEYS)
    recorder, _ = start_recorder(cluster, "alpha", "misspelled", "SYM0,SYM1")
    wait_until(lambda: 'not defined symbol "SYM0,SYM1"' in recorder.log_path.read_text(), "the recorder has warned")


def test_stopped_recorder_records_its_backlog(cluster):
    publisher = start_sole_publisher(cluster, GENERATOR_KEYS)
    recorder, path = start_recorder(cluster, "alpha", "paused")
    wait_until(lambda: compute_file_state(cluster, path), "the recorder has a snapshot")
    recorder.send_signal(signal.SIGSTOP)
    end_sequence = cluster.get_counter("alpha", "publisher", "sequence") + 1000
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "sequence") > end_sequence, "a backlog exists")
    publisher.send_signal(signal.SIGINT)
    publisher.wait(TIMEOUT_SECONDS)
    _, final_path = start_recorder(cluster, "alpha", "final")
    wait_until(lambda: compute_file_state(cluster, final_path), "a second recorder has the final state")
    recorder.terminate()
    recorder.send_signal(signal.SIGCONT)
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    assert compute_file_state(cluster, path) == compute_file_state(cluster, final_path)


def test_feed_exits_after_a_recording_that_ends_stale(cluster):
    live_feed_config = cluster.config_path.read_text()
    path = record_until_stale(cluster)
    cluster.config_path.write_text(live_feed_config)
    sender = cluster.start_command("feed", cluster.config_path, "--file", path, "--exit-at-end", "--sleep")
    assert sender.wait(TIMEOUT_SECONDS) == 0
