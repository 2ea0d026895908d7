"""A reader with one Subscriber for several partitions. It writes a record for each, which is checked by itself."""

from .cluster import Cluster
from .configuration import STREAM, make_subscriber_options
from .injector import FaultEvent
from .processes import Incarnation, Process
from .scenario import Subscription
from .topology import ProcessPlan


class PartitionRecord(Process):
    """Stands for a spanning reader among one partition's processes."""

    def __init__(self, reader: "SpanningReader", cluster: Cluster, subscription: Subscription) -> None:
        super().__init__(reader.plan.name, cluster.directory, lambda _: [], cluster.record_crash)
        self.process = reader.process
        self.cluster = cluster
        self.subscription = subscription
        self.incarnations = [
            Incarnation(self.name, self.log_path.with_suffix(".0.record"), 0, is_killed=subscription.until_ns != 0)
        ]

    @property
    def process_id(self) -> int | None:
        """None unless the reader has this partition at the start, or has it at the end."""
        is_subscribed = not self.subscription.until_ns if self.cluster.start_time_ns else not self.subscription.at_ns
        return self.process.process_id if is_subscribed else None

    @property
    def is_running(self) -> bool:
        return self.process.is_running

    def start(self, start_ns: int = 0) -> None:
        self.process.start()

    def terminate(self) -> None:
        self.process.terminate()

    def kill(self) -> None:
        self.process.kill()

    async def wait_for_exit(self) -> None:
        await self.process.wait_for_exit()


class SpanningReader:
    def __init__(self, cluster: Cluster, plan: ProcessPlan) -> None:
        """`cluster` is that of its lowest partition."""
        self.cluster = cluster
        self.plan = plan
        self.options: list[str] = []
        self.records: dict[Cluster, PartitionRecord] = {}
        self.process = Process(
            plan.name, cluster.directory, self.make_command, cluster.record_crash, cluster.placements[plan.name]
        )

    def add_partition(self, cluster: Cluster, index: int, prefix: str) -> Process:
        assert self.plan.reader is not None
        (subscription,) = (item for item in self.plan.reader.subscriptions if item.partition == index)
        record = self.records[cluster] = PartitionRecord(self, cluster, subscription)
        paths = record.incarnations[0].record_path, cluster.trace.schedule_path
        fields = (index, prefix, *paths, subscription.at_ns, subscription.until_ns)
        self.options.append("--partition=" + ",".join(map(str, fields)))
        return record

    def make_command(self, incarnation: Incarnation) -> list[str]:
        assert self.plan.reader is not None
        host = self.cluster.hosts[self.plan.host_name]
        command = [self.cluster.get_program("furlong_scenario_reader"), f"--stream={STREAM}", *self.options]
        command += [f"--directory={host.directory}", f"--name={incarnation.name}"]
        command.append(f"--clock-offset-ns={host.clock_offset_ns}")
        command += [f"--cpu={cpu}" for cpu in self.process.placement.own_cpus]
        command += make_subscriber_options(self.plan.reader, [], "", incarnation.record_path)
        return host.wrap_command(command + ["--remote"] * (self.plan.host_name != self.cluster.local_host))

    def list_events(self, cluster: Cluster) -> list[FaultEvent]:
        """A later subscription counts like a reader that starts late, so the checker measures its time to be live."""
        record = self.records.get(cluster)
        if record is None or not record.subscription.at_ns:
            return []
        start_ns = record.incarnations[0].start_ns = cluster.start_time_ns + record.subscription.at_ns
        names = {self.plan.name}
        return [FaultEvent("subscribe", [self.plan.name], start_ns, start_ns, names, names, frozen_readers=names)]
