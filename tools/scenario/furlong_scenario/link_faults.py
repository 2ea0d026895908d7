"""Faults of the network, as nftables rules that the kernel switches on and off by its own clock.

A map from time to chain selects the rules in force. So an outage has its exact length on every host at once, however
late the runner is scheduled. Loss is decided in the kernel. Delay, rate limits, reordering and duplication divert the
matching packets through a furlong_impairment process.

The bridge floods on the sender's core, so per-host work limits the rate. Loss that every host shares is therefore
decided once, where a packet enters the bridge. Other rules sit at the egress to the hosts that they name, and are
consulted only for packets that were given a serial number, which happens only while some fault is in force.

No rule keeps state for a packet. The kernel resizes a dynamic set on the sender's core, for up to 6 ms at a time.
"""

import json
import os
import re
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .hosts import Host, run_ip_commands
from .scenario import FaultSeries
from .schedule import Fault
from .system import run_command
from .time_map import FAMILY_NUMBERS, add_intervals
from .topology import FEED_HOST

FORWARDED_MARK = 0xFFFF_FFFF  # Other packets have mark 0 or their serial number.
LINK_MARK = FORWARDED_MARK - 1  # After the delay between two sites.
SERIAL_BIT_COUNT = 22  # At the egress, the mark's higher bits are the index of the destination.
PROBABILITY_SCALE = 1_000_000
ETHERNET_HEADER_BYTES = 14  # Counters at an egress hook include it.
RECOVERY_PORT_OFFSET = 3
FEED_PORT_OFFSETS = (10, 11)  # Lines A and B.
LINK_PORT_OFFSET = 2000
EPHEMERAL_PORTS = "32768-60999"  # Of a new network namespace. The feed's repairs and clock probes use them.


@dataclass(frozen=True)
class LinkRule:
    """What the faults of one series do to packets that go from `sources` to `destinations`."""

    series_index: int
    series: FaultSeries = field(compare=False)
    sources: tuple[str, ...]  # Empty: any host.
    destinations: tuple[str, ...]

    @property
    def is_loss(self) -> bool:
        return self.series.kind in ("drop", "partition")


def get_direction(series: FaultSeries) -> str:
    return series.direction or ("both" if series.kind == "partition" else "in")


def list_rules(fault: Fault, host_names: Sequence[str]) -> list[LinkRule]:
    peers = fault.peers
    if fault.series.kind == "partition" and not peers:
        peers = tuple(name for name in host_names if name not in fault.targets)
    rules = []
    if get_direction(fault.series) != "out":
        rules.append(LinkRule(fault.series_index, fault.series, peers, fault.targets))
    if get_direction(fault.series) != "in":
        rules.append(LinkRule(fault.series_index, fault.series, fault.targets, peers or tuple(host_names)))
    return rules


def split_timeline(spans: Sequence[tuple[int, int, int]]) -> list[tuple[int, int, tuple[int, ...]]]:
    """Turn overlapping (start, end, value) spans into disjoint intervals, each with the sorted values in force."""
    edges = sorted(edge for start, end, value in spans if start < end for edge in ((start, 1, value), (end, 0, value)))
    values: list[int] = []
    intervals = []
    for (time, is_start, value), (next_time, _, _) in zip(edges, edges[1:]):
        if is_start:
            values.append(value)
        else:
            values.remove(value)
        if values and time < next_time:
            intervals.append((time, next_time, tuple(sorted(set(values)))))
    return intervals


def can_forward_whole_batches() -> bool:
    """Packet sockets carry UDP segmentation offload since Linux 6.2."""
    return tuple(int(part) for part in re.findall(r"[0-9]+", os.uname().release)[:2]) >= (6, 2)


class LinkFaults:
    def __init__(self, faults: Sequence[Fault], hosts: Mapping[str, Host], base_port: int, seed: int) -> None:
        self.hosts = hosts
        self.base_port = base_port
        self.seed = seed
        spans = [(fault.start_ns, fault.end_ns, rule) for fault in faults for rule in list_rules(fault, list(hosts))]
        # Loss comes first, because a diverted packet meets no further rule.
        self.rules = sorted(dict.fromkeys(rule for _, _, rule in spans), key=lambda rule: not rule.is_loss)
        rule_indexes = {rule: index for index, rule in enumerate(self.rules)}
        self.intervals = split_timeline([(start_ns, end_ns, rule_indexes[rule]) for start_ns, end_ns, rule in spans])
        self.chains = {
            indexes: f"interval{number}"
            for number, indexes in enumerate(dict.fromkeys(indexes for _, _, indexes in self.intervals))
        }
        self.diversions = {
            (rule.series_index, self.hosts[name]): rule.series
            for rule in self.rules
            if not rule.is_loss
            for name in rule.destinations
        }

    def create_diversions(self) -> list[list[str]]:
        """Create the interfaces, and return the arguments of the furlong_impairment process that each one needs."""
        commands: list[str] = []
        argument_lists: list[list[str]] = []
        for (series_index, host), series in self.diversions.items():
            suffix = f"{series_index}-{host.index}"
            # With one segment allowed, the kernel splits each batch, so that single datagrams are affected.
            limit = "" if series.kind == "delay" and can_forward_whole_batches() else "gso_max_segs 1"
            commands += [
                f"link add in{suffix} mtu {host.mtu} {limit} type veth peer name out{suffix} mtu {host.mtu}",
                *(f"link set {end}{suffix} {state}" for state in ("addrgenmode none", "up") for end in ("in", "out")),
            ]
            impairment = {
                "delay": [f"--delay-ns={series.delay_ns}"],
                "rate_limit": [
                    f"--bytes-per-second={series.bytes_per_second}",
                    f"--rate-factor={series.rate_factor}",
                    f"--queue-ns={series.delay_ns}",
                ],
                "reorder": [f"--reorder-probability={series.probability}", f"--reorder-delay-ns={series.delay_ns}"],
                "duplicate": [f"--duplicate-probability={series.probability}"],
            }[series.kind]
            route = [f"--input=out{suffix}", f"--output={host.port_name}", f"--mark={FORWARDED_MARK}"]
            argument_lists.append([*route, *impairment, f"--seed={self.seed + len(argument_lists)}"])
        if commands:
            run_ip_commands(commands)
        return argument_lists

    def is_shared_loss(self, rule: LinkRule) -> bool:
        is_correlated = rule.series.correlated or rule.series.probability == 1
        return rule.is_loss and is_correlated and self.hosts.keys() - {FEED_HOST} <= set(rule.destinations)

    def format_match(self, rule: LinkRule, traffic: Sequence[str]) -> str:
        ports = {
            "live": f"{self.base_port}",
            "recovery": f"{self.base_port + 1}-{self.base_port + 4}",
            "link": f"{self.base_port + LINK_PORT_OFFSET}-{self.base_port + LINK_PORT_OFFSET + 4}",
            "feed": ", ".join([*(str(self.base_port + offset) for offset in FEED_PORT_OFFSETS), EPHEMERAL_PORTS]),
        }
        match = f"udp dport {{ {', '.join(ports[kind] for kind in set(traffic))} }}"
        if rule.series.group:
            match += f" ip daddr {rule.series.group}"
        if rule.sources:
            match += f" ip saddr {{ {', '.join(self.hosts[name].address for name in rule.sources)} }}"
        return match

    def format_loss_draw(self, rule: LinkRule, mark: str) -> str:
        """`mark` is an expression for the serial number with the index of the destination."""
        if rule.series.probability == 1:
            return ""
        key = f"meta mark & {2**SERIAL_BIT_COUNT - 1}" if rule.series.correlated else mark
        seed = (self.seed + rule.series_index) % 2**32
        threshold = max(round(rule.series.probability * PROBABILITY_SCALE), 1)
        return f"jhash {key} mod {PROBABILITY_SCALE} seed {seed} < {threshold}"

    def format_ingress_rule(self, rule: LinkRule) -> str:
        """Drop shared loss. Count a live packet once if the egress to any of its destinations will drop it."""
        if self.is_shared_loss(rule):
            match = f"{self.format_match(rule, rule.series.traffic)} {self.format_loss_draw(rule, 'meta mark')}"
            return f"{match} counter name series{rule.series_index} goto lose"
        return "; ".join(
            f"{self.format_loss_draw(rule, f'meta mark | {host.index << SERIAL_BIT_COUNT}')} "
            f"{self.format_match(rule, ['live'])} ip saddr != {host.address} "
            f"ip daddr {{ {host.address}, 224.0.0.0/4 }} counter name distinct_lost accept"
            for host in (self.hosts[name] for name in rule.destinations)
        )

    def format_egress_rule(self, rule: LinkRule) -> str:
        match = self.format_match(rule, rule.series.traffic)
        counter = f"counter name series{rule.series_index}"
        hosts = [self.hosts[name] for name in rule.destinations]
        if rule.is_loss:
            ports = ", ".join(host.port_name for host in hosts)
            return f"oif {{ {ports} }} {match} {self.format_loss_draw(rule, 'meta mark')} {counter} drop"
        return "; ".join(
            f'oif {host.port_name} {match} {counter} fwd to "in{rule.series_index}-{host.index}"' for host in hosts
        )

    def format_table(self, family: str, rules: Mapping[int, str], first_statement: str, hooks: Sequence[str]) -> str:
        """Each interval's chain runs `first_statement` and then those of `rules` that are in force, in their order."""
        lines = [
            f"table {family} furlong {{",
            "map schedule { typeof meta time : verdict; flags interval; }",
            "counter distinct_lost {}",
            "counter recovery_sent {}",
            *(f"counter series{index} {{}}" for index in {rule.series_index for rule in self.rules}),
            f"chain lose {{ udp dport {self.base_port} counter name distinct_lost; drop; }}",
            f"chain first {{ {first_statement}; }}",
            *(f"chain rule{index} {{ {statements}; }}" for index, statements in rules.items()),
        ]
        for indexes, chain in self.chains.items():
            jumps = " ".join(f"jump rule{index};" for index in rules if index in indexes)
            lines.append(f"chain {chain} {{ jump first; {jumps} }}")
        return "\n".join([*lines, *hooks, "}\n"])

    def format_ruleset(self) -> str:
        shared_rules = {index: rule for index, rule in enumerate(self.rules) if self.is_shared_loss(rule)}
        egress_rules = {index: rule for index, rule in enumerate(self.rules) if index not in shared_rules}
        counted_rules = {
            index: rule for index, rule in egress_rules.items() if rule.is_loss and "live" in rule.series.traffic
        }
        ingress_hook = (
            "chain ingress_hook { type filter hook prerouting priority 0; "
            f"udp sport {self.base_port + RECOVERY_PORT_OFFSET} counter name recovery_sent; "
            "meta time vmap @schedule; }"
        )
        egress_hooks = [
            f'chain {host.port_name} {{ type filter hook egress device "{host.port_name}" priority 0; '
            f"meta mark != 0 meta mark < {LINK_MARK} "
            f"meta mark set meta mark | {host.index << SERIAL_BIT_COUNT} meta time vmap @schedule; }}"
            for name, host in self.hosts.items()
            if any(name in rule.destinations for rule in egress_rules.values())
        ]
        numbering = f"meta mark set numgen inc mod {2**SERIAL_BIT_COUNT - 1} offset 1"
        ingress = {index: self.format_ingress_rule(rule) for index, rule in (shared_rules | counted_rules).items()}
        egress = {index: self.format_egress_rule(rule) for index, rule in egress_rules.items()}
        return self.format_table("bridge", ingress, numbering, [ingress_hook]) + self.format_table(
            "netdev", egress, "continue", egress_hooks
        )

    def load_ruleset(self) -> None:
        """Start counting. No fault is in force until start_schedule."""
        if self.rules:
            run_command(["nft", "-f", "-"], self.format_ruleset())

    def start_schedule(self, start_wall_time_ns: int) -> None:
        intervals = [
            (start_wall_time_ns + start_ns, start_wall_time_ns + end_ns, self.chains[indexes])
            for start_ns, end_ns, indexes in self.intervals
        ]
        for family in FAMILY_NUMBERS:
            add_intervals(family, "furlong", "schedule", intervals)

    def read_byte_counts(self) -> dict[str, int]:
        """Return the IP bytes of distinct_lost, recovery_sent and seriesINDEX. A batch counts its headers once."""
        byte_counts: Counter[str] = Counter()
        for item in json.loads(run_command(["nft", "--json", "list", "counters"]))["nftables"] if self.rules else ():
            if counter := item.get("counter"):
                header_bytes = ETHERNET_HEADER_BYTES if counter["family"] == "netdev" else 0
                byte_counts[counter["name"]] += counter["bytes"] - counter["packets"] * header_bytes
        return dict(byte_counts)
