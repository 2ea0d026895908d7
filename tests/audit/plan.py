"""What an audit runs: the workload, the hosts, their configuration file and each process's command line."""

import json
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path

BASE_PORT = 14600
BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"
FEED_PORTS = (15000, 15001)
FEED_GROUPS = ("239.1.0.1", "239.1.0.2")
FEEDER_NAME = "feed.feeder"
UNLISTED_HOST_NAME, UNLISTED_ADDRESS = "unlisted", "10.9.0.251"  # Absent from cluster.toml.
READER_STRIDES = (1, 7, 997)  # With 40,000 instruments: all of them, 5,715 and 41.
SECOND_NS = 10**9
MILLISECOND_NS = 10**6


def get_time_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


@dataclass(frozen=True)
class Profile:
    instrument_count: int = 40_000
    rate: int = 2_000_000
    burst_rate: int = 10_000_000
    max_age_ns: int = MILLISECOND_NS
    is_sleeping: bool = False
    # Any takeover without a fault is a violation, and a shorter timeout allows one for a stall of the machine.
    extra_config: str = '[failover]\ntakeover_timeout = "50ms"\n'
    recovery_deadline_ns: int = SECOND_NS
    failover_deadline_ns: int = 500 * MILLISECOND_NS
    reader_niceness: int = 5  # Of sleeping readers: on real hosts the daemons have their own cores.
    # Only where the feed crosses a real network: its delay, and the error of the measured clock offsets.
    age_allowance_ns: int = 0

    def get_refresh_cycle_ns(self) -> int:
        return int(SECOND_NS * max(1, 8 * self.instrument_count / (0.9 * self.rate + 0.1 * self.burst_rate)))


PROFILES = {
    # The brief's workload with every other default. It has 15 spinning threads.
    "full": Profile(),
    # The same workload for 8 cores.
    "sleeping": Profile(max_age_ns=20 * MILLISECOND_NS, is_sleeping=True),
    # For 2 shared cores, whose scheduling cannot demonstrate the brief's deadlines.
    "small": Profile(2000, 50_000, 200_000, 100 * MILLISECOND_NS, True, '[failover]\ntakeover_timeout = "500ms"\n',
                     recovery_deadline_ns=3 * SECOND_NS, failover_deadline_ns=2 * SECOND_NS, reader_niceness=0),
    # For separate machines on a slow network without multicast.
    "machines": Profile(4000, 20_000, 60_000, 100 * MILLISECOND_NS, True, age_allowance_ns=10 * MILLISECOND_NS),
}


@dataclass(frozen=True)
class Host:
    name: str
    address: str
    roles: list[str]

    def get_writer_name(self) -> str:
        return f"{self.name}.{'publisher' if 'publisher' in self.roles else 'receiver'}"

    def list_daemon_names(self) -> list[str]:
        has_server = "publisher" in self.roles or "recovery" in self.roles
        return [self.get_writer_name(), *([f"{self.name}.recovery"] if has_server else [])]

    def list_reader_names(self) -> list[str]:
        return [f"{self.name}.reader{index}" for index in range(len(READER_STRIDES))]


def make_hosts(addresses: list[str], transport: str) -> list[Host]:
    """Two publishers, two recovery hosts (relays too, with unicast), and a plain host for each further address."""
    roles = {"pub": ["publisher"], "server": ["recovery", *(["relay"] if transport == "unicast" else [])], "edge": []}
    names = [("pub", 0), ("pub", 1), ("server", 0), ("server", 1), *(("edge", i) for i in range(len(addresses) - 4))]
    return [Host(f"{kind}{index}", address, roles[kind]) for (kind, index), address in zip(names, addresses)]


@dataclass(frozen=True)
class Plan:
    seed: int
    profile: Profile
    transport: str
    feed_address: str
    hosts: list[Host]
    segment_directory: str
    mtu: int = 1500

    def save(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "plan.json").write_text(json.dumps(asdict(self), indent=1))
        (directory / "cluster.toml").write_text(self.format_config())
        unlisted_hosts = [Host(UNLISTED_HOST_NAME, UNLISTED_ADDRESS, ["publisher"]),
                          *(host for host in self.hosts if "publisher" not in host.roles)]
        generator_keys = "rate = 2e4\ninstrument_count = 1000"
        (directory / "unlisted.feed.toml").write_text(
            replace(self, feed_address=UNLISTED_ADDRESS).format_config(generator_keys))
        (directory / "unlisted.publisher.toml").write_text(
            replace(self, hosts=unlisted_hosts, profile=replace(self.profile, is_sleeping=True)).format_config(
                generator_keys, has_live_feed=False))

    @staticmethod
    def load(directory: Path) -> "Plan":
        fields = json.loads((directory / "plan.json").read_text())
        fields.update(profile=Profile(**fields["profile"]), hosts=[Host(**host) for host in fields["hosts"]])
        return Plan(**fields)

    def find_host(self, name: str) -> Host:
        return next(host for host in self.hosts if host.name == name)

    def list_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if role in host.roles]

    def format_config(self, generator_keys: str = "", has_live_feed: bool = True) -> str:
        line_addresses = FEED_GROUPS if self.transport == "multicast" else ("0.0.0.0", "0.0.0.0")
        lines = ['stream = "audit"', f'max_age = "{self.profile.max_age_ns}ns"', self.profile.extra_config,
                 f'[network]\ntransport = "{self.transport}"\nmtu = {self.mtu}',
                 "[feed]", generator_keys]
        if has_live_feed:
            lines += [f'source = "udp"\nsender_addresses = ["{self.feed_address}"]',
                      f'line_a = "{line_addresses[0]}:{FEED_PORTS[0]}"',
                      f'line_b = "{line_addresses[1]}:{FEED_PORTS[1]}"']
        for host in self.hosts:
            lines += [f'[[hosts]]\nname = "{host.name}"\naddress = "{host.address}"\nroles = {json.dumps(host.roles)}',
                      f'directory = "{self.segment_directory}/{host.name}"',
                      f'idle = "{"sleep" if self.profile.is_sleeping else "spin"}"']
        return "\n".join(lines) + "\n"

    def make_tool_command(self, binary_directory: Path, subcommand: str, record_path: Path) -> list[str]:
        profile = self.profile
        return [str(binary_directory / "furlong-audit"), subcommand, f"--record={record_path}", f"--seed={self.seed}",
                f"--instrument-count={profile.instrument_count}", f"--rate={profile.rate}",
                f"--burst-rate={profile.burst_rate}", f"--max-age-ns={profile.max_age_ns}"]

    def make_reader_options(self, name: str) -> list[str]:
        """Those that the reader `name` and its checker share."""
        host_name, role = name.split(".")
        is_recorder = self.hosts.index(self.find_host(host_name)) % 2 == 1 and role == "reader1"
        return [f"--stride={READER_STRIDES[int(role.removeprefix('reader'))]}",
                *(["--replay-until-lapped"] if is_recorder else [])]

    def make_command(self, name: str, binary_directory: Path, output_directory: Path, boot_id: str) -> list[str]:
        """The command line of the process `name`, which is HOST.ROLE.

        Each start of a reader has its own record, whose times HOST.BOOT_ID.clock converts to the feeder's clock.
        """
        host_name, role = name.split(".")
        if name == FEEDER_NAME:
            return self.make_feeder_command(binary_directory, output_directory)
        if host_name == UNLISTED_HOST_NAME:
            options = ["--sleep", "--start-delay=1ms"] if role == "feed" else ["--host", host_name]
            return [f"{binary_directory}/furlong", role, f"{output_directory}/{name}.toml", *options]
        if not role.startswith("reader"):
            return [f"{binary_directory}/furlong", role, f"{output_directory}/cluster.toml", "--host", host_name]
        start_count = len(list(output_directory.glob(f"{name}.*.record")))
        record_path = output_directory / f"{name}.{boot_id}.{start_count:04}.record"
        record_path.touch()
        host_index = self.hosts.index(self.find_host(host_name))
        is_spinning = not self.profile.is_sleeping and role == f"reader{host_index % len(READER_STRIDES)}"
        return [*self.make_tool_command(binary_directory, "read", record_path), *self.make_reader_options(name),
                f"--directory={self.segment_directory}/{host_name}", *([] if is_spinning else ["--sleep"])]

    def make_feeder_command(self, binary_directory: Path, output_directory: Path) -> list[str]:
        lines = list(zip(FEED_GROUPS, FEED_PORTS))
        if self.transport == "unicast":
            lines = [(host.address, port) for host in self.list_hosts("publisher") for port in FEED_PORTS]
        return [*self.make_tool_command(binary_directory, "feed", output_directory / "feed.sent"),
                f"--source={self.feed_address}", *(f"--destination={address}:{port}" for address, port in lines),
                *(["--sleep"] if self.profile.is_sleeping else [])]
