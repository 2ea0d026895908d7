"""furlong convert, feed and record, with real publishers."""

import csv
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
from decimal import Decimal

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = pytest.mark.sanitize

GENERATOR_OPTIONS = ["--generate", "--instrument-count", "20", "--rate", "20000"]
STATE_COLUMNS = ("bid_price", "bid_size", "ask_price", "ask_size", "last_price", "last_size", "volume")


def compute_state(csv_path):
    """The final values of STATE_COLUMNS for each symbol of a feed CSV."""
    states = {}
    with csv_path.open(newline="") as file:
        for row in csv.DictReader(file):
            if row["kind"] == "feed_gap":
                states.clear()
                continue
            state = states.setdefault(row["symbol"], dict.fromkeys(STATE_COLUMNS, Decimal(0)))
            if row["kind"] == "quote":
                state.update({column: Decimal(row[column] or 0) for column in STATE_COLUMNS[:4]})
            elif row["kind"] in ("trade", "trade_summary"):
                state["last_price"], state["last_size"] = Decimal(row["price"] or 0), Decimal(row["size"])
                state["volume"] = Decimal(row.get("volume") or state["volume"] + state["last_size"])
    return states


def compute_file_state(cluster, path):
    csv_path = cluster.directory / "state.csv"
    cluster.run_command("convert", path, csv_path, "--overwrite")
    return compute_state(csv_path)


def start_recorder(cluster, host, name, *options):
    path = cluster.directory / name
    process = cluster.start_command("record", path, "--config", cluster.config_path, "--host", host, *options)
    wait_until(lambda: path.exists() and path.stat().st_size > 0, "the recording has its header")
    return process, path


def start_sole_publisher(cluster, feed_keys):
    cluster.remove_standby()
    cluster.replace_feed_table(f"[feed]\n{feed_keys}")
    return cluster.start_daemon("publisher", "alpha")


def test_fixed_record_file_follows_its_documentation(cluster):
    csv_path, binary_path = cluster.directory / "ticks.csv", cluster.directory / "ticks.feed"
    csv_path.write_text("time_ns,symbol,kind,price,size\n1000,IBM,trade,1.5,7\n5000,IBM,trade,-2,8\n")
    cluster.run_command("convert", csv_path, binary_path, "--replay-duration", "1us", "--fixed-records")
    content = binary_path.read_bytes()
    assert struct.unpack_from("<8sIIQqI", content) == (b"FURLFEED", 1, 48, 3, 1000, 1)
    assert list(struct.iter_unpack("<qIBB2xq24s", content[64:])) == [
        (0, 0, 4, 1, 1000, b"IBM".ljust(24, b"\0")),
        (0, 0, 2, 1, 1000, struct.pack("<qQ8x", 1_500_000_000, 7)),
        (1000, 0, 2, 1, 5000, struct.pack("<qQ8x", -2_000_000_000, 8)),
    ]


def test_convert_leaves_no_partial_output_and_keeps_existing_files(cluster):
    directory = cluster.directory / "files"
    directory.mkdir()
    input_path, output_path = directory / "bad.csv", directory / "output.feed"
    input_path.write_text("time_ns,symbol,kind,price,size\n1,A,trade,1,1\n2,A,trade,x,1\n")
    output_path.write_text("old")
    for arguments, message in [
        ([input_path, output_path], "the file exists"),
        ([input_path, output_path, "--overwrite"], f'{input_path}: line 3, column 4: price="x"'),
        ([input_path, input_path, "--overwrite"], "the output is the input file"),
        ([directory / "absent", output_path], "No such file"),
        (["--generate", output_path], "needs --duration or --update-count"),
        (["--generate", output_path, "--duration", "1s", "--burstiness", "2"], "burstiness = 2"),
    ]:
        assert message in cluster.run_command("convert", *arguments, expected_status=1).stderr
    assert sorted(directory.iterdir()) == [input_path, output_path]
    assert output_path.read_text() == "old"


def test_real_ticks_keep_their_final_state_through_the_binary_file(cluster, source_directory):
    shared_directory = source_directory.parent / "shared"
    if not (shared_directory / "data" / "lean").exists():
        pytest.skip("the real ticks are absent: ../shared/data/lean")
    feed_path, state_path, binary_path = (cluster.directory / name for name in ("a.csv", "b.csv", "a.feed"))
    converter = [sys.executable, shared_directory / "tools" / "convert_lean.py", shared_directory / "data" / "lean"]
    subprocess.run([*converter, feed_path, state_path], check=True)
    cluster.run_command("convert", feed_path, binary_path)
    with state_path.open(newline="") as file:
        expected = {row["symbol"]: {key: Decimal(row[key]) for key in STATE_COLUMNS} for row in csv.DictReader(file)}
    assert compute_file_state(cluster, binary_path) == expected


def test_late_publisher_reaches_the_state_of_a_live_feed_through_its_refresh(cluster):
    feed_path = cluster.directory / "feed.csv"
    cluster.run_command("convert", *GENERATOR_OPTIONS, feed_path, "--update-count", "2000")
    cluster.remove_standby()
    cluster.edit_config("[feed]\n", '[feed]\nrefresh_cycle = "100ms"\n')
    feed = cluster.start_command("feed", cluster.config_path, "--file", feed_path, "--sleep", "--start-delay", "0s")
    wait_for_output(feed, "sending")
    cluster.start_daemon("publisher", "alpha")
    _, path = start_recorder(cluster, "alpha", "recording")
    expected = compute_state(feed_path)
    wait_until(lambda: compute_file_state(cluster, path) == expected, "the recording has the feed's final state")
    cluster.wait_for_fresh_price("alpha")


def test_feed_exits_at_the_end_and_refuses_a_foreign_address(cluster):
    cluster.edit_config("[feed]\n", '[feed]\nupdate_count = 3000\nrefresh_cycle = "0s"\n')
    result = cluster.run_command("feed", cluster.config_path, "--exit-at-end", "--start-delay", "0s")
    assert "next_sequence=3001" in result.stderr
    result = cluster.run_command("feed", cluster.config_path, "--address", "127.0.0.9", expected_status=78)
    assert "feed.sender_addresses does not contain 127.0.0.9" in result.stderr


def test_feed_without_an_input_is_refused_and_up_starts_none(cluster):
    cluster.replace_feed_table(
        f'[feed]\nsource = "udp"\nline_a = "0.0.0.0:{cluster.base_port + 10}"\nsender_addresses = ["127.0.0.1"]')
    assert "there is no input to send" in cluster.run_command("feed", cluster.config_path, expected_status=78).stderr
    supervisor = cluster.start_command("up", cluster.config_path)
    wait_for_output(supervisor, "the cluster is up")
    assert "started feed" not in supervisor.log_path.read_text()


def test_other_users_can_read_neither_a_recording_nor_its_conversion(cluster):
    start_sole_publisher(cluster, 'source = "generator"\ninstrument_count = 20\nrate = 2000')
    previous_mask = os.umask(0)
    try:
        _, path = start_recorder(cluster, "alpha", "recording")
        wait_until(lambda: compute_file_state(cluster, path), "the recorder has a snapshot")
        cluster.run_command("convert", *GENERATOR_OPTIONS, cluster.directory / "public", "--update-count", "100")
    finally:
        os.umask(previous_mask)
    modes = [(cluster.directory / name).stat().st_mode & 0o777 for name in ("recording", "state.csv", "public")]
    assert modes == [0o640, 0o640, 0o666]


def test_csv_of_a_binary_file_keeps_its_schedule_and_is_not_merged(cluster):
    ticks_path, feed_path, export_path, copy_path = map(cluster.directory.joinpath, ("a.csv", "a", "b.csv", "c.csv"))
    ticks_path.write_text("time_ns,symbol,bid_price\n1000,IBM,1\n5000,IBM,2\n")
    cluster.run_command("convert", ticks_path, feed_path, "--speed", "2")
    cluster.run_command("convert", feed_path, export_path)
    cluster.run_command("convert", export_path, copy_path)
    with copy_path.open(newline="") as file:
        times = [(row["time_ns"], row["scheduled_time_ns"]) for row in csv.DictReader(file)]
    assert times == [("1000", "1000"), ("5000", "3000")]
    result = cluster.run_command("convert", ticks_path, export_path, cluster.directory / "merged", expected_status=1)
    assert f"{export_path}: this CSV cannot be merged" in result.stderr


def test_lapped_and_killed_recorder_replays_through_a_publisher(cluster):
    cluster.edit_config("ring_slots = 65536", "ring_slots = 16384")
    publisher = start_sole_publisher(cluster, "instrument_count = 20\nrate = 100000")
    recorder, path = start_recorder(cluster, "alpha", "recording")
    wait_until(lambda: compute_file_state(cluster, path), "the recorder has a snapshot")
    recorder.send_signal(signal.SIGSTOP)
    lapped_sequence = cluster.get_counter("alpha", "publisher", "sequence") + 40_000
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "sequence") > lapped_sequence, "the ring is lapped")
    recorder.send_signal(signal.SIGCONT)
    csv_path = cluster.directory / "state.csv"
    wait_until(lambda: compute_file_state(cluster, path) and "feed_gap" in csv_path.read_text(), "the gap is recorded")
    recorder.kill()
    publisher.send_signal(signal.SIGINT)
    recorder.wait(TIMEOUT_SECONDS)
    publisher.wait(TIMEOUT_SECONDS)
    expected = compute_file_state(cluster, path)

    cluster.edit_config("[feed]\n", f'[feed]\nsource = "file"\npath = "{path}"\nspeed = 10\n')
    cluster.start_daemon("publisher", "alpha")
    _, replay_path = start_recorder(cluster, "alpha", "replay")
    wait_until(lambda: compute_file_state(cluster, replay_path) == expected, "the replay has the recorded state")


def test_recorder_reports_a_write_error_and_its_file_replays(cluster):
    start_sole_publisher(cluster, 'source = "generator"\ninstrument_count = 20\nrate = 20000')
    path = cluster.directory / "recording"
    arguments = ["record", path, "--config", cluster.config_path, "--host", "alpha"]
    recorder = cluster.start_program(["prlimit", "--fsize=200001", cluster.furlong_binary, *arguments])
    assert recorder.wait(TIMEOUT_SECONDS) == 1
    assert f"{path}: cannot write after 200001 bytes" in recorder.log_path.read_text()
    assert len(compute_file_state(cluster, path)) >= 20
    assert "the file exists" in cluster.run_command(*arguments, expected_status=1).stderr
    assert path.stat().st_size == 200001


def decode_columns(payload, count):
    content = subprocess.run(["zstd", "-d"], input=payload, capture_output=True, check=True).stdout
    columns, offset = [], 1
    for _ in range(9):
        exponent, width, exception_count = struct.unpack_from("<BBH", content, offset)
        planes = content[offset + 4 :][: width * count]
        significands = (int.from_bytes(planes[index::count], "little") for index in range(count))
        columns.append([((value >> 1) ^ -(value & 1)) * 10**exponent for value in significands])
        offset += 4 + len(planes)
        for index, value in struct.iter_unpack("<Hq", content[offset:][: 10 * exception_count]):
            columns[-1][index] = value
        offset += 10 * exception_count
    return content[0], zip(*columns)


@pytest.mark.skipif(not shutil.which("zstd"), reason="the zstd program is not installed")
def test_compressed_file_follows_its_documentation(cluster):
    path, fixed_path = cluster.directory / "a.feed", cluster.directory / "b.feed"
    cluster.run_command("convert", *GENERATOR_OPTIONS, path, "--update-count", "10000")
    cluster.run_command("convert", *GENERATOR_OPTIONS, fixed_path, "--update-count", "10000", "--fixed-records")
    content, offset, slots, records = path.read_bytes(), 64, {}, b""
    while content[offset + 4] == 1:
        count, time_ns, size = struct.unpack_from("<Hq16xI", content, offset + 6)
        follows_schedule, rows = decode_columns(content[offset + 40 :][:size], count)
        offset += 40 + size
        source_time_ns = 0
        for time_change, instrument_id, type_bits, source_change, first, second, trade_size, low, high in rows:
            time_ns += time_change
            source_time_ns += source_change + follows_schedule * time_change
            words = slots.setdefault((instrument_id + 50065 * ((type_bits ^ 0x101) & 0xFF)) % 2**17, [0] * 4)
            for index, change in enumerate([first, second + trade_size, low, high]):
                words[index] = (words[index] + change) % 2 ** (64 if index < 2 else 32)
            records += struct.pack("<qIIqQQII", time_ns, instrument_id, type_bits ^ 0x101, source_time_ns, *words)
    assert records == fixed_path.read_bytes()[64:]


def test_rotated_recording_converts_whole_by_range_and_from_a_pipe(cluster):
    start_sole_publisher(cluster, 'source = "generator"\ninstrument_count = 20\nrate = 20000')
    path, output_path = cluster.directory / "day", cluster.directory / "output"
    options = ["--config", cluster.config_path, "--host", "alpha", "--rotate-size", "5kB"]
    recorder = cluster.start_command("record", path, *options)
    wait_until(path.with_suffix(".000004").exists, "the recording has four parts")
    recorder.terminate()
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    parts = sorted(cluster.directory.glob("day.*"))
    expected = compute_file_state(cluster, f"{path}.*")
    cluster.run_command("convert", *parts, output_path, "--from", "1ns", "--to", "2200-01-01T00:00:00Z")
    assert compute_file_state(cluster, output_path) == expected
    command = [cluster.furlong_binary, "convert", "-", output_path, "--overwrite"]
    subprocess.run(command, input=parts[-1].read_bytes(), check=True)
    assert compute_file_state(cluster, output_path) == expected
    assert "OUTPUT is a recording" in cluster.run_command("convert", *parts, "--overwrite", expected_status=1).stderr


def test_supervised_recorder_continues_after_a_crash_and_a_freeze(cluster):
    cluster.edit_config("ring_slots = 65536", "ring_slots = 524288")  # It outlasts the freeze.
    start_sole_publisher(cluster, 'source = "generator"\ninstrument_count = 20\nrate = 20000')
    path = cluster.directory / "day"
    arguments = ["record", path, "SYM1", "--config", cluster.config_path, "--host", "alpha", "--supervise"]
    supervisor = cluster.start_command(*arguments)
    for part_number, fault in enumerate([signal.SIGKILL, signal.SIGSTOP, None], start=1):
        part = path.with_suffix(f".{part_number:06}")
        wait_until(lambda part=part: part.exists() and part.stat().st_size > 2000, f"{part} has updates")
        if fault:
            os.kill(int(re.findall(r"started record: process_id=(\d+)", supervisor.log_path.read_text())[-1]), fault)
    assert "another recorder is writing" in cluster.run_command(*arguments, expected_status=1).stderr
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    expected = compute_file_state(cluster, max(cluster.directory.glob("day.*")))
    assert list(expected) == ["SYM1"]
    assert compute_file_state(cluster, f"{path}.*") == expected
    assert "feed_gap" not in (cluster.directory / "state.csv").read_text()
