"""Emulated hosts: a network namespace on a bridge, a tmpfs and a skewed monotonic clock for each."""

import os
import resource
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path

from .system import CLONE_NEWNET, CLONE_NEWTIME, SECOND_NS, call_libc, mount_tmpfs, run_command

FIRST_ADDRESS = IPv4Address("10.70.0.1")
PREFIX_LENGTH = 16
SUBNET = f"{FIRST_ADDRESS - 1}/{PREFIX_LENGTH}"
LINK_BURST_BYTES = 256 << 10  # Above the size of a batch of datagrams, which therefore stays whole.
LINK_QUEUE_DURATION = "10ms"


@dataclass(frozen=True)
class Host:
    name: str
    index: int
    is_server: bool  # Other hosts send to it.
    clock_offset_ns: int  # Its monotonic clocks minus the oracle's.
    directory: Path
    network_namespace: str
    time_namespace: str
    mtu: int

    @property
    def address(self) -> str:
        return str(FIRST_ADDRESS + self.index)

    @property
    def mac_address(self) -> str:
        return "02:00:" + (FIRST_ADDRESS + self.index).packed.hex(":")

    @property
    def port_name(self) -> str:
        """The bridge's end of this host's link."""
        return f"port{self.index}"

    def wrap_command(self, command: Sequence[str]) -> list[str]:
        """Return a command that executes `command` on this host, without a further fork."""
        return ["nsenter", f"--net={self.network_namespace}", f"--time={self.time_namespace}", "--", *command]

    def wipe_directory(self) -> None:
        """Replace the shared memory with an empty one. The host's processes must have ended."""
        call_libc("umount2", bytes(self.directory), 2)  # MNT_DETACH
        mount_tmpfs(self.directory, uses_huge_pages=True)


def hold_namespace(name: str) -> str:
    """Keep this process's namespace alive and return a path by which other processes can enter it."""
    return f"/proc/{os.getpid()}/fd/{os.open(f'/proc/self/ns/{name}', os.O_RDONLY)}"


def create_time_namespace(clock_offset_ns: int) -> str:
    """The caller must have one thread, and stays in its own namespace."""
    with open("/proc/self/ns/time") as own_time:
        call_libc("unshare", CLONE_NEWTIME)
        offsets_path = Path("/proc/self/timens_offsets")
        _, seconds, nanoseconds = offsets_path.read_text().split()[:3]  # The caller's own offset.
        offset_ns = int(seconds) * SECOND_NS + int(nanoseconds) + clock_offset_ns
        offsets_path.write_text("monotonic {} {}".format(*divmod(offset_ns, SECOND_NS)))
        namespace = hold_namespace("time_for_children")
        call_libc("setns", own_time.fileno(), CLONE_NEWTIME)
    return namespace


def create_host(name: str, index: int, is_server: bool, clock_offset_ns: int, directory: Path, mtu: int = 1500) -> Host:
    """Create the namespaces and the tmpfs. The caller must have one thread, and stays in its own namespaces."""
    with open("/proc/self/ns/net") as own_network:
        call_libc("unshare", CLONE_NEWNET)
        namespaces = hold_namespace("net"), create_time_namespace(clock_offset_ns)
        call_libc("setns", own_network.fileno(), CLONE_NEWNET)
    mount_tmpfs(directory, uses_huge_pages=True)
    return Host(name, index, is_server, clock_offset_ns, directory, *namespaces, mtu)


def run_ip_commands(commands: Sequence[str], host: Host | None = None) -> None:
    command = ["ip", "-batch", "-"]
    run_command(host.wrap_command(command) if host else command, "\n".join(commands) + "\n")


def configure_interface(host: Host, hosts: Sequence[Host]) -> None:
    # Permanent entries, because all namespaces share the kernel's limit on learned ones (1,024 by default).
    peers = [peer for peer in hosts if peer is not host and (host.is_server or peer.is_server)]
    commands = [
        "link set lo up",
        "link set eth0 addrgenmode none",
        "link set eth0 up",
        f"address add {host.address}/{PREFIX_LENGTH} dev eth0",
        "route add 224.0.0.0/4 dev eth0",
        *(f"neighbour add {peer.address} lladdr {peer.mac_address} dev eth0 nud permanent" for peer in peers),
    ]
    run_ip_commands(commands, host)


def get_link_commands(host: Host, interface: str, port_name: str, mac_address: str) -> list[str]:
    """Return the `ip` commands that give the host an interface whose other end is a port of the bridge."""
    return [
        f"link add {port_name} mtu {host.mtu} master switch type veth "
        f"peer name {interface} mtu {host.mtu} address {mac_address} netns {host.network_namespace}",
        f"link set {port_name} addrgenmode none",
        f"link set {port_name} up",
    ]


def create_bridge() -> None:
    """It floods multicast, so that delivery does not depend on an IGMP querier or on membership timers."""
    for setting_path in Path("/proc/sys/net/bridge").glob("bridge-nf-call-*"):
        setting_path.write_text("0")
    run_ip_commands(
        ["link add switch type bridge mcast_snooping 0", "link set switch addrgenmode none", "link set switch up"]
    )


def connect_hosts(hosts: Sequence[Host]) -> None:
    """Attach every host to one bridge in this process's network namespace."""
    create_bridge()
    run_ip_commands(
        [command for host in hosts for command in get_link_commands(host, "eth0", host.port_name, host.mac_address)]
    )
    # Static entries keep the bridge from flooding unicast to a host that has been silent.
    entries = "".join(f"fdb replace {host.mac_address} dev {host.port_name} master static\n" for host in hosts)
    run_command(["bridge", "-batch", "-"], entries)
    with ThreadPoolExecutor(max_workers=8) as executor:
        list(executor.map(lambda host: configure_interface(host, hosts), hosts))


def limit_link(host: Host, send_bytes_per_second: float | None, receive_bytes_per_second: float | None) -> None:
    """Each direction gets one queue for all of its traffic, and drops what that cannot hold."""

    def make_command(interface: str, bytes_per_second: float) -> list[str]:
        bucket = f"rate {8 * bytes_per_second:.0f}bit burst {LINK_BURST_BYTES} latency {LINK_QUEUE_DURATION}"
        return f"tc qdisc add dev {interface} root tbf {bucket}".split()

    if send_bytes_per_second:
        run_command(host.wrap_command(make_command("eth0", send_bytes_per_second)))
    if receive_bytes_per_second:
        run_command(make_command(host.port_name, receive_bytes_per_second))


def run_on_new_hosts(host_count: int, command: Sequence[str], directory: Path) -> int:
    """Return the exit status of `command`, whose threads enter the hosts by the paths in its option --namespaces."""
    hosts = [create_host(f"host{index}", index, index == 0, 0, directory / str(index)) for index in range(host_count)]
    connect_hosts(hosts)
    return subprocess.run([*command, "--namespaces", ",".join(host.network_namespace for host in hosts)]).returncode


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_receive_buffer_drop_count(host: Host) -> int:
    """Return how many UDP receives, each up to 64 datagrams, met a full socket buffer on the host."""
    lines = run_command(host.wrap_command(["cat", "/proc/self/net/snmp"])).splitlines()
    names, values = (line.split() for line in lines if line.startswith("Udp:"))
    return int(values[names.index("RcvbufErrors")])
