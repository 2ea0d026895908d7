"""The network between sites: the delay and the loss of the gateways' link, and the bytes that cross it.

Unlike a fault, it is in force from before the first process starts. Nothing else passes between two sites.
"""

import json
from collections.abc import Mapping

from .hosts import Host, run_ip_commands
from .link_faults import ETHERNET_HEADER_BYTES, LINK_MARK, PROBABILITY_SCALE
from .report import Report
from .scenario import SiteLink
from .system import run_command
from .topology import Topology

TABLE_NAME = "furlong_sites"
PORT_STATES = ("addrgenmode none", "up")


class SiteNetwork:
    def __init__(self, topology: Topology, hosts: Mapping[str, Host], link: SiteLink) -> None:
        self.topology = topology
        self.hosts = hosts
        self.link = link
        self.has_sites = bool(topology.list_remote_hosts())
        self.gateways = [hosts[name] for name in topology.list_hosts("gateway")]
        self.first_byte_counts: dict[str, int] = {}

    def create_diversions(self) -> list[list[str]]:
        """Create the interfaces, and return the arguments of the furlong_impairment process that each one needs."""
        for host in self.gateways:
            suffix = f"link{host.index}"
            # With one segment allowed, the kernel splits each batch, so that single datagrams are counted and lost.
            run_ip_commands(
                [
                    f"link add in{suffix} mtu {host.mtu} gso_max_segs 1 type veth peer name out{suffix} mtu {host.mtu}",
                    *(f"link set {end}{suffix} {state}" for state in PORT_STATES for end in ("in", "out")),
                ]
            )
        options = [f"--mark={LINK_MARK}", f"--delay-ns={self.link.delay_ns}"]
        return [[f"--input=outlink{host.index}", f"--output={host.port_name}", *options] for host in self.gateways]

    def format_chain(self, name: str) -> str:
        host, group = self.hosts[name], self.topology.hosts[name]
        others = [other for other, other_group in self.topology.hosts.items() if other_group.site != group.site]

        def match_sources(names: list[str]) -> str:
            return f"ip saddr {{ {', '.join(self.hosts[other].address for other in names)} }}"

        rules = [f"{match_sources(others)} ip daddr 224.0.0.0/4 drop"]
        if "gateway" in group.roles:
            threshold = round(self.link.loss_probability * PROBABILITY_SCALE)
            gateways = [other for other in others if "gateway" in self.topology.hosts[other].roles]
            rules += [
                f"meta mark {LINK_MARK} counter name link_bytes",
                f"meta mark {LINK_MARK} numgen random mod {PROBABILITY_SCALE} >= {threshold} accept",
                f"meta mark {LINK_MARK} drop",
                f'{match_sources(gateways)} meta l4proto udp fwd to "inlink{host.index}"',
            ]
        rules.append(f"{match_sources(others)} meta l4proto udp counter name stray_bytes drop")
        hook = f'type filter hook egress device "{host.port_name}" priority 10'  # After the faults.
        return f"chain {host.port_name} {{ {hook}; {'; '.join(rules)}; }}"

    def load_ruleset(self) -> None:
        if self.has_sites:
            lines = ["counter link_bytes {}", "counter stray_bytes {}", *map(self.format_chain, self.topology.hosts)]
            run_command(["nft", "-f", "-"], "\n".join([f"table netdev {TABLE_NAME} {{", *lines, "}\n"]))

    def read_byte_counts(self) -> dict[str, int]:
        """Return IP bytes."""
        if not self.has_sites:
            return {}
        items = json.loads(run_command(["nft", "--json", "list", "counters", "table", "netdev", TABLE_NAME]))
        counters = [item["counter"] for item in items["nftables"] if "counter" in item]
        return {item["name"]: item["bytes"] - item["packets"] * ETHERNET_HEADER_BYTES for item in counters}

    def start_measurement(self) -> None:
        self.first_byte_counts = self.read_byte_counts()

    def measure_traffic(self, stream_bytes: float) -> Report:
        """stream_bytes is the UDP payload of one copy of the stream since start_measurement."""
        if not (byte_counts := self.read_byte_counts()):
            return {}
        link_bytes = byte_counts["link_bytes"] - self.first_byte_counts["link_bytes"]
        return {"link_stream_ratio": link_bytes / max(stream_bytes, 1), "stray_site_bytes": byte_counts["stray_bytes"]}


def summarize_sites(readers: list[Report], remote_hosts: list[str]) -> Report:
    """Return the figures of the worst reader of the publishers' site, and of the other sites."""
    report: Report = {}
    for prefix, is_remote in (("home_site", False), ("remote_site", True)) if remote_hosts else ():
        group = [reader for reader in readers if (reader["host"] in remote_hosts) == is_remote]
        report[f"{prefix}_gap_count"] = sum(reader["gap_count"] for reader in group)
        report[f"{prefix}_min_live_fraction"] = min((reader["live_fraction"] or 0 for reader in group), default=1)
        for key in ("p50_ns", "p99_ns", "p999_ns"):
            report[f"{prefix}_worst_{key}"] = max((reader["latency"][key] for reader in group), default=0)
    return report
