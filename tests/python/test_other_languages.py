"""The Java and Rust examples read a running stream through the installed C library."""

import re
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import wait_until

TRADE = struct.pack("<IBB2xqqQ8x", 0, 2, 1, 0, 100, 7)
TRADE_COUNT = 300


def build_java_example(examples, link_flags, prefix, output_directory):
    include_directory = Path(shutil.which("javac")).resolve().parent.parent / "include"
    subprocess.run(["cc", "-Wall", "-Wextra", "-Werror", "-shared", "-fPIC", f"-I{prefix}/include",
                    f"-I{include_directory}", f"-I{include_directory}/linux", examples / "java/reader_jni.c",
                    *link_flags, "-o", output_directory / "libreader_jni.so"], check=True)
    return ["java", f"-Djava.library.path={output_directory}", examples / "java/Reader.java"]


def build_rust_example(examples, link_flags, prefix, output_directory):
    subprocess.run(["rustc", "-Dwarnings", "--edition=2021", examples / "rust/reader.rs", *link_flags,
                    "--out-dir", output_directory], check=True)
    return [output_directory / "reader"]


def sum_field(process, name):
    return sum(map(int, re.findall(rf"{name}=(\d+) ", process.log_path.read_text().replace("\n", " "))))


@pytest.mark.usefixtures("declared_feed_clock")
@pytest.mark.parametrize("build_example", [build_java_example, build_rust_example])
def test_example_counts_every_trade(cluster, prefix, source_directory, tmp_path, build_example):
    library_directory = next(prefix.rglob("libfurlong_c.so")).parent
    command = build_example(source_directory / "examples", [f"-L{library_directory}", "-lfurlong_c"], prefix, tmp_path)
    cluster.remove_standby()
    cluster.edit_config('max_age = "50ms"', 'max_age = "2s"')
    cluster.start_daemon("publisher", "alpha")
    session = FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2))
    environment = {"FURLONG_DIRECTORY": str(cluster.directory / "alpha"), "LD_LIBRARY_PATH": str(library_directory)}
    reader = cluster.start_program([*command, "demo", "60"], environment)

    def send_quote_and_sum(name):
        session.send_updates(encode_instrument("IBM", 100))
        return sum_field(reader, name)

    wait_until(lambda: send_quote_and_sum("fresh"), "the example has a fresh update")
    for _ in range(TRADE_COUNT // 30):
        session.send_updates([TRADE] * 30)
        time.sleep(0.002)
    wait_until(lambda: send_quote_and_sum("shares") >= 7 * TRADE_COUNT, "the example has every trade")
    assert sum_field(reader, "shares") == 7 * TRADE_COUNT
