"""Running processes stay visible to `furlong top` and the metrics, and their files never stop a daemon."""

import shutil
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from support.loopback_cluster import wait_for_output, wait_until
from support.namespaces import run_in_namespaces


def list_open_files(process_id):
    paths = []
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(link.readlink())
    return paths


@pytest.mark.sanitize
def test_processes_reappear_after_their_files_are_deleted(cluster):
    cluster.edit_config('max_age = "50ms"', 'max_age = "10s"')  # A stale reader would restore its own file.
    cluster.start_cluster()
    tail = cluster.start_tail("alpha", "--interval", "1000s")
    directory = cluster.directory / "alpha/furlong-demo.statistics"
    (reader_path,) = wait_until(lambda: list(directory.glob(f"{tail.pid}-*.counters")), "the reader attaches")
    writer_id = cluster.find_process("alpha", "publisher")["process_id"]
    wait_until(lambda: reader_path in list_open_files(writer_id), "the writer has opened the reader's file")

    def get_process_ids():
        return [process["process_id"] for process in cluster.get_processes("alpha")]

    process_ids = get_process_ids()
    shutil.rmtree(directory, ignore_errors=True)
    wait_until(lambda: get_process_ids() == process_ids, "the same processes are listed")
    sequence = cluster.get_counter("alpha", "reader", "sequence")
    wait_until(lambda: cluster.get_counter("alpha", "reader", "sequence") > sequence, "the reader's counters advance")
    tail.kill()
    wait_until(lambda: not cluster.find_process("alpha", "reader"), "the dead reader is not listed")


def test_reader_stays_listed_after_its_forked_child_exits(cluster, build_directory):
    cluster.start_cluster()
    program = f"""
import glob, os, furlong
with furlong.Subscriber("demo", directory="{cluster.directory}/gamma"):
    if os.fork() != 0:
        os.wait()
        print(len(glob.glob("{cluster.directory}/gamma/furlong-demo.statistics/*.counters")), "files", flush=True)
"""
    reader = cluster.start_program([sys.executable, "-c", program], {"PYTHONPATH": str(build_directory / "python")})
    wait_for_output(reader, "2 files")


@pytest.mark.sanitize
def test_receiver_restarts_on_a_full_filesystem_and_removes_temporary_files(cluster):
    script = """
        ip link set lo up && mkdir gamma && mount -t tmpfs -o size=16m none gamma || exit 77
        start_receiver() {
            timeout 30 "$1" receiver cluster.toml --host gamma 2> $2 &
            until grep -qs -e running -e furlong: $2; do sleep 0.02; done
        }
        start_receiver "$1" first.log && kill $! && wait
        touch gamma/furlong-demo.statistics/1-1.new
        head -c 16m /dev/zero > gamma/filler
        start_receiver "$1" second.log
        rm gamma/filler
        while kill -0 $! && ! "$1" top --config cluster.toml --json | grep receiver; do sleep 0.05; done
        ls gamma/furlong-demo.statistics
        kill $! && wait
    """
    result = run_in_namespaces(script, [cluster.furlong_binary], cluster.directory)
    assert '"role":"receiver"' in result.stdout, (cluster.directory / "second.log").read_text()
    assert ".new" not in result.stdout
