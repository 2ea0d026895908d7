"""What an audit runs: the workload, the hosts, their configuration file and each process's command line."""

import json
import string
import sys
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from support.envelope import write_key_file

from furlong_scenario.hosts import FIRST_ADDRESS
from furlong_scenario.system import MILLISECOND_NS, SECOND_NS

BASE_PORT, LINK_BASE_PORT = 14600, 16600
BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"
FEED_PORTS = (15000, 15001)
FEED_GROUPS = ("239.1.0.1", "239.1.0.2")
FEEDER_NAME = "feed.feeder"
RECORDER_NAME = "server0.recorder"  # With the profile "mistakes" or the feature noon. Its host is never rebooted.
RESUMER_NAME = "server0.resumer"
PARTITION_COUNT = 3
RING_SLOTS = 2**21  # Of a partition, and the default of a recovery host without partitions.
BOOK_DEPTH = 10
HOME_SITE, REMOTE_SITE = "home", "remote"
LINK_DELAY_NS = 4 * MILLISECOND_NS  # In each direction, and the declared min_link_delay.
HASH_MULTIPLIER = 0x9E3779B97F4A7C15  # docs/partitions.md
UNLISTED_HOST_NAME, UNLISTED_ADDRESS = "unlisted", str(FIRST_ADDRESS + 250)  # Absent from cluster.toml.
LARGER_MAX_INSTRUMENTS = 200_000  # Of a host that restarts with another configuration.
READER_STRIDES = (1, 7, 997)  # With 40,000 instruments: all of them, 5,715 and 41.
CONFLATING_READERS = [("pub0", 1), ("server1", 2), ("edge0", 1), ("edge1", 0)]  # With the index of the reader.
FEATURES = {
    "mirror": "set network.mirror_group",
    "linked": "publish from a linked feed handler",
    "unbatched": "with linked, handlers make one publishing call for each datagram",
    "rewind": "with linked and the profile mistakes, handlers rewind at most starts and load snapshots",
    "default_timeout": "keep the default takeover_timeout, at which a takeover without a fault is allowed",
    "drift": "give the hosts' clocks different rates",
    "onload": "run the daemons under the Onload mock, so without offloads",
    "vma": "the same under the VMA mock",
    "partitions": f"run {PARTITION_COUNT} partitions, each with the profile's workload, that every reader spans",
    "hashed": "with partitions, divide the symbols by their hash instead of by boundaries",
    "subscriptions": "the last host's readers keep changing their symbols, prefixes and partitions",
    "depth": f"add books of {BOOK_DEPTH} levels, in events of several updates",
    "sites": "add a remote site with two gateways, and put the last host there",
    "racing": "with mirror, run mirror threads; without partitions, one publisher and one receiver spin and race",
    "spans": "readers that do not conflate take their updates in spans",
    "repair": "the feeder answers the publishers' requests for lost datagrams",
    "noon": "run a recorder, and a reader that keeps restarting from a saved position and that recording",
}
REQUIRED_FEATURES = {"unbatched": "linked", "rewind": "linked", "hashed": "partitions", "racing": "mirror"}
# The package `mistakes` has no model of these.
MODEL_FEATURES = ["partitions", "subscriptions", "depth", "spans", "repair", "noon"]


def hash_text(text: str) -> int:
    """FNV-1a."""
    value = 0xCBF29CE484222325
    for byte in text.encode():
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


def find_hashed_partition(root: str) -> int:
    value = hash_text(root)
    return ((value ^ value >> 32) * HASH_MULTIPLIER % 2**64 >> 32) * PARTITION_COUNT >> 32


def split_name(name: str) -> tuple[str, str, int]:
    """A process is HOST.ROLE, or HOST.ROLE+PARTITION."""
    host_name, _, rest = name.partition(".")
    role, _, partition_text = rest.partition("+")
    return host_name, role, int(partition_text or 0)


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
    book_depth: int = 0

    def get_mean_rate(self) -> float:
        return 0.9 * self.rate + 0.1 * self.burst_rate

    def get_refresh_cycle_size(self) -> int:
        """In updates, as in feed_model.cpp."""
        refresh_size = 4 + (1 + 2 * self.book_depth if self.book_depth else 0)
        return int(max(self.get_mean_rate(), 2 * self.instrument_count * refresh_size))

    def get_refresh_cycle_ns(self) -> int:
        return int(SECOND_NS * self.get_refresh_cycle_size() / self.get_mean_rate())


PROFILES = {
    # The design workload with every other default. It has 19 spinning threads.
    "full": Profile(),
    # The same workload for 8 cores.
    "sleeping": Profile(max_age_ns=20 * MILLISECOND_NS, is_sleeping=True),
    # The rate of the bursts, without an interval in which to catch up.
    "peak": Profile(rate=10_000_000, max_age_ns=20 * MILLISECOND_NS, is_sleeping=True),
    # For 8 cores with any combination of features.
    "medium": Profile(6000, 250_000, 1_000_000, 20 * MILLISECOND_NS, True),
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
    site: str = ""
    partition_suffixes: list[str] = field(default_factory=lambda: [""])
    partition: int = 0  # The one whose publisher get_writer_name denotes.

    def get_writer_name(self) -> str:
        return self.list_writer_names()[self.partition if "publisher" in self.roles else 0]

    def list_writer_names(self) -> list[str]:
        if "publisher" not in self.roles:
            return [f"{self.name}.receiver"]
        return [f"{self.name}.publisher{suffix}" for suffix in self.partition_suffixes]

    def list_server_names(self) -> list[str]:
        return [f"{self.name}.recovery"] if "publisher" in self.roles or "recovery" in self.roles else []

    def list_daemon_names(self) -> list[str]:
        return self.list_writer_names() + self.list_server_names()

    def list_reader_names(self) -> list[str]:
        return [f"{self.name}.reader{index}" for index in range(len(READER_STRIDES))]

    def list_process_names(self) -> list[str]:
        return self.list_daemon_names() + self.list_reader_names()


def make_hosts(addresses: list[str], transport: str, features: list[str]) -> list[Host]:
    """Two publishers, two recovery hosts (relays too, with unicast), and a plain host for each further address.

    With sites, the recovery hosts are gateways, and the last three addresses are two remote gateways and a plain host.
    """
    has_sites = "sites" in features
    server_roles = ["recovery", *(["relay"] if transport == "unicast" else []), *(["gateway"] if has_sites else [])]
    roles = {"pub": ["publisher"], "server": server_roles, "gateway": server_roles, "edge": []}
    names = ["pub0", "pub1", "server0", "server1", *(f"edge{i}" for i in range(len(addresses) - 4 - 2 * has_sites))]
    names[-1:-1] = ["gateway0", "gateway1"] if has_sites else []
    sites = [HOME_SITE] * (len(names) - 3) + [REMOTE_SITE] * 3 if has_sites else [""] * len(names)
    suffixes = [f"+{index}" for index in range(PARTITION_COUNT)] if "partitions" in features else [""]
    return [Host(name, address, roles[name.rstrip(string.digits)], site, suffixes)
            for name, address, site in zip(names, addresses, sites)]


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

    def list_partitions(self) -> range:
        return range(PARTITION_COUNT if "partitions" in self.features else 1)

    def get_suffix(self, partition: int) -> str:
        return f"+{partition}" if "partitions" in self.features else ""

    def list_feeder_names(self) -> list[str]:
        return [FEEDER_NAME + self.get_suffix(partition) for partition in self.list_partitions()]

    def list_resumer_names(self) -> list[str]:
        return [RESUMER_NAME + self.get_suffix(index) for index in self.list_partitions() if "noon" in self.features]

    def has_recorder(self) -> bool:
        return self.profile.has_feed_mistakes or "noon" in self.features

    def list_process_names(self) -> list[str]:
        return [*(name for host in self.hosts for name in host.list_process_names()),
                *([RECORDER_NAME] if self.has_recorder() else []), *self.list_resumer_names(),
                *self.list_feeder_names()]

    def get_symbol_roots(self) -> str:
        """One letter for each partition."""
        if "hashed" not in self.features:
            return string.ascii_uppercase[:len(self.list_partitions())]
        return "".join(next(root for root in string.ascii_letters if find_hashed_partition(root) == partition)
                       for partition in self.list_partitions())

    def list_boundaries(self) -> list[str]:
        return [] if "hashed" in self.features else list(self.get_symbol_roots()[1:])

    def get_wire_name(self, partition: int) -> str:
        """The name that the partition's stream id and keys follow from, by docs/partitions.md."""
        rule_hash = PARTITION_COUNT
        for boundary in self.list_boundaries():
            rule_hash = (rule_hash * HASH_MULTIPLIER + hash_text(boundary)) % 2**64
        return f"audit+{partition}/{rule_hash | 2**63}" if "partitions" in self.features else "audit"

    def get_max_age_ns(self, host_name: str) -> int:
        is_remote = any(host.name == host_name and host.site == REMOTE_SITE for host in self.hosts)
        return self.profile.max_age_ns + (3 * LINK_DELAY_NS if is_remote else 0)

    def list_segment_paths(self, host: Host) -> list[Path]:
        """By partition. A host has no segment of a partition that it does not need."""
        return [Path(self.segment_directory, host.name, f"furlong-audit{self.get_suffix(partition)}.segment")
                for partition in self.list_partitions()]

    def list_feed_lines(self, partition: int = 0) -> list[str]:
        addresses = FEED_GROUPS if self.transport == "multicast" else ("0.0.0.0", "0.0.0.0")
        return [f"{address}:{port + 2 * partition}" for address, port in zip(addresses, FEED_PORTS)]

    def format_partitions(self) -> str:
        """Partition 1 starts on the other publisher."""
        publisher_names = [host.name for host in self.list_hosts("publisher")]
        lines = ['[[streams]]\nname = "audit"\nnumber = 1', f"partitions = {PARTITION_COUNT}",
                 f"ring_slots = {RING_SLOTS}", f"partition.1.publishers = {json.dumps(publisher_names[::-1])}"]
        if boundaries := self.list_boundaries():
            lines.append(f"partition_boundaries = {json.dumps(boundaries)}")
        if "racing" in self.features:
            lines += [f"hosts.{name}.mirror_thread = true" for name in publisher_names]
        return "\n".join(lines)

    def format_host(self, host: Host) -> str:
        is_racing = "racing" in self.features and "partitions" not in self.features
        is_sleeping = self.profile.is_sleeping and not (is_racing and host.name in ("pub0", "edge0"))
        lines = [f'[[hosts]]\nname = "{host.name}"\naddress = "{host.address}"\nroles = {json.dumps(host.roles)}',
                 *([f'site = "{host.site}"'] if host.site else []),
                 *(["mirror_thread = true"] if is_racing and "publisher" in host.roles else []),
                 f'directory = "{self.segment_directory}/{host.name}"',
                 f'idle = "{"sleep" if is_sleeping else "spin"}"']
        return "\n".join(lines)

    def format_config(self, generator_keys: str = "", has_live_feed: bool = True) -> str:
        lines = [*([] if "partitions" in self.features else ['stream = "audit"']),
                 f'max_age = "{self.profile.max_age_ns}ns"', f"book_depth = {self.profile.book_depth}"]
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
        if "partitions" in self.features:
            lines.append(self.format_partitions())
        if "sites" in self.features:
            lines += [f'[[sites]]\nname = "{REMOTE_SITE}"\nmax_age = "{self.get_max_age_ns("gateway0")}ns"',
                      f'min_link_delay = "{LINK_DELAY_NS}ns"\nlink_copies = {1 + self.seed % 2}']
        return "\n".join([*lines, *map(self.format_host, self.hosts)]) + "\n"

    def make_tool_command(self, binary_directory: Path, subcommand: str, record_path: Path,
                          partition: int = 0) -> list[str]:
        """The name of record_path starts with that of its host."""
        profile = self.profile
        program = [str(binary_directory / "furlong-audit")]
        if profile.has_feed_mistakes:
            program = ["env", "OPENBLAS_NUM_THREADS=1",
                       f"PYTHONPATH={binary_directory.parent}/python:{':'.join(sys.path)}",
                       sys.executable, "-P", "-m", f"{__package__}.mistakes"]
        return [*program, subcommand, f"--record={record_path}", f"--seed={self.seed + partition}",
                f"--instrument-count={profile.instrument_count}", f"--rate={profile.rate}",
                f"--burst-rate={profile.burst_rate}", f"--symbol-root={self.get_symbol_roots()[partition]}",
                f"--max-age-ns={self.get_max_age_ns(record_path.name.split('.')[0])}",
                *([f"--book-depth={profile.book_depth}"] if profile.book_depth else [])]

    def is_changing_reader(self, name: str) -> bool:
        return "subscriptions" in self.features and name in self.hosts[-1].list_reader_names()

    def make_reader_options(self, name: str) -> list[str]:
        """Those that the reader `name` and its checker share."""
        if name == RECORDER_NAME:
            return ["--backtest"]
        host_name, role = name.split(".")
        host_index, reader_index = self.hosts.index(self.find_host(host_name)), int(role.removeprefix("reader"))
        return [f"--stride={1 if self.is_changing_reader(name) else READER_STRIDES[reader_index]}",
                *(["--replay-until-lapped"] if (host_index % 2, reader_index) == (1, 1) else []),
                *(["--conflate"] if (host_name, reader_index) in CONFLATING_READERS else [])]

    def is_spinning_reader(self, name: str) -> bool:
        host_name, role = name.split(".")
        host_index = self.hosts.index(self.find_host(host_name))
        return not self.profile.is_sleeping and role == f"reader{host_index % len(READER_STRIDES)}"

    def make_rewind_options(self, output_directory: Path) -> list[str]:
        return [f"--rewind-file={output_directory}/feed.rewind"] if "rewind" in self.features else []

    def make_daemon_command(self, name: str, binary_directory: Path, output_directory: Path) -> list[str]:
        """HOST.toml, while it exists, replaces cluster.toml."""
        host_name, role, partition = split_name(name)
        own_path = output_directory / f"{host_name}.toml"
        arguments = [str(own_path if own_path.exists() else output_directory / "cluster.toml"), "--host", host_name]
        if role == "publisher" and "partitions" in self.features:
            arguments.append(f"--stream=audit+{partition}")
        if role != "publisher" or "linked" not in self.features:
            return [f"{binary_directory}/furlong", role, *arguments]
        return [f"{binary_directory}/furlong-audit", "publish", *arguments, *self.make_rewind_options(output_directory),
                *(f"--line={line}" for line in self.list_feed_lines(partition)),
                *(["--sleep"] * self.profile.is_sleeping), *(["--unbatched"] if "unbatched" in self.features else [])]

    def make_command(self, name: str, binary_directory: Path, output_directory: Path, boot_id: str) -> list[str]:
        """The command line of the process `name`, which is HOST.ROLE.

        Each start of a reader has its own record, whose times HOST.BOOT_ID.clock converts to the feeder's clock.
        """
        host_name, role, partition = split_name(name)
        if role == "feeder":
            return self.make_feeder_command(binary_directory, output_directory, partition)
        if host_name == UNLISTED_HOST_NAME:
            options = ["--sleep", "--start-delay=1ms"] if role == "feed" else ["--host", host_name]
            return [f"{binary_directory}/furlong", role, f"{output_directory}/{name}.toml", *options]
        if name == RECORDER_NAME:
            return [f"{binary_directory}/furlong", "record", f"{output_directory}/recording", "--stream=audit",
                    f"--directory={self.segment_directory}/{host_name}", "--rotate-interval=7s"]
        if role == "resumer":
            suffix = self.get_suffix(partition)
            replay_path = output_directory / f"{name}.{boot_id}.{len(list(output_directory.glob('*.replay')))}.replay"
            return [*self.make_tool_command(binary_directory, "resume", replay_path, partition),
                    f"--stream=audit{suffix}", f"--recording={output_directory}/recording{suffix}",
                    f"--directory={self.segment_directory}/{host_name}"]
        if not role.startswith("reader"):
            return self.make_daemon_command(name, binary_directory, output_directory)
        start_count = len(list(output_directory.glob(f"{name}.*.record")))
        record_path = output_directory / f"{name}.{boot_id}.{start_count:04}.record"
        record_path.touch()
        uses_c_library = self.profile.has_feed_mistakes and role == "reader2"
        options = self.make_reader_options(name)
        return [*self.make_tool_command(binary_directory, "read", record_path), *options,
                f"--directory={self.segment_directory}/{host_name}", f"--symbol-roots={self.get_symbol_roots()}",
                *(["--spans"] if "spans" in self.features and "--conflate" not in options else []),
                *(["--change-subscription"] if self.is_changing_reader(name) else []),
                *([] if self.is_spinning_reader(name) else ["--sleep"]),
                *([f"--c-library={binary_directory.parent}/src/c_api/libfurlong_c.so"] if uses_c_library else [])]

    def make_feeder_command(self, binary_directory: Path, output_directory: Path, partition: int) -> list[str]:
        lines = list(zip(FEED_GROUPS, FEED_PORTS))
        if self.transport == "unicast":
            lines = [(host.address, port) for host in self.list_hosts("publisher") for port in FEED_PORTS]
        record_path = output_directory / f"feed.sent{self.get_suffix(partition)}"
        return [*self.make_tool_command(binary_directory, "feed", record_path, partition),
                f"--source={self.feed_address}", f"--stream={self.get_wire_name(partition)}",
                *(["--offer-repair"] if "repair" in self.features else []),
                *(f"--destination={address}:{port + 2 * partition}" for address, port in lines),
                *(["--sleep"] if self.profile.is_sleeping else []), *self.make_rewind_options(output_directory)]
