"""What an audit runs: the workload, the hosts, their configuration file and each process's command line."""

import json
import sys
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from support.envelope import write_key_file

from furlong_scenario.hosts import FIRST_ADDRESS
from furlong_scenario.system import MILLISECOND_NS, SECOND_NS

BASE_PORT = 14600
BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"
FEED_PORTS = (15000, 15001)
FEED_GROUPS = ("239.1.0.1", "239.1.0.2")
FEEDER_NAME = "feed.feeder"
RECORDER_NAME = "server0.recorder"  # Only with the profile "mistakes". Its host is never rebooted.
UNLISTED_HOST_NAME, UNLISTED_ADDRESS = "unlisted", str(FIRST_ADDRESS + 250)  # Absent from cluster.toml.
LARGER_MAX_INSTRUMENTS = 200_000  # Of a host that restarts with another configuration.
READER_STRIDES = (1, 7, 997)  # With 40,000 instruments: all of them, 5,715 and 41.
CONFLATING_READERS = [(0, 1), (3, 2), (4, 1), (5, 0)]  # By the indexes of the host and of the reader.
FEATURES = {
    "mirror": "set network.mirror_group",
    "linked": "publish from a linked feed handler",
    "unbatched": "with linked, handlers make one publishing call for each datagram",
    "rewind": "with linked and the profile mistakes, handlers rewind at most starts and load snapshots",
    "default_timeout": "keep the default takeover_timeout, at which a takeover without a fault is allowed",
    "drift": "give the hosts' clocks different rates",
    "onload": "run the daemons under the Onload mock, so without offloads",
    "vma": "the same under the VMA mock",
}


@dataclass(frozen=True)
class Profile:
    instrument_count: int = 40_000
    rate: int = 2_000_000
    burst_rate: int = 10_000_000
    max_age_ns: int = MILLISECOND_NS
    is_sleeping: bool = False
    # Any takeover without a fault is a violation, and a shorter timeout allows one for a stall of the machine.
    takeover_timeout: str = "50ms"
    recovery_deadline_ns: int = SECOND_NS
    failover_deadline_ns: int = 500 * MILLISECOND_NS
    reader_niceness: int = 5  # Of sleeping readers: on real hosts the daemons have their own cores.
    # Only on separate machines: the error of the measured clock offsets.
    age_allowance_ns: int = 0
    has_feed_mistakes: bool = False  # The package `mistakes` replaces the feeder, the readers and their checker.

    def get_refresh_cycle_ns(self) -> int:
        return int(SECOND_NS * max(1, 8 * self.instrument_count / (0.9 * self.rate + 0.1 * self.burst_rate)))


PROFILES = {
    # The design workload with every other default. It has 19 spinning threads.
    "full": Profile(),
    # The same workload for 8 cores.
    "sleeping": Profile(max_age_ns=20 * MILLISECOND_NS, is_sleeping=True),
    # The rate of the bursts, without an interval in which to catch up.
    "peak": Profile(rate=10_000_000, max_age_ns=20 * MILLISECOND_NS, is_sleeping=True),
    # For 2 shared cores, whose scheduling cannot demonstrate the promised deadlines.
    "small": Profile(2000, 50_000, 200_000, 100 * MILLISECOND_NS, True, "500ms",
                     recovery_deadline_ns=3 * SECOND_NS, failover_deadline_ns=2 * SECOND_NS, reader_niceness=0),
    # A small market from a misbehaving feed, with the deadlines of "small".
    "mistakes": Profile(32, 1000, 1000, 20 * MILLISECOND_NS, True, "500ms", recovery_deadline_ns=3 * SECOND_NS,
                        failover_deadline_ns=2 * SECOND_NS, reader_niceness=0, has_feed_mistakes=True),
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

    def list_process_names(self) -> list[str]:
        return self.list_daemon_names() + self.list_reader_names()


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
    features: list[str] = field(default_factory=list)

    def save(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "plan.json").write_text(json.dumps(asdict(self), indent=1))
        write_key_file(directory / "cluster.key")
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

    def list_daemon_names(self) -> list[str]:
        return [name for host in self.hosts for name in host.list_daemon_names()]

    def list_reader_names(self) -> list[str]:
        return [name for host in self.hosts for name in host.list_reader_names()]

    def get_segment_path(self, host: Host) -> Path:
        return Path(self.segment_directory, host.name, "furlong-audit.segment")

    def list_feed_lines(self) -> list[str]:
        addresses = FEED_GROUPS if self.transport == "multicast" else ("0.0.0.0", "0.0.0.0")
        return [f"{address}:{port}" for address, port in zip(addresses, FEED_PORTS)]

    def format_config(self, generator_keys: str = "", has_live_feed: bool = True) -> str:
        lines = ['stream = "audit"', f'max_age = "{self.profile.max_age_ns}ns"']
        if self.profile.has_feed_mistakes:
            lines.append("user_kind_count = 3")
        if "default_timeout" not in self.features:
            lines.append(f'[failover]\ntakeover_timeout = "{self.profile.takeover_timeout}"')
        lines.append(f'[network]\ntransport = "{self.transport}"\nmtu = {self.mtu}\nkey_file = "cluster.key"')
        if "mirror" in self.features:
            lines.append('mirror_group = "239.255.70.3"')
        lines += ["[feed]", generator_keys]
        if "linked" in self.features or self.profile.has_feed_mistakes:  # Otherwise the publishers probe the feeder.
            lines.append(f'max_clock_error = "{self.profile.age_allowance_ns}ns"')
        if has_live_feed:
            lines += [f'source = "udp"\nsender_addresses = ["{self.feed_address}"]',
                      'line_a = "{}"\nline_b = "{}"'.format(*self.list_feed_lines())]
        for host in self.hosts:
            lines += [f'[[hosts]]\nname = "{host.name}"\naddress = "{host.address}"\nroles = {json.dumps(host.roles)}',
                      f'directory = "{self.segment_directory}/{host.name}"',
                      f'idle = "{"sleep" if self.profile.is_sleeping else "spin"}"']
        return "\n".join(lines) + "\n"

    def make_tool_command(self, binary_directory: Path, subcommand: str, record_path: Path) -> list[str]:
        profile = self.profile
        program = [str(binary_directory / "furlong-audit")]
        if profile.has_feed_mistakes:
            program = ["env", "OPENBLAS_NUM_THREADS=1",
                       f"PYTHONPATH={binary_directory.parent}/python:{':'.join(sys.path)}",
                       sys.executable, "-P", "-m", f"{__package__}.mistakes"]
        return [*program, subcommand, f"--record={record_path}", f"--seed={self.seed}",
                f"--instrument-count={profile.instrument_count}", f"--rate={profile.rate}",
                f"--burst-rate={profile.burst_rate}", f"--max-age-ns={profile.max_age_ns}"]

    def make_reader_options(self, name: str) -> list[str]:
        """Those that the reader `name` and its checker share."""
        if name == RECORDER_NAME:
            return ["--backtest"]
        host_name, role = name.split(".")
        host_index, reader_index = self.hosts.index(self.find_host(host_name)), int(role.removeprefix("reader"))
        return [f"--stride={READER_STRIDES[reader_index]}",
                *(["--replay-until-lapped"] if (host_index % 2, reader_index) == (1, 1) else []),
                *(["--conflate"] if (host_index, reader_index) in CONFLATING_READERS else [])]

    def is_spinning_reader(self, name: str) -> bool:
        host_name, role = name.split(".")
        host_index = self.hosts.index(self.find_host(host_name))
        return not self.profile.is_sleeping and role == f"reader{host_index % len(READER_STRIDES)}"

    def make_rewind_options(self, output_directory: Path) -> list[str]:
        return [f"--rewind-file={output_directory}/feed.rewind"] if "rewind" in self.features else []

    def make_daemon_command(self, name: str, binary_directory: Path, output_directory: Path) -> list[str]:
        """HOST.toml, while it exists, replaces cluster.toml."""
        host_name, role = name.split(".")
        own_path = output_directory / f"{host_name}.toml"
        arguments = [str(own_path if own_path.exists() else output_directory / "cluster.toml"), "--host", host_name]
        if role != "publisher" or "linked" not in self.features:
            return [f"{binary_directory}/furlong", role, *arguments]
        return [f"{binary_directory}/furlong-audit", "publish", *arguments, *self.make_rewind_options(output_directory),
                *(f"--line={line}" for line in self.list_feed_lines()), *(["--sleep"] * self.profile.is_sleeping),
                *(["--unbatched"] if "unbatched" in self.features else [])]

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
        if name == RECORDER_NAME:
            return [f"{binary_directory}/furlong", "record", f"{output_directory}/recording", "--stream=audit",
                    f"--directory={self.segment_directory}/{host_name}", "--rotate-interval=7s"]
        if not role.startswith("reader"):
            return self.make_daemon_command(name, binary_directory, output_directory)
        start_count = len(list(output_directory.glob(f"{name}.*.record")))
        record_path = output_directory / f"{name}.{boot_id}.{start_count:04}.record"
        record_path.touch()
        uses_c_library = self.profile.has_feed_mistakes and role == "reader2"
        return [*self.make_tool_command(binary_directory, "read", record_path), *self.make_reader_options(name),
                f"--directory={self.segment_directory}/{host_name}",
                *([] if self.is_spinning_reader(name) else ["--sleep"]),
                *([f"--c-library={binary_directory.parent}/src/c_api/libfurlong_c.so"] if uses_c_library else [])]

    def make_feeder_command(self, binary_directory: Path, output_directory: Path) -> list[str]:
        lines = list(zip(FEED_GROUPS, FEED_PORTS))
        if self.transport == "unicast":
            lines = [(host.address, port) for host in self.list_hosts("publisher") for port in FEED_PORTS]
        return [*self.make_tool_command(binary_directory, "feed", output_directory / "feed.sent"),
                f"--source={self.feed_address}", *(f"--destination={address}:{port}" for address, port in lines),
                *(["--sleep"] if self.profile.is_sleeping else []), *self.make_rewind_options(output_directory)]
