"""Runs examples/cluster.toml with its own loopback addresses, ports and directories."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from support.envelope import write_key_file

TIMEOUT_SECONDS = 30
HOST_NAMES = ("alpha", "beta", "gamma")
PORT_RANGE_SIZE = 40
MAX_LOCKED_RANGE_COUNT = 4
port_range_locks = []  # Those of this process's newest clusters.


def wait_until(condition, description):
    """Returns the first true result of condition()."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.02)
    return result


def fetch_text(url):
    """Empty if the server is not ready."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as response:
            return response.read().decode()
    except OSError:
        return ""


def is_process_running(process_id):
    """A process whose main thread is a zombie keeps its locks and ports until its last thread has exited."""
    try:
        with open(f"/proc/{process_id}/stat") as file:
            return file.read().rpartition(") ")[2][0] != "Z" or len(os.listdir(f"/proc/{process_id}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def has_exited_after_continuing(process):
    """Only a stopped process gets SIGCONT. It would discard the SIGSTOP that LeakSanitizer waits for at the exit."""
    if process.poll() is not None:
        return True
    if Path(f"/proc/{process.pid}/stat").read_text().rpartition(") ")[2][0] == "T":
        process.send_signal(signal.SIGCONT)
    return False


def find_free_base_port(port_count=11):
    """The first of port_count consecutive ports that are free for UDP and TCP, below the ephemeral range.

    A port is also free while its cluster starts, so an abstract socket reserves the range against other processes.
    """
    assert port_count <= PORT_RANGE_SIZE
    while True:
        base_port = random.SystemRandom().randrange(21000, 32000, PORT_RANGE_SIZE)
        with ExitStack() as sockets, suppress(OSError):
            lock = sockets.enter_context(socket.socket(socket.AF_UNIX))
            lock.bind(f"\0furlong-test-ports-{base_port}")
            for port in range(base_port, base_port + port_count):
                for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                    sockets.enter_context(socket.socket(socket.AF_INET, kind)).bind(("127.0.0.1", port))
            port_range_locks.append(lock.dup())
            if len(port_range_locks) > MAX_LOCKED_RANGE_COUNT:
                port_range_locks.pop(0).close()
            return base_port


class LoopbackCluster:
    def __init__(self, furlong_binary, example_path, directory):
        self.furlong_binary = furlong_binary
        self.example_path = example_path
        self.directory = directory
        self.base_port = find_free_base_port()
        self.config_path = directory / "cluster.toml"
        self.processes = []
        self.config_path.write_text(example_path.read_text())
        self.edit_config("[network]\n", f"[network]\nbase_port = {self.base_port}\n")
        self.key_path = directory / "cluster.key"
        write_key_file(self.key_path)
        self.edit_config("[network]\n", f'[network]\nkey_file = "{self.key_path}"\n')
        self.edit_config(":14610", f":{self.base_port + 10}")
        self.edit_config('"/dev/shm/furlong-demo-', '"')
        self.edit_config('name = "gamma"\n', 'name = "gamma"\ndirectory = "gamma"\n')

    def edit_config(self, old_text, new_text):
        text = self.config_path.read_text()
        assert old_text in text
        self.config_path.write_text(text.replace(old_text, new_text))

    def replace_feed_table(self, new_text):
        text = self.config_path.read_text()
        self.edit_config(text[text.index("\n[feed]") : text.index("\n[[hosts]]")], f"\n{new_text}\n")

    def remove_standby(self):
        self.edit_config('roles = ["publisher"]  # The standby.', "")

    def make_command(self, arguments):
        return [self.furlong_binary, *arguments]

    def run_command(self, *arguments, expected_status=0):
        result = subprocess.run(
            self.make_command(arguments), capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result

    def start_program(self, command, environment=None):
        """Starts a process whose output goes to the file process.log_path."""
        log_path = self.directory / f"process-{len(self.processes)}.log"
        with log_path.open("w") as log_file:
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, env={**os.environ, **(environment or {})}
            )
        process.log_path = log_path
        self.processes.append(process)
        return process

    def start_command(self, *arguments, environment=None):
        return self.start_program(self.make_command(arguments), environment)

    def start_daemon(self, role, host, environment=None):
        return self.start_command(role, self.config_path, "--host", host, environment=environment)

    def start_cluster(self, *options):
        """Returns the process of `furlong up` once every host has a fresh price."""
        supervisor = self.start_command("up", self.config_path, *options)
        wait_for_output(supervisor, "the cluster is up")
        for host in HOST_NAMES:
            self.wait_for_fresh_price(host)
        return supervisor

    def start_tail(self, host, *arguments):
        return self.start_command("tail", "--config", self.config_path, "--host", host, *arguments)

    def wait_for_fresh_price(self, host):
        tail = self.start_tail(host)
        wait_for_output(tail, " fresh ")
        tail.terminate()
        assert tail.wait(TIMEOUT_SECONDS) == 0

    def get_processes(self, host):
        return json.loads(self.run_command("top", "--config", self.config_path, "--host", host, "--json").stdout)

    def find_process(self, host, role):
        return next((process for process in self.get_processes(host) if process["role"] == role), None)

    def get_counter(self, host, role, name):
        process = self.find_process(host, role)
        return process and process["counters"][name]

    def wait_for_standby(self):
        """Returns the names of the active publisher's host and of the standby's."""

        def find_pair():
            for active, standby in (("alpha", "beta"), ("beta", "alpha")):
                if self.get_counter(active, "publisher", "is_active"):
                    return self.get_counter(standby, "publisher", "is_standby_ready") and (active, standby)

        return wait_until(find_pair, "a standby is ready")

    def describe_exits(self):
        """The processes that have failed or were killed, each with the end of its output."""
        failed = (process for process in self.processes if process.poll())
        return [f"{each.log_path.name} has exit status {each.returncode}: {read_log(each)[-400:]}" for each in failed]

    def describe_state(self):
        """For the report of a failed test: the exits, and the nonzero counters of each process."""
        lines = self.describe_exits()
        for directory in sorted({path.parent for path in self.directory.rglob("*.segment")}):
            command = [self.furlong_binary, "top", "--directory", directory, "--json"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            for process in json.loads(result.stdout or "[]"):
                counters = " ".join(f"{name}={value}" for name, value in process["counters"].items() if value)
                lines.append(f"{directory.name} {process['role']}: {counters}")
        return "\n".join(lines)

    @classmethod
    @contextmanager
    def open_temporary(cls, furlong_binary, example_path):
        """Yields a cluster in a directory of its own, and then stops its processes and removes that."""
        with tempfile.TemporaryDirectory(prefix="cli-test-", dir="/dev/shm") as directory:
            cluster = cls(furlong_binary, example_path, Path(directory))
            try:
                yield cluster
            finally:
                cluster.stop_processes()

    def stop_processes(self):
        for process in self.processes:
            process.send_signal(signal.SIGINT)
        try:
            wait_until(lambda: all([*map(has_exited_after_continuing, self.processes)]), "every process has exited")
        finally:
            for process in self.processes:
                process.kill()
                print(process.args, read_log(process)[-6000:], sep="\n")


def read_log(process):
    """The output without the price lines of `furlong tail`, which would displace its events."""
    return re.sub(r"(?m)^\S+ +(fresh|STALE)  bid .*\n", "", process.log_path.read_text(errors="replace"))


def wait_for_output(process, text):
    def has_output():
        has_exited = process.poll() is not None
        output = process.log_path.read_text(errors="replace")
        assert text in output or not has_exited, f"the process exited without printing {text!r}: {output}"
        return text in output

    try:
        wait_until(has_output, f"{process.args} prints {text!r}")
    except AssertionError as error:
        raise AssertionError(f"{error}; its last events: {read_log(process)[-600:]}") from None
