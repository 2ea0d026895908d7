"""Faults that break what the documentation asks of the operator, the feed and a linked feed handler."""

import shutil
import signal
import subprocess
import time
from dataclasses import replace

from furlong_scenario.system import SECOND_NS, get_time_ns

from .faults import Episode, Fault, FaultFactory
from .mistakes.feed_mistakes import (CONTRADICTING_MISTAKES, FEED_MISTAKE_KINDS, HARMLESS_MISTAKES,
                                     MAX_MISTAKE_DURATION_S)
from .mistakes.feeder import MISTAKES_FILE_NAME
from .plan import FEED_PORTS, FEEDER_NAME, LARGER_MAX_INSTRUMENTS, RECORDER_NAME, Host, Plan

SPARE_HOST = Host("spare", "10.70.0.200", [])
REFUSAL_TIMEOUT_S = 10
LONG_CONFLICT_S = 12
FEATURES_BY_KIND = {"hide_backlog": "linked", "cut_link": "sites", "cut_gateway_link": "sites",
                    "kill_gateways": "sites", "pause_threads": "racing"}


class OperatorFaultFactory(FaultFactory):
    def choose_host(self) -> tuple[Episode, Host]:
        host = self.random.choice([self.active, self.standby, self.random.choice(self.receivers)])
        return Episode(host.name, targets=[host.name], may_change_epoch=host == self.active), host

    def reload_config(self, episode: Episode, text: str, names: list[str]) -> Fault:
        def apply_text(new_text: str) -> None:
            self.cluster.write_config(new_text)
            for name in names:
                self.cluster.send_signal(name, signal.SIGHUP)
        return Fault(episode, [*names, "cluster.toml"], lambda: apply_text(text),
                     lambda: apply_text(self.plan.format_config()))

    def make_reload_some_daemons(self) -> Fault:
        """A host is added in the middle of the file, and only some daemons are told."""
        hosts = list(self.plan.hosts)
        hosts.insert(self.random.randrange(len(hosts)), replace(SPARE_HOST, site=hosts[0].site))
        names = self.random.sample(self.plan.list_daemon_names(), 4)
        return self.reload_config(Episode(",".join(names)), replace(self.plan, hosts=hosts).format_config(), names)

    def make_reload_wrong_file(self) -> Fault:
        texts = {"empty": "", "truncated": self.plan.format_config()[:-9],
                 "other_stream": self.plan.format_config().replace('"audit"', '"other"'),
                 "without_publisher": replace(self.plan, hosts=self.plan.hosts[1:]).format_config(),
                 "without_last_host": replace(self.plan, hosts=self.plan.hosts[:-1]).format_config()}
        name = self.random.choice(sorted(texts))
        episode = Episode(name, targets=[self.plan.hosts[-1].name] if name == "without_last_host" else [])
        return self.reload_config(episode, texts[name], self.plan.list_daemon_names())

    def make_restart_with_other_config(self) -> Fault:
        """One host runs for a while with a file that differs from the other hosts'."""
        text, hosts = self.plan.format_config(), self.plan.hosts
        texts = {"host_order": replace(self.plan, hosts=hosts[::-1]).format_config(),
                 "lower_mtu": replace(self.plan, mtu=576 + 32 * self.plan.profile.book_depth).format_config(),
                 "only_publisher": replace(self.plan, hosts=[self.standby, *self.receivers]).format_config(),
                 "more_instruments": f"max_instruments = {LARGER_MAX_INSTRUMENTS}\n{text}"}
        if self.plan.profile.has_feed_mistakes:  # The other checker expects every update to be published.
            texts["fewer_instruments"] = f"max_instruments = 16\n{text}"
            texts["fewer_user_kinds"] = text.replace("user_kind_count = 3", "user_kind_count = 1")
        name = self.random.choice(sorted(texts))
        host = self.random.choice([self.standby, self.random.choice(self.receivers)])
        config_path = self.cluster.output_directory / f"{host.name}.toml"
        restart = self.stop_processes(self.describe_outage(f"{host.name} {name}"), host.list_daemon_names())

        def restart_daemons(has_own_file: bool) -> None:
            restart.start()
            config_path.write_text(texts[name]) if has_own_file else config_path.unlink()
            restart.end()
        return replace(restart, start=lambda: restart_daemons(True), end=lambda: restart_daemons(False), duration_s=1.3,
                       episode=replace(restart.episode, wiped_hosts=[host.name]))

    def make_start_second_writer(self) -> Fault:
        name = self.random.choice(self.plan.hosts).get_writer_name()

        def run_second_writer() -> None:
            command = ["timeout", "--signal=KILL", str(REFUSAL_TIMEOUT_S), *self.cluster.make_command(name)]
            if (exit_status := subprocess.run(command, capture_output=True, check=False).returncode) not in (1, 2):
                self.unexpected_exits.append(f"second {name} {exit_status=}")
        return Fault(Episode(name), [name], run_second_writer, duration_s=0)

    def make_wipe_running_host(self) -> Fault:
        """The segment is removed under its daemons, which may exit. They are restarted in any case."""
        episode, host = self.choose_host()
        names = host.list_daemon_names()

        def restart_daemons() -> None:
            self.cluster.end_processes(names, signal.SIGKILL)
            for name in names:
                self.cluster.start_process(name)
        return Fault(replace(episode, wiped_hosts=[host.name]), names, lambda: self.remove_segments(host),
                     restart_daemons)

    def make_wipe_with_copied_segment(self) -> Fault:
        """After a clean stop, the host gets a copy of another's segment, which was written during the copying.

        It can be of another partition.
        """
        episode, host = self.choose_host()
        source = self.random.choice([other for other in self.plan.hosts if other.name != host.name])
        path = self.plan.list_segment_paths(host)[self.partition]

        def copy_segment() -> None:
            shutil.copy(self.plan.list_segment_paths(source)[0], path.with_suffix(".copy")).replace(path)
        fault = self.stop_processes(replace(episode, wiped_hosts=[host.name]), host.list_daemon_names(), signal.SIGTERM,
                                    copy_segment)
        return replace(fault, resources=[*fault.resources, *source.list_writer_names()])

    def make_remove_statistics(self) -> Fault:
        host = self.random.choice(self.plan.hosts)
        directory = self.plan.list_segment_paths(host)[self.partition].with_suffix(".statistics")
        return Fault(Episode(host.name), host.list_process_names(),
                     lambda: shutil.rmtree(directory, ignore_errors=True), duration_s=0)

    def make_hand_over_repeatedly(self) -> Fault:
        """On either host, whichever is active, and without waiting for a ready standby."""
        hosts = self.random.choices([self.active, self.standby], k=4)
        return Fault(Episode("", may_change_epoch=True),
                     [self.active.get_writer_name(), self.standby.get_writer_name()],
                     lambda: [self.cluster.request_handover(host) for host in hosts], duration_s=0)

    def make_pause_recorder(self) -> Fault:
        return self.signal_processes(Episode(""), [RECORDER_NAME])

    def make_kill_recorder(self) -> Fault:
        return self.stop_processes(Episode(""), [RECORDER_NAME])

    def make_use_wall_clock(self) -> Fault:
        episode, host = self.random.choice([(self.describe_outage("active"), self.active), (Episode(""), self.standby)])
        return Fault(episode, [host.get_writer_name()],
                     lambda: self.cluster.send_signal(host.get_writer_name(), signal.SIGUSR2), duration_s=0.3)

    def make_hide_backlog(self) -> Fault:
        name = self.active.get_writer_name()
        return Fault(Episode(name, targets=["*"], may_change_epoch=True), [name],
                     lambda: self.cluster.send_signal(name, signal.SIGRTMIN), duration_s=0.6)

    def reset_feed(self, episode: Episode) -> None:
        """Once, on either publisher's host. It is repeated only while it fails, as it does during a restart."""
        host = self.random.choice([self.active, self.standby])
        episode.reset_ns = get_time_ns()
        deadline_s = time.monotonic() + self.plan.profile.recovery_deadline_ns / SECOND_NS
        while (result := self.cluster.run_furlong(host, "reset-feed")).returncode != 0:
            if time.monotonic() > deadline_s:
                self.unexpected_exits.append(f"reset-feed on {host.name} exit_status={result.returncode}")
                return
            time.sleep(0.05)

    def make_reset_healthy_feed(self) -> Fault:
        """Several times, on any host. The command may refuse."""
        hosts = self.random.choices([self.active, self.standby, replace(self.receivers[0], partition=self.partition)],
                                    k=self.random.randint(1, 4))
        episode = replace(self.describe_outage(",".join(host.name for host in hosts)), is_partition_fault=True)

        def reset_hosts() -> None:
            episode.reset_ns = get_time_ns()
            for host in hosts:
                self.cluster.run_furlong(host, "reset-feed")
        return Fault(episode, [], reset_hosts, duration_s=0)

    def start_mistake(self, kind: str) -> None:
        with (self.cluster.output_directory / MISTAKES_FILE_NAME).open("a") as file:
            file.write(f"{kind}\n")

    def make_kill_active_with_late_standby(self) -> Fault:
        """The standby gets only line B, which is late."""
        loss = self.drop_packets(self.describe_outage(), f'oifname "{self.standby.name}" udp dport {FEED_PORTS[0]}')
        crash = self.make_kill_active()
        crash_delay_s = self.random.uniform(0, 0.4)

        def start() -> None:
            self.start_mistake("hold_line_b")
            loss.start()
            time.sleep(crash_delay_s)
            crash.start()
        return Fault(loss.episode, [FEEDER_NAME, "feed lines", *crash.resources], start,
                     lambda: (loss.end(), crash.end()), MAX_MISTAKE_DURATION_S)

    def make_prolong_conflict(self) -> Fault:
        """The sender reuses the start of a short session, so that its new numbering soon passes the previous one."""
        episode = self.describe_outage()
        earlier_counts = {host.name: len(self.cluster.list_stale_causes(host)) for host in self.plan.hosts}

        def start_conflict() -> None:
            for kind in ("restart_with_later_start", "restart_with_same_start"):
                self.start_mistake(kind)
                time.sleep(MAX_MISTAKE_DURATION_S)
            episode.conflict_ns = get_time_ns()

        def end_conflict() -> None:
            for host in self.plan.hosts:
                causes = self.cluster.list_stale_causes(host)[earlier_counts[host.name]:]
                episode.stale_causes[host.name] = causes[-1] if causes else ""
            self.reset_feed(episode)
        return Fault(episode, [FEEDER_NAME], start_conflict, duration_s=LONG_CONFLICT_S, repair=end_conflict)

    def make_restart_in_conflict(self) -> Fault:
        """The operator tries a restart before `furlong reset-feed`."""
        fault = self.make_prolong_conflict()
        restart = self.make_fault(self.random.choice(["kill_active", "wipe_active", "reboot_active", "kill_standby",
                                                      "kill_both_publishers", "wipe_both_publishers", "wipe_receiver"]))
        fault.episode.description, fault.episode.wiped_hosts = restart.episode.description, restart.episode.wiped_hosts

        def restart_processes() -> None:
            restart.start()
            restart.end()
            time.sleep(self.plan.profile.recovery_deadline_ns / SECOND_NS)
        return replace(fault, end=restart_processes, duration_s=0)

    def make_fault(self, kind: str) -> Fault:
        if kind not in FEED_MISTAKE_KINDS:
            return super().make_fault(kind)
        episode = Episode(kind) if kind in HARMLESS_MISTAKES else self.describe_outage(kind)
        episode.may_lose_feed &= kind not in ("hold_feed", "step_source_clock")
        # The send times are line A's, so that line must work while line B is late.
        fault = Fault(episode, [FEEDER_NAME, *(["feed lines"] if "line" in kind else [])],
                      lambda: self.start_mistake(kind), duration_s=MAX_MISTAKE_DURATION_S)
        if kind in CONTRADICTING_MISTAKES:
            return replace(fault, repair=lambda: self.reset_feed(episode))
        if kind == "send_differing_lines":  # The active publisher gets only line A, and the standby only line B.
            loss = self.drop_packets(episode, *(f'oifname "{host.name}" udp dport {port}'
                                                for host, port in zip((self.standby, self.active), FEED_PORTS)))
            return replace(fault, start=lambda: (loss.start(), fault.start()), end=loss.end)
        return fault


FAULT_KINDS = [name.removeprefix("make_") for name in [*vars(FaultFactory), *vars(OperatorFaultFactory)]
               if name.startswith("make_") and name != "make_fault"] + FEED_MISTAKE_KINDS


def is_applicable(kind: str, plan: Plan) -> bool:
    if kind in FEATURES_BY_KIND:
        return FEATURES_BY_KIND[kind] in plan.features
    if kind in ("pause_recorder", "kill_recorder"):
        return plan.has_recorder()
    if kind == "unlisted_sender" and {"partitions", "sites"} & set(plan.features):
        return False
    if kind == "send_differing_lines" and ("mirror" not in plan.features or "linked" in plan.features):
        return False
    if kind in (*FEED_MISTAKE_KINDS, "prolong_conflict", "restart_in_conflict", "kill_active_with_late_standby"):
        return plan.profile.has_feed_mistakes
    # A linked feed handler, not the library, filters the feed's senders.
    return kind != ("unlisted_sender" if "linked" in plan.features else "use_wall_clock")
