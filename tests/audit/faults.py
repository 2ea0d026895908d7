"""The faults, each with what the promises allow readers to notice of it."""

import itertools
import random
import re
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from furlong_scenario.system import MILLISECOND_NS, run_command
from furlong_scenario.threads import choose_busy_thread, pause_thread

from .cluster import Cluster
from .plan import BASE_PORT, FEED_PORTS, FEEDER_NAME, LINK_BASE_PORT, REMOTE_SITE, UNLISTED_HOST_NAME, Host

LINK_PORTS = f"udp dport {LINK_BASE_PORT}-{LINK_BASE_PORT + 99}"
STREAM_PORTS = f"udp dport {{ {BASE_PORT}-{BASE_PORT + 99}, {LINK_BASE_PORT}-{LINK_BASE_PORT + 99} }}"


@dataclass
class Episode:
    """One fault or several overlapping ones, and which of the stricter rules of rules.py apply to it."""
    description: str
    start_ns: int = 0
    end_ns: int = 0
    targets: list[str] = field(default_factory=list)  # Hosts and readers that may be blind during it; "*" is all.
    may_change_epoch: bool = False
    may_lose_feed: bool = False  # No running publisher has the complete feed.
    is_failover: bool = False  # The active publisher stopped, and nothing else happened.
    failed_host: str = ""  # Of the publisher that stopped or was displaced.
    wiped_hosts: list[str] = field(default_factory=list)  # They lost their segment.
    restarted_host: str = ""  # Its receiver stopped and restarted, and nothing else happened.
    conflict_ns: int = 0  # If not 0, every reader must be stale from this time until reset_ns.
    reset_ns: int = 0  # If not 0, the first `furlong reset-feed` was started at this time.
    stale_causes: dict[str, str] = field(default_factory=dict)  # By host, at the end of that conflict.
    failed_gateway: str = ""  # Its receiver stopped, and nothing else happened.
    partition: int = 0  # The other members describe this one.
    is_partition_fault: bool = False  # No other partition's readers may notice it.
    reversed_partitions: list[int] = field(default_factory=list)  # Their active publisher was on the other host.

    def describe_partition(self, partition: int) -> "Episode":
        if partition == self.partition:
            return self
        if self.is_partition_fault:
            return Episode(self.description, self.start_ns, self.end_ns)
        if partition in self.reversed_partitions and re.search(r"\bpub\d", self.description):
            return replace(self, targets=["*", "pub0", "pub1"], may_change_epoch=True, is_failover=False)
        return self


@dataclass
class Fault:
    episode: Episode
    resources: list[str]  # Two faults with a common resource do not overlap.
    start: Callable[[], object]
    end: Callable[[], object] = lambda: None
    duration_s: float | None = None  # None: random.
    repair: Callable[[], object] = lambda: None  # What an operator does once all overlapping faults have ended.


class FaultFactory:
    """Each make_KIND method returns a fault.

    `active` and `standby` are the hosts of the publishers of `partition`, before the episode.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.plan = cluster.plan
        self.random = random.Random(self.plan.seed)
        self.table_numbers = itertools.count()
        self.receivers = [host for host in self.plan.hosts if "publisher" not in host.roles]
        self.remote_names = [host.name for host in self.plan.hosts if host.site == REMOTE_SITE]
        self.partition = 0
        self.set_roles([[host.name for host in self.plan.list_hosts("publisher")] for _ in self.plan.list_partitions()])
        self.unexpected_exits: list[str] = []

    def set_roles(self, publisher_names: list[list[str]]) -> None:
        """For each partition, the active publisher's host and then the standby's."""
        self.publisher_names = publisher_names
        self.active, self.standby = (replace(self.plan.find_host(name), partition=self.partition)
                                     for name in publisher_names[self.partition])
        self.feeder_name = FEEDER_NAME + self.plan.get_suffix(self.partition)
        self.feed_ports = [port + 2 * self.partition for port in FEED_PORTS]

    def list_reversed_partitions(self) -> list[int]:
        return [partition for partition, names in enumerate(self.publisher_names) if names[0] != self.active.name]

    def remove_segments(self, *hosts: Host) -> None:
        for path in (path for host in hosts for path in self.plan.list_segment_paths(host)):
            path.unlink(missing_ok=True)

    def drop_feed(self, episode: Episode, host: Host, match: str = "") -> Fault:
        """With partitions, only that of one partition, whose clock probes still pass."""
        episode.is_partition_fault = True
        ports = "udp dport {}-{}".format(*self.feed_ports) if "partitions" in self.plan.features else ""
        return self.drop_packets(episode, f'iifname "feed" oifname "{host.name}" {ports} {match}')

    def stop_processes(self, episode: Episode, names: list[str], signal_number: int = signal.SIGKILL,
                       change_files: Callable[[], object] = lambda: None) -> Fault:
        def start() -> None:
            self.unexpected_exits += self.cluster.end_processes(names, signal_number)
            change_files()
        order = self.random.sample(names, len(names))
        return Fault(episode, names, start, lambda: [self.cluster.start_process(name) for name in order])

    def signal_processes(self, episode: Episode, names: list[str], first_signal: int = signal.SIGSTOP,
                         second_signal: int = signal.SIGCONT) -> Fault:
        return Fault(episode, names, lambda: [self.cluster.send_signal(name, first_signal) for name in names],
                     lambda: [self.cluster.send_signal(name, second_signal) for name in names])

    def filter_packets(self, episode: Episode, family: str, rules_by_hook: dict[str, list[str]]) -> Fault:
        table = f"table {family} fault{next(self.table_numbers)}"
        chains = [f"chain chain{index} {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }};"
                  for index, (hook, rules) in enumerate(rules_by_hook.items())]
        episode.description += f" [{'; '.join(itertools.chain(*rules_by_hook.values()))}]"
        # A quoted name is a host's, and denotes its port of the bridge.
        body = re.sub(r'"(\w+)"', lambda match: self.cluster.get_port_name(match[1]), " ".join(chains))
        return Fault(episode, [], lambda: run_command(["nft", f"{table} {{ {body} }}"]),
                     lambda: run_command(["nft", f"delete {table}"]))

    def drop_packets(self, episode: Episode, *matches: str, hook: str = "forward") -> Fault:
        return self.filter_packets(episode, "bridge", {hook: [f"{match} drop" for match in matches]})

    def cut_off_host(self, episode: Episode, host: Host, match: str) -> Fault:
        directions = self.random.choice([["iifname", "oifname"], ["iifname"], ["oifname"]])
        return self.drop_packets(episode, *(f'{direction} "{host.name}" {match}' for direction in directions))

    def wipe_host(self, episode: Episode, host: Host) -> Fault:
        """Leaves the host without a segment, or with the one that its previous wipe removed."""
        restores_old_segment, kills_readers = self.random.random() < 0.6, self.random.random() < 0.4
        stop_signal = self.random.choice([signal.SIGKILL, signal.SIGTERM])  # A cleanly stopped segment is resumed.

        def change_files() -> None:
            for segment_path in self.plan.list_segment_paths(host):
                old_path = segment_path.with_name(f"previous-{segment_path.stem}.old")
                if old_path.exists() and restores_old_segment:
                    old_path.replace(segment_path)
                elif segment_path.exists():
                    segment_path.replace(old_path)
        episode.wiped_hosts = [host.name]
        episode.description += f" {restores_old_segment=} {kills_readers=} {stop_signal.name}"
        # The first reader is not killed, so that its memory and descriptors show a leak.
        names = host.list_daemon_names() + (host.list_reader_names()[1:] if kills_readers else [])
        return self.stop_processes(episode, names, stop_signal, change_files)

    def reboot_host(self, episode: Episode, host: Host) -> Fault:
        """The host comes back with another monotonic clock, and with or without the segment of the old one."""
        keeps_segment = self.random.random() < 0.5

        def change_files() -> None:
            self.cluster.replace_clock(host.name)
            if not keeps_segment:
                self.remove_segments(host)
        episode.wiped_hosts = [host.name]
        episode.description += f" {keeps_segment=}"
        return self.stop_processes(episode, host.list_process_names(), change_files=change_files)

    def choose_readers(self, first_index: int = 0) -> Episode:
        names = [name for host in self.plan.hosts for name in host.list_reader_names()[first_index:]]
        chosen_names = self.random.sample(names, self.random.randint(1, len(names) - 1))
        return Episode(",".join(chosen_names), targets=chosen_names)

    def choose_receiver(self) -> tuple[Episode, Host]:
        host = self.random.choice(self.receivers)
        return Episode(host.name, targets=[host.name]), host

    def choose_stopped_receiver(self, is_restarted: bool) -> tuple[Episode, list[str]]:
        episode, host = self.choose_receiver()
        return replace(episode, restarted_host=host.name if is_restarted else "",
                       failed_gateway=host.name if "gateway" in host.roles else ""), [host.get_writer_name()]

    def describe_failover(self) -> Episode:
        return Episode(self.active.name, targets=[self.active.name], may_change_epoch=True, is_failover=True,
                       failed_host=self.active.name)

    def describe_isolated_standby(self) -> Episode:
        """It becomes active too, and either publisher may remain so."""
        return Episode(self.standby.name, targets=[self.standby.name], may_change_epoch=True,
                       failed_host=self.active.name)

    @staticmethod
    def describe_outage(description: str = "") -> Episode:
        return Episode(description, targets=["*"], may_change_epoch=True, may_lose_feed=True)

    def make_pause_readers(self) -> Fault:
        episode = self.choose_readers()
        return self.signal_processes(episode, episode.targets)

    def make_slow_readers(self) -> Fault:
        episode = Episode("", targets=[f"{host.name}.reader0" for host in self.random.sample(self.plan.hosts, 2)])
        return self.signal_processes(episode, episode.targets, signal.SIGUSR1, signal.SIGUSR2)

    def make_kill_readers(self) -> Fault:
        episode = self.choose_readers(first_index=1)
        return self.stop_processes(episode, episode.targets)

    def make_kill_receiver(self) -> Fault:
        return self.stop_processes(*self.choose_stopped_receiver(is_restarted=True))

    def make_terminate_receiver(self) -> Fault:
        return self.stop_processes(*self.choose_stopped_receiver(is_restarted=True), signal.SIGTERM)

    def make_pause_receiver(self) -> Fault:
        return self.signal_processes(*self.choose_stopped_receiver(is_restarted=False))

    def make_wipe_receiver(self) -> Fault:
        return self.wipe_host(*self.choose_receiver())

    def make_reboot_receiver(self) -> Fault:
        """Spares the other receivers, whose first readers then run for the whole audit."""
        host = self.random.choice(self.receivers[1::2])
        return self.reboot_host(Episode(host.name, targets=[host.name]), host)

    def make_cut_off_receiver(self) -> Fault:
        return self.cut_off_host(*self.choose_receiver(), STREAM_PORTS)

    def make_block_clock_probes(self) -> Fault:
        return self.cut_off_host(*self.choose_receiver(), f"udp dport {BASE_PORT + 2}-{BASE_PORT + 4}")

    def make_congest_link(self) -> Fault:
        """The link is slower than the bursts, or than the whole stream, so that its queue delays and then drops."""
        episode, host = self.choose_receiver()
        bit_rate = int(self.plan.profile.rate * 40 * 8 * self.random.choice([0.5, 1.3]))
        parameters = f"rate {bit_rate} burst 128k latency {self.random.choice([5, 150])}ms"
        episode.description += f" {parameters}"
        port_name = self.cluster.get_port_name(host.name)
        return Fault(episode, [host.name],
                     lambda: run_command(["tc", "qdisc", "add", "dev", port_name, "root", "tbf", *parameters.split()]),
                     lambda: run_command(["tc", "qdisc", "del", "dev", port_name, "root"]))

    def make_reorder_packets(self) -> Fault:
        """Some of a publisher's or server's packets reach one host late: instead of the originals, or again."""
        episode, host = self.choose_receiver()
        source = self.random.choice([self.active, self.active, *self.plan.list_hosts("recovery")])
        episode.description += f" from {source.name}"
        episode.targets = [receiver.name for receiver in [*self.receivers, self.standby]]
        fault = self.filter_packets(episode, "netdev", {
            f'ingress device "{source.name}"':
                [f'{STREAM_PORTS} numgen random mod 100 < 20 {self.random.choice(["fwd", "dup"])} to slow_in'],
            "ingress device slow_out": [f'fwd to "{host.name}"']})
        fault.resources = ["slow link"]
        return fault

    def make_corrupt_packets(self) -> Fault:
        episode, host = self.choose_receiver()
        bit_offset = 8 * self.random.randrange(8, 110)
        rule = f'oifname "{host.name}" {STREAM_PORTS} numgen random mod 100 < 3 @th,{bit_offset},8 set 0x55'
        return self.filter_packets(episode, "bridge", {"forward": [rule]})

    def make_random_loss(self, percentages: tuple[int, ...] = (1, 5, 20)) -> Fault:
        names = ", ".join(f'"{host.name}"' for host in self.receivers)
        percentage = self.random.choice(percentages)
        return self.drop_packets(Episode("", targets=[host.name for host in self.receivers]),
                                 f"oifname {{ {names} }} {STREAM_PORTS} numgen random mod 100 < {percentage}")

    def make_shared_outage(self) -> Fault:
        """F2: every host loses the same live data, as much as 2 ms of a burst."""
        byte_count = self.plan.profile.burst_rate * 40 // 500
        match = f'iifname "{self.active.name}" udp dport {BASE_PORT} quota until {byte_count} bytes'
        return self.drop_packets(Episode(""), match, hook="prerouting")

    def choose_servers(self) -> Episode:
        hosts = [host for host in self.plan.hosts if host.list_server_names()]
        hosts = self.random.sample(hosts, self.random.randint(1, len(hosts)))
        names = [host.list_server_names()[0] for host in hosts]
        gateway_sites = [host.site for host in hosts if "gateway" in host.roles]
        targets = self.remote_names if len(set(gateway_sites)) < len(gateway_sites) else []  # Both of one site.
        return Episode(",".join(names), targets=["*"] if f"{self.active.name}.recovery" in names else targets)

    def make_kill_servers(self) -> Fault:
        episode = self.choose_servers()
        return self.stop_processes(episode, episode.description.split(","))

    def make_pause_servers(self) -> Fault:
        episode = self.choose_servers()
        return self.signal_processes(episode, episode.description.split(","))

    def make_kill_active(self) -> Fault:
        return self.stop_processes(self.describe_failover(), [self.active.get_writer_name()])

    def make_terminate_active(self) -> Fault:
        return self.stop_processes(self.describe_failover(), [self.active.get_writer_name()], signal.SIGTERM)

    def make_wipe_active(self) -> Fault:
        return self.wipe_host(self.describe_failover(), self.active)

    def make_reboot_active(self) -> Fault:
        return self.reboot_host(self.describe_failover(), self.active)

    def make_pause_active(self) -> Fault:
        names = self.active.list_daemon_names() if self.random.randint(1, 2) == 2 else [self.active.get_writer_name()]
        return self.signal_processes(self.describe_failover(), names)

    def make_restart_active(self) -> Fault:
        """The supervisor restarts it at once, so that it may compete with the standby."""
        fault = self.make_kill_active()
        fault.duration_s = self.random.uniform(0, 0.06)
        fault.episode.targets = []  # Its own host's readers fail over too.
        return fault

    def make_hand_over(self) -> Fault:
        host = self.active
        return Fault(replace(self.describe_failover(), targets=[]), [self.active.get_writer_name()],
                     lambda: self.cluster.request_handover(host), duration_s=0)

    def make_cut_off_active(self) -> Fault:
        episode = Episode(self.active.name, targets=["*"], may_change_epoch=True)
        return self.cut_off_host(episode, self.active, STREAM_PORTS)

    def make_split_cluster(self) -> Fault:
        sides = [[self.active], [self.standby]]
        for host in self.receivers:
            self.random.choice(sides).append(host)
        first, second = ("{ " + ", ".join(f'"{host.name}"' for host in side) + " }" for side in sides)
        return self.drop_packets(Episode("", targets=["*"], may_change_epoch=True),
                                 f"iifname {first} oifname {second}", f"iifname {second} oifname {first}")

    def make_cut_active_feed(self) -> Fault:
        return self.drop_feed(self.describe_failover(), self.active)

    def make_kill_standby(self) -> Fault:
        episode = Episode(self.standby.name, targets=[self.standby.name])
        return self.stop_processes(episode, [self.standby.get_writer_name()])

    def make_pause_standby(self) -> Fault:
        episode = Episode(self.standby.name, targets=[self.standby.name])
        return self.signal_processes(episode, [self.standby.get_writer_name()])

    def make_cut_off_standby(self) -> Fault:
        return self.cut_off_host(self.describe_isolated_standby(), self.standby, self.random.choice([STREAM_PORTS, ""]))

    def make_kill_both_publishers(self) -> Fault:
        return self.stop_processes(self.describe_outage(), [self.active.get_writer_name(),
                                                            self.standby.get_writer_name()])

    def make_wipe_both_publishers(self) -> Fault:
        hosts = [self.active, self.standby]
        episode = replace(self.describe_outage(), wiped_hosts=[host.name for host in hosts])
        return self.stop_processes(episode, [name for host in hosts for name in host.list_daemon_names()],
                                   change_files=lambda: self.remove_segments(*hosts))

    def make_disconnect_host(self) -> Fault:
        """Its interface loses the carrier."""
        receiver = self.random.choice(self.receivers)
        episode, host = self.random.choice([(self.describe_failover(), self.active),
                                            (self.describe_isolated_standby(), self.standby),
                                            (Episode(receiver.name, targets=[receiver.name]), receiver)])
        command = ["ip", "link", "set", self.cluster.get_port_name(host.name)]
        return Fault(episode, [host.name], lambda: run_command([*command, "down"]),
                     lambda: run_command([*command, "up"]))

    def make_lose_feed_line(self) -> Fault:
        match = (f"udp dport {self.random.choice(self.feed_ports)} "
                 f"numgen random mod 100 < {self.random.choice([10, 99])}")
        fault = self.drop_packets(Episode(""), match)
        fault.resources = ["feed lines"]
        return fault

    def make_corrupt_feed_line(self) -> Fault:
        rule = (f"udp dport {self.random.choice(self.feed_ports)} numgen random mod 100 < 10 "
                f"@th,{8 * self.random.randrange(8, 80)},8 set 0x55")
        fault = self.filter_packets(Episode(""), "bridge", {"forward": [rule]})
        fault.resources = ["feed lines"]
        return fault

    def make_lose_both_feed_lines(self) -> Fault:
        """At one publisher. Readers may notice it only if that is the active one. With repair, they lose nothing."""
        episode, host = self.random.choice([(self.describe_outage(), self.active), (Episode(""), self.standby)])
        episode.may_lose_feed &= "repair" not in self.plan.features or "linked" in self.plan.features
        return self.drop_feed(episode, host, "numgen random mod 100 < 10")

    def make_unlisted_sender(self) -> Fault:
        """A host that is not in the configuration sends a higher feed session and a higher epoch of this stream."""
        names = [f"{UNLISTED_HOST_NAME}.feed", f"{UNLISTED_HOST_NAME}.publisher"]
        fault = self.stop_processes(Episode(""), names)
        return replace(fault, start=fault.end, end=fault.start, duration_s=1.3)

    def make_pause_feed(self) -> Fault:
        return self.signal_processes(Episode("", targets=["*"]), [self.feeder_name])

    def make_feed_gap(self) -> Fault:
        return Fault(self.describe_outage(), [self.feeder_name],
                     lambda: self.cluster.send_signal(self.feeder_name, signal.SIGUSR1), duration_s=0)

    def make_new_session(self) -> Fault:
        return Fault(self.describe_outage(), [self.feeder_name],
                     lambda: self.cluster.send_signal(self.feeder_name, signal.SIGUSR2), duration_s=0)

    def make_cut_link(self) -> Fault:
        """Or it loses a part of its datagrams."""
        return self.drop_packets(Episode("", targets=self.remote_names),
                                 f"{LINK_PORTS} numgen random mod 100 <= {self.random.choice([2, 20, 99, 99])}")

    def make_cut_gateway_link(self) -> Fault:
        """Its site's other gateway takes over."""
        host = self.random.choice(self.plan.list_hosts("gateway"))
        return self.cut_off_host(Episode(host.name, failed_gateway=host.name), host, LINK_PORTS)

    def make_kill_gateways(self) -> Fault:
        """Both of one site, which may lose their segments."""
        site = self.random.choice(self.plan.list_hosts("gateway")).site
        hosts = [host for host in self.plan.list_hosts("gateway") if host.site == site]
        wiped_hosts = [host for host in hosts if self.random.random() < 0.5]
        wiped_names = [host.name for host in wiped_hosts]
        episode = Episode(f"{site} {wiped_names=}", targets=[*self.remote_names, *(host.name for host in hosts)],
                          wiped_hosts=wiped_names)
        return self.stop_processes(episode, [name for host in hosts for name in host.list_daemon_names()],
                                   change_files=lambda: self.remove_segments(*wiped_hosts))

    def make_pause_threads(self) -> Fault:
        """One thread at a time of the writers that have a mirror thread, for a second."""
        names = [self.active.get_writer_name(), self.standby.get_writer_name(), "edge0.receiver"]

        def pause_threads() -> None:
            end_s = time.monotonic() + 1
            while time.monotonic() < end_s:
                process_id = self.cluster.processes[self.random.choice(names)].pid
                pause_thread(process_id, choose_busy_thread(process_id, self.random),
                             self.random.choice([1, 5, 15, 40]) * MILLISECOND_NS)
        return Fault(Episode("", may_change_epoch=True), names, pause_threads, duration_s=0)

    def choose_tolerated_fault(self) -> Fault:
        """A fault in spite of which every deadline must be met."""
        hosts = self.plan.list_hosts("recovery")[::2 if self.remote_names else 1]  # Each site needs a gateway.
        names = [host.list_server_names()[0] for host in hosts]
        return self.random.choice([self.make_random_loss((1, 3)), self.make_lose_feed_line(),
                                   self.stop_processes(Episode(f"killed {names}"), names),
                                   self.signal_processes(Episode(f"paused {names}"), names)])

    def make_fault(self, kind: str) -> Fault:
        fault = getattr(self, f"make_{kind}")()
        fault.episode.description = f"{kind} {fault.episode.description}".strip()
        return fault
