"""Runs a plan's processes on hosts that are network and time namespaces on one bridge."""

import json
import os
import random
import re
import signal
import subprocess
import time
import uuid
from contextlib import suppress
from dataclasses import replace
from ipaddress import IPv4Address
from pathlib import Path

from furlong_scenario import hosts
from furlong_scenario.system import SECOND_NS, get_time_ns, run_command

from .plan import BOOT_ID_PATH, FEEDER_NAME, UNLISTED_ADDRESS, UNLISTED_HOST_NAME, Host, Plan
from .sites import connect_sites

START_TIMEOUT_S = EXIT_TIMEOUT_S = 30
DRIFT_PPM = 99  # Faster or slower, so that two hosts differ by almost the default clock_drift_ppm.
CLOCK_SPAN_NS = 10**6 * SECOND_NS  # Between the two lines of a clock file.
FEEDER_NICENESS = -15


def read_steal_time_ns() -> int:
    """The mean time for which the hypervisor has withheld each CPU that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0] in names) * SECOND_NS // os.sysconf("SC_CLK_TCK") // len(names)


def raise_priority(process_id: int) -> None:
    """For a session leader. Without CAP_SYS_NICE, it has only the equal CPU share that its own autogroup gives it."""
    with suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, process_id, FEEDER_NICENESS)
        Path(f"/proc/{process_id}/autogroup").write_text(str(FEEDER_NICENESS))


class Cluster:
    def __init__(self, plan: Plan, binary_directory: Path, output_directory: Path) -> None:
        self.plan = plan
        self.binary_directory = binary_directory
        self.output_directory = output_directory
        self.processes: dict[str, subprocess.Popen] = {}
        self.emulated_hosts: dict[str, hosts.Host] = {}
        self.boot_ids: dict[str, str] = {}
        self.drifts_ppm: dict[str, int] = {}
        self.random = random.Random(plan.seed)

    def create_hosts(self) -> None:
        addresses = {"feed": self.plan.feed_address, UNLISTED_HOST_NAME: UNLISTED_ADDRESS,
                     **{host.name: host.address for host in self.plan.hosts}}
        for name, address in addresses.items():
            index = int(IPv4Address(address)) - int(hosts.FIRST_ADDRESS)
            self.emulated_hosts[name] = hosts.create_host(name, index, True, 0, Path(self.plan.segment_directory, name))
            self.replace_clock(name)
        hosts.connect_hosts(list(self.emulated_hosts.values()))
        # A link with a long queue, through which a fault can divert packets.
        hosts.run_ip_commands(["link add slow_in up type veth peer name slow_out", "link set slow_out up"])
        run_command(["tc", "qdisc", "add", "dev", "slow_in", "root", "tbf", "rate", str(self.plan.profile.rate * 50),
                     "burst", "128k", "latency", "200ms"])
        if "sites" in self.plan.features:
            for command in connect_sites(self.plan, self.emulated_hosts, self.binary_directory):
                # It exits while its output has no carrier. The loop ends with the sandbox.
                subprocess.Popen(["sh", "-c", 'while true; do "$@" 2>/dev/null; sleep 0.01; done', "sh", *command])

    def get_port_name(self, host_name: str) -> str:
        return self.emulated_hosts[host_name].port_name

    def replace_clock(self, host_name: str) -> None:
        """Gives the processes that start from now on another monotonic clock and boot id, as a reboot does."""
        offset_ns = 0 if host_name == "feed" else self.random.randrange(100_000) * SECOND_NS
        has_drift = "drift" in self.plan.features and host_name != "feed"
        drift_ppm = self.drifts_ppm[host_name] = self.random.choice([-DRIFT_PPM, DRIFT_PPM]) if has_drift else 0
        self.emulated_hosts[host_name] = replace(self.emulated_hosts[host_name], clock_offset_ns=offset_ns,
                                                 time_namespace=hosts.create_time_namespace(offset_ns))
        boot_id = self.boot_ids[host_name] = str(uuid.uuid4())
        (self.output_directory / f"{host_name}.{boot_id}.boot_id").write_text(f"{boot_id}\n")
        host_time_ns = ((now_ns := get_time_ns()) + offset_ns) * (10**6 + drift_ppm) // 10**6
        self.write_clock_file(host_name, boot_id, now_ns, host_time_ns - now_ns, drift_ppm)

    def write_clock_file(self, host_name: str, clock_name: str, time_ns: int, offset_ns: int,
                         drift_ppm: int = 0) -> None:
        """The clock is offset_ns ahead of the feeder's at time_ns, and faster by drift_ppm."""
        end_offset_ns = offset_ns + CLOCK_SPAN_NS * drift_ppm // 10**6
        (self.output_directory / f"{host_name}.{clock_name}.clock").write_text(
            f"{time_ns + offset_ns} {offset_ns}\n{time_ns + CLOCK_SPAN_NS + end_offset_ns} {end_offset_ns}\n")

    def wrap_command(self, host_name: str, command: list[str], is_daemon: bool = False) -> list[str]:
        libraries = [f"{name}_mock" for name in ("onload", "vma") if is_daemon and name in self.plan.features]
        libraries += ["clock_drift"] if self.drifts_ppm[host_name] else []
        preload = " ".join(f"{self.binary_directory.parent}/mocks/lib{name}.so" for name in libraries)
        return self.emulated_hosts[host_name].wrap_command([
            "unshare", "--mount", "sh", "-c", f'mount --bind "$0" {BOOT_ID_PATH} && exec "$@"',
            f"{self.output_directory}/{host_name}.{self.boot_ids[host_name]}.boot_id",
            "env", f"LD_PRELOAD={preload}", f"AUDIT_CLOCK_DRIFT_PPM={self.drifts_ppm[host_name]}", *command])

    def make_command(self, name: str) -> list[str]:
        host_name = name.split(".")[0]
        command = self.plan.make_command(name, self.binary_directory, self.output_directory, self.boot_ids[host_name])
        is_sleeping_reader = "read" in command and "--sleep" in command
        priority = ["nice", "-n", str(self.plan.profile.reader_niceness)] if is_sleeping_reader else []
        return [*priority, *self.wrap_command(host_name, command, name in self.plan.list_daemon_names())]

    def start_process(self, name: str) -> None:
        # The Python feeder stands for another machine. If it waits for a CPU for max_age, readers are correctly stale.
        has_priority = name == FEEDER_NAME and self.plan.profile.has_feed_mistakes
        with (self.output_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(self.make_command(name), stdin=subprocess.DEVNULL, stdout=log,
                                                    stderr=log, start_new_session=has_priority)
        if has_priority:
            raise_priority(self.processes[name].pid)

    def wait_for_interpreters(self) -> None:
        """Python readers take seconds to start on two cores, which is no part of the product's recovery."""
        deadline_s = time.monotonic() + START_TIMEOUT_S
        for name in self.plan.list_reader_names() if self.plan.profile.has_feed_mistakes else []:
            path = max(self.output_directory.glob(f"{name}.*.record"), key=lambda candidate: candidate.suffixes[-2])
            while path.stat().st_size == 0 and time.monotonic() < deadline_s:
                time.sleep(0.01)

    def write_config(self, text: str) -> None:
        new_path = self.output_directory / "cluster.new"
        new_path.write_text(text)
        new_path.replace(new_path.with_suffix(".toml"))

    def send_signal(self, name: str, signal_number: int) -> None:
        self.processes[name].send_signal(signal_number)

    def end_processes(self, names: list[str], signal_number: int) -> list[str]:
        """Returns a description of each process that ended in another way than the signal asks for."""
        processes = {name: self.processes.pop(name) for name in names}
        for process in processes.values():
            process.send_signal(signal_number)
        expected_status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
        return [f"{name} exit_status={process.returncode}" for name, process in processes.items()
                if process.wait(EXIT_TIMEOUT_S) != expected_status]

    def list_exited_processes(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def run_furlong(self, host: Host, *arguments: str) -> subprocess.CompletedProcess:
        """For the host's partition."""
        command = [f"{self.binary_directory}/furlong", *arguments, f"{self.output_directory}/cluster.toml",
                   "--host", host.name, f"--stream=audit{self.plan.get_suffix(host.partition)}"]
        return subprocess.run(self.wrap_command(host.name, command), capture_output=True, text=True, check=False)

    def request_handover(self, host: Host) -> None:
        if "linked" in self.plan.features:
            self.send_signal(host.get_writer_name(), signal.SIGUSR1)
        else:
            self.run_furlong(host, "handover")

    def get_publisher_role(self, host: Host) -> str:
        """Either "active", "standby", "standby, not ready" or "", as `furlong top` shows it."""
        report = self.run_furlong(host, "top", "--once", "--interval=10ms", "--config").stdout
        match = re.search(r"\b(active|standby, not ready|standby)\b", report)
        return match[0] if match else ""

    def list_publisher_roles(self) -> list[dict[str, str]]:
        """By partition, and then by host."""
        return [{host.name: self.get_publisher_role(replace(host, partition=partition))
                 for host in self.plan.list_hosts("publisher")} for partition in self.plan.list_partitions()]

    def list_stale_causes(self, host: Host) -> list[str]:
        """Those that the host's writer has logged, in order."""
        log_text = (self.output_directory / f"{host.get_writer_name()}.log").read_text()
        return re.findall(r"readers are not live.* reason=(\w+)", log_text)

    def wait_for_publishers(self, timeout_ns: int) -> list[list[str]]:
        """Returns each partition's active publisher's host and its standby's, or nothing after the timeout."""
        deadline_ns = get_time_ns() + timeout_ns
        while get_time_ns() < deadline_ns:
            partition_roles = self.list_publisher_roles()
            if all(sorted(roles.values()) == ["active", "standby"] for roles in partition_roles):
                return [sorted(roles, key=roles.get) for roles in partition_roles]
            time.sleep(0.05)
        return []

    def record_resources(self) -> None:
        with (self.output_directory / "resources.jsonl").open("a") as file:
            for name, process in self.processes.items():
                directory = Path(f"/proc/{process.pid}")
                sizes = re.findall(r"(VmSize|RssAnon):\s+(\d+)", (directory / "status").read_text())
                sample = {"name": name, "process_id": process.pid, "time_ns": get_time_ns(),
                          "descriptor_count": len(os.listdir(directory / "fd")),
                          "writable_segment_count": len(re.findall(r" rw.s .*\.(?:segment|old)\b",
                                                                   (directory / "maps").read_text())),
                          "thread_count": len(os.listdir(directory / "task")),
                          "socket_count": sum(path.is_socket() for path in (directory / "fd").iterdir()),
                          **{f"{key}_kib": int(value) for key, value in sizes}}
                print(json.dumps(sample), file=file)
            file_names = [name for host in self.plan.hosts
                          for _, _, names in os.walk(Path(self.plan.segment_directory, host.name)) for name in names]
            sample = {"name": "tmpfs", "process_id": 0, "time_ns": get_time_ns(),
                      "steal_time_ns": read_steal_time_ns(),
                      "file_count": sum(not name.endswith(".old") for name in file_names),
                      "world_accessible_count": sum(path.stat().st_mode & 0o7 != 0 for path in
                                                    Path(self.plan.segment_directory).glob("*/*.segment"))}
            print(json.dumps(sample), file=file)
