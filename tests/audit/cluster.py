"""Runs a plan's processes on hosts that are network and time namespaces on one bridge."""

import json
import os
import random
import re
import signal
import subprocess
import time
import uuid
from pathlib import Path

from .plan import BOOT_ID_PATH, SECOND_NS, UNLISTED_ADDRESS, UNLISTED_HOST_NAME, Plan, get_time_ns

# The driver runs in these namespaces, so that it uses no interface of the machine and nothing outlives it.
SANDBOX_COMMAND = ["setpriv", "--pdeathsig=KILL", "unshare", *([] if os.geteuid() == 0 else ["--map-root-user"]),
                   "--net", "--pid", "--mount-proc", "--kill-child"]
EXIT_TIMEOUT_S = 30


def run_command(*arguments: str, input_text: str | None = None) -> str:
    return subprocess.run(arguments, input=input_text, text=True, check=True, stdout=subprocess.PIPE).stdout


def read_steal_time_ns() -> int:
    """The mean time for which the hypervisor has withheld each CPU that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0] in names) * SECOND_NS // os.sysconf("SC_CLK_TCK") // len(names)


class Cluster:
    def __init__(self, plan: Plan, binary_directory: Path, output_directory: Path) -> None:
        self.plan = plan
        self.binary_directory = binary_directory
        self.output_directory = output_directory
        self.processes: dict[str, subprocess.Popen] = {}
        # By host: the process ids that hold its namespaces. That of the time namespace also names its boot.
        self.network_holder_ids: dict[str, str] = {}
        self.boot_ids: dict[str, str] = {}
        self.random = random.Random(plan.seed)
        self.holders: list[subprocess.Popen] = []

    def create_hosts(self) -> None:
        Path(self.plan.segment_directory).mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "huge=within_size", "audit", self.plan.segment_directory)
        run_command("ip", "link", "add", "switch", "up", "type", "bridge", "mcast_snooping", "0")
        # A link with a long queue, through which a fault can divert packets.
        run_command("ip", "-batch", "-", input_text="link add slow_in type veth peer name slow_out\n"
                                                    "link set slow_in up\nlink set slow_out up\n")
        run_command("tc", "qdisc", "add", "dev", "slow_in", "root", "tbf", "rate", str(self.plan.profile.rate * 50),
                    "burst", "128k", "latency", "200ms")
        self.create_host("feed", self.plan.feed_address)
        self.create_host(UNLISTED_HOST_NAME, UNLISTED_ADDRESS)
        for host in self.plan.hosts:
            self.create_host(host.name, host.address)

    def start_holder(self, *unshare_options: str) -> str:
        """Returns the id of a process that keeps new namespaces."""
        holder = subprocess.Popen(["unshare", *unshare_options, "--fork", "sh", "-c", "echo $$; exec sleep infinity"],
                                  stdout=subprocess.PIPE, text=True)
        self.holders.append(holder)
        return holder.stdout.readline().strip()

    def replace_clock(self, host_name: str) -> None:
        """Gives the processes that start from now on another monotonic clock and boot id, as a reboot does."""
        offset_s = 0 if host_name == "feed" else self.random.randrange(100_000)
        boot_id = self.boot_ids[host_name] = self.start_holder("--mount", "--time", f"--monotonic={offset_s}")
        boot_id_path = self.output_directory / f"{host_name}.{boot_id}.boot_id"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        run_command(*self.make_prefix(host_name), "mount", "--bind", str(boot_id_path), BOOT_ID_PATH)
        (self.output_directory / f"{host_name}.{boot_id}.clock").write_text(f"0 {offset_s * SECOND_NS}\n")

    def make_prefix(self, host_name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.network_holder_ids[host_name]}/ns/net",
                f"--target={self.boot_ids[host_name]}", "--time", "--mount", "--no-fork"]

    def create_host(self, name: str, address: str) -> None:
        process_id = self.network_holder_ids[name] = self.start_holder("--net")
        self.replace_clock(name)
        run_command("ip", "link", "add", name, "up", "master", "switch", "type", "veth", "peer", "name", "eth0",
                    "netns", process_id)
        run_command(*self.make_prefix(name), "ip", "-batch", "-", input_text=(
            f"link set lo up\naddress add {address}/24 dev eth0\nlink set eth0 up\nroute add 224.0.0.0/4 dev eth0\n"))

    def start_process(self, name: str) -> None:
        host_name = name.split(".")[0]
        command = self.plan.make_command(name, self.binary_directory, self.output_directory, self.boot_ids[host_name])
        is_sleeping_reader = "read" in command and "--sleep" in command
        priority = ["nice", "-n", str(self.plan.profile.reader_niceness)] if is_sleeping_reader else []
        with (self.output_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([*priority, *self.make_prefix(host_name), *command],
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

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

    def run_furlong(self, host_name: str, *arguments: str) -> subprocess.CompletedProcess:
        return subprocess.run([*self.make_prefix(host_name), self.binary_directory / "furlong", *arguments,
                               self.output_directory / "cluster.toml", "--host", host_name],
                              capture_output=True, text=True, check=False)

    def get_publisher_roles(self) -> dict[str, str]:
        """By host: "active", "standby", "standby, not ready" or "", as `furlong top` shows it."""
        reports = {host.name: self.run_furlong(host.name, "top", "--once", "--interval=10ms", "--config").stdout
                   for host in self.plan.list_hosts("publisher")}
        matches = {name: re.search(r"\b(active|standby, not ready|standby)\b", text) for name, text in reports.items()}
        return {name: match[0] if match else "" for name, match in matches.items()}

    def wait_for_publishers(self, timeout_ns: int) -> list[str]:
        """Returns the active publisher's host and the standby's, or nothing if there is no such pair in time."""
        deadline_ns = get_time_ns() + timeout_ns
        while get_time_ns() < deadline_ns:
            roles = self.get_publisher_roles()
            if sorted(roles.values()) == ["active", "standby"]:
                return sorted(roles, key=roles.get)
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
            usage = os.statvfs(self.plan.segment_directory)
            sample = {"name": "tmpfs", "process_id": 0, "time_ns": get_time_ns(),
                      "steal_time_ns": read_steal_time_ns(), "file_count": usage.f_files - usage.f_ffree,
                      "world_accessible_count": sum(path.stat().st_mode & 0o7 != 0 for path in
                                                    Path(self.plan.segment_directory).glob("*/*.segment"))}
            print(json.dumps(sample), file=file)
