"""The scenario file's schema. docs/scenarios.md describes each key."""

import re
import tomllib
from collections.abc import Sequence
from decimal import Decimal
from ipaddress import IPv4Address
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import pydantic

from .system import MILLISECOND_NS, SECOND_NS, ScenarioError

if TYPE_CHECKING or pydantic.VERSION.startswith("1."):  # Debian 12
    from pydantic import BaseModel, Field, StrictBool, StrictStr, ValidationError, root_validator
else:
    from pydantic.v1 import BaseModel, Field, StrictBool, StrictStr, ValidationError, root_validator

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"
UNITS_NS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9}
MAX_DURATION_NS = 24 * 3600 * SECOND_NS
MAX_HOST_COUNT = 1000  # A Linux bridge has at most 1,023 ports.
NAME_PATTERN = re.compile(r"[a-z][a-z0-9-]{0,23}")

# The keys that each kind of fault accepts, besides the keys that say when it happens.
LINK_KEYS = {"hosts", "peers", "direction", "traffic", "group"}
KEYS_BY_FAULT_KIND: dict[str, set[str]] = {
    "pause": {"processes"},
    "pause_thread": {"processes"},
    "slow": {"processes", "update_delay", "run_fraction"},
    "kill": {"processes", "restart"},
    "restart": {"processes"},
    "upgrade": {"processes"},
    "start_late": {"processes"},
    "wipe": {"hosts"},
    "feed_gap": set(),
    "overload": set(),
    "rate_limit": LINK_KEYS | {"bytes_per_second", "rate_factor", "delay"},
    "partition": LINK_KEYS,
    "drop": LINK_KEYS | {"probability", "correlated"},
    "delay": LINK_KEYS | {"delay"},
    "reorder": LINK_KEYS | {"probability", "delay"},
    "duplicate": LINK_KEYS | {"probability"},
}
TIMING_KEYS = {"kind", "at", "at_update", "duration", "every", "random", "count", "until", "choose", "partitions"}
Table = dict[str, Any]


def parse_duration_ns(key: str, value: object) -> int:
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?)(ns|us|ms|s)", value) if isinstance(value, str) else None
    if match is None:
        raise ValueError(f'{key} = {value!r}: expected a duration such as "250us", "2ms" or "1.5s"')
    duration_ns = int(Decimal(match[1]) * UNITS_NS[match[2]])
    if duration_ns > MAX_DURATION_NS:
        raise ValueError(f"{key} = {value!r}: expected at most 24 hours")
    return duration_ns


class Model(BaseModel):
    """A table without unknown keys. The field NAME_ns holds the duration that the file gives as NAME."""

    class Config:
        extra = "forbid"

        @staticmethod
        def alias_generator(field_name: str) -> str:
            return field_name.removesuffix("_ns")

    @root_validator(pre=True)
    def convert_values(cls, table: Table) -> Table:
        for key in table.keys() & cls.__fields__.keys():  # Pydantic would truncate 1.5 and accept true and "1".
            field_type = cls.__fields__[key].outer_type_
            for number_type, accepted_types in ((int, (int,)), (float, (int, float))):
                is_number = isinstance(field_type, type) and issubclass(field_type, number_type)
                if is_number and field_type is not StrictBool and type(table[key]) not in accepted_types:
                    raise ValueError(f"{key} = {table[key]!r}: expected type {number_type.__name__}")
        keys = [key for key in table if f"{key}_ns" in cls.__fields__]
        return table | {key: parse_duration_ns(key, table[key]) for key in keys}


class Peak(Model):
    at_ns: int = Field(gt=0)
    duration_ns: int = Field(gt=0)
    rate: float = Field(gt=0, le=1e9)

    @property
    def end_ns(self) -> int:
        return self.at_ns + self.duration_ns


class Workload(Model):
    feed: StrictStr | None = None
    instruments: int = Field(40_000, ge=1, le=16_000_000)
    rate: float = Field(2e6, gt=0, le=1e9)
    burst_rate: float = Field(0, ge=0, le=1e9)
    burst_duration_ns: int = Field(100 * MILLISECOND_NS, gt=0)
    burstiness: float = Field(0, ge=0, le=0.9)
    min_opening_rate: float = Field(2e6, ge=1, le=1e9)
    zipf_exponent: float = Field(1, ge=0, le=4)
    updates_per_instant: int = Field(1, ge=1, le=1_000_000)
    traffic: Literal["market", "definitions", "statuses", "wide_quotes"] = "market"
    symbol_moves_per_second: float = Field(0, ge=0, le=1e6)
    burst_period_ns: int = Field(SECOND_NS, gt=0)
    trace_duration_ns: int = Field(SECOND_NS, gt=0)
    duration_ns: int = Field(5 * SECOND_NS, ge=10 * MILLISECOND_NS)
    speed: float = Field(1, gt=0, le=1e9)
    fit_feed: StrictBool = False
    refresh_cycle_ns: int = 0
    input: Literal["api", "udp", "multicast"] = "api"
    feed_repair: StrictBool = True
    unpaced: StrictBool = False
    symbol_root: StrictStr = "SYM"
    peaks: list[Peak] = []

    @root_validator(skip_on_failure=True)
    def check_peaks(cls, fields: Table) -> Table:
        times_ns = [time_ns for peak in fields["peaks"] for time_ns in (peak.at_ns, peak.end_ns)]
        end_ns = min(fields["trace_duration_ns"], fields["duration_ns"])
        if times_ns and (fields["burst_rate"] or times_ns + [end_ns] != sorted({*times_ns, end_ns})):
            raise ValueError("peaks: expected no burst_rate, and ascending times below duration and trace_duration")
        return fields


class Subscription(Model):
    partition: int = Field(ge=0)
    at_ns: int = 0
    until_ns: int = 0  # 0: never.

    @property
    def is_timed(self) -> bool:
        return bool(self.at_ns or self.until_ns)


class ReaderGroup(Model):
    count: int = Field(1, ge=1, le=1000)
    wait: Literal["spin", "sleep"] = "spin"
    sleep_interval_ns: int = 0
    max_lag_ns: int = 0
    symbols: list[StrictStr] = []
    min_symbols: int = Field(0, ge=0)
    max_symbols: int = Field(0, ge=0)
    replay_until_lapped: StrictBool = False
    conflate: StrictBool = False
    subscriptions: list[Subscription] = []  # Empty: each partition has its own readers.

    @root_validator(skip_on_failure=True)
    def check_subscription(cls, fields: Table) -> Table:
        minimum, maximum = fields["min_symbols"], fields["max_symbols"]
        if (minimum or maximum) and (fields["symbols"] or not 1 <= minimum <= maximum):
            raise ValueError(
                f"min_symbols = {minimum}, max_symbols = {maximum}: expected 1 <= min_symbols <= max_symbols, "
                "and no key symbols"
            )
        return fields

    @property
    def is_filtered(self) -> bool:
        return bool(self.symbols or self.max_symbols)


class HostGroup(Model):
    name: StrictStr
    count: int | None = Field(None, ge=1, le=MAX_HOST_COUNT)
    roles: list[Literal["publisher", "recovery", "relay", "gateway"]] = []
    site: StrictStr | None = None
    joins: StrictBool = False  # Only its own configuration file lists it.
    idle: Literal["spin", "sleep"] = "spin"
    ring_slots: int | None = None
    mirror_thread: StrictBool | None = None
    writer_threads: int = Field(1, ge=1, le=64)
    send_bytes_per_second: float | None = Field(None, ge=1e5, le=1e10)
    receive_bytes_per_second: float | None = Field(None, ge=1e5, le=1e10)
    readers: list[ReaderGroup] = []

    @root_validator(skip_on_failure=True)
    def check_name(cls, fields: Table) -> Table:
        if not NAME_PATTERN.fullmatch(fields["name"]) or fields["name"] == "feed":
            raise ValueError(f'name = {fields["name"]!r}: expected {NAME_PATTERN.pattern}, other than "feed"')
        if "gateway" in fields["roles"] and "recovery" not in fields["roles"]:
            fields["roles"] = [*fields["roles"], "recovery"]
        return fields


class FaultSeries(Model):
    """One [[faults]] table: a fault and its repetitions."""

    kind: StrictStr
    at_ns: int = 0
    at_update: int | None = Field(None, ge=0)
    duration_ns: int = 0
    every_ns: int | None = Field(None, ge=MILLISECOND_NS)
    random: StrictBool = False
    count: int | None = Field(None, ge=1)
    until_ns: int | None = None
    choose: int | None = Field(None, ge=1)
    processes: list[StrictStr] = []
    partitions: list[int] = []  # Those whose publishers, feeders and readers it concerns. Empty: all.
    restart: StrictBool = True
    update_delay_ns: int = 0
    run_fraction: float = Field(0.1, gt=0, lt=1)
    hosts: list[StrictStr] = []
    peers: list[StrictStr] = []
    direction: Literal["in", "out", "both"] | None = None
    traffic: list[Literal["live", "recovery", "feed", "link"]] = ["live", "recovery"]
    group: IPv4Address | None = None
    probability: float = Field(1, gt=0, le=1)
    correlated: StrictBool = False
    delay_ns: int = MILLISECOND_NS
    bytes_per_second: float = Field(0, ge=1e4, le=1e11)
    rate_factor: float = Field(0, gt=0, le=1000)

    @root_validator(pre=True)
    def check_keys(cls, table: Table) -> Table:
        kind = table.get("kind")
        if not isinstance(kind, str) or kind not in KEYS_BY_FAULT_KIND:
            raise ValueError(f"kind = {kind!r}: expected one of {', '.join(KEYS_BY_FAULT_KIND)}")
        keys = KEYS_BY_FAULT_KIND[kind]
        for key in table.keys() - keys - TIMING_KEYS:
            raise ValueError(
                f"unknown key {key!r} for kind = {kind!r}; expected {', '.join(sorted(keys | TIMING_KEYS))}"
            )
        required_keys = keys & {"processes", "hosts"}
        if kind == "rate_limit" and ("bytes_per_second" in table) == ("rate_factor" in table):
            raise ValueError("kind = 'rate_limit' requires exactly one of the keys bytes_per_second and rate_factor")
        if kind not in ("kill", "restart", "upgrade", "wipe", "start_late"):
            required_keys.add("duration")
        for key in required_keys:
            if not table.get(key):
                raise ValueError(f"kind = {kind!r} requires the key {key}")
        if ("at" in table) == ("at_update" in table):
            raise ValueError("expected exactly one of the keys at and at_update")
        for key in table.keys() & {"random", "count", "until"} if "every" not in table else ():
            raise ValueError(f"the key {key} requires the key every")
        if kind == "start_late" and table.keys() & {"every", "duration"}:
            raise ValueError("kind = 'start_late' accepts neither every nor duration")
        return table

    @property
    def is_link_fault(self) -> bool:
        return "traffic" in KEYS_BY_FAULT_KIND[self.kind]


class PublisherComparison(Model):
    """Interleaved intervals without and with faults, from which the publisher's ratios come."""

    baseline_at_ns: int
    faulted_at_ns: int
    duration_ns: int = Field(ge=30 * MILLISECOND_NS)
    every_ns: int = Field(ge=60 * MILLISECOND_NS)
    repeat_unpaced: StrictBool = False

    def list_intervals(self, start_time_ns: int, run_duration_ns: int) -> list[Table]:
        last_offset_ns = max(self.baseline_at_ns, self.faulted_at_ns) + self.duration_ns
        return [
            {"label": label, "start_ns": start_ns, "end_ns": start_ns + self.duration_ns}
            for cycle_ns in range(0, run_duration_ns - last_offset_ns + 1, self.every_ns)
            for label, offset_ns in (("baseline", self.baseline_at_ns), ("faulted", self.faulted_at_ns))
            for start_ns in [start_time_ns + cycle_ns + offset_ns]
        ]


class RateSearch(Model):
    min_rate: float = Field(gt=0, le=1e9)
    max_rate: float = Field(gt=0, le=1e9)
    steps: int = Field(6, ge=1, le=20)


class Streams(Model):
    """Divides the workload among several streams, each with the scenario's publishers and readers."""

    count: int = Field(ge=1, le=255)
    idle_count: int = Field(0, ge=0)  # The last ones have only heartbeats.
    spinning_count: int = Field(255, ge=0)  # The publishers and readers of the others sleep.
    compare_with_one: StrictBool = False

    @root_validator(skip_on_failure=True)
    def check_idle_count(cls, fields: Table) -> Table:
        if fields["idle_count"] >= fields["count"]:
            raise ValueError(f"idle_count = {fields['idle_count']}: expected less than count = {fields['count']}")
        return fields


class SiteLink(Model):
    """Between the gateways of two sites, in each direction."""

    delay_ns: int = 0
    loss_probability: float = Field(0, ge=0, lt=1)


class Partitions(Model):
    """Divides the stream, with the scenario's publishers for each partition."""

    count: int = Field(ge=1, le=64)
    hot_share: float | None = Field(None, gt=0, lt=1)  # Partition 0's part of each burst and peak.
    spinning_count: int = Field(64, ge=0)  # The publishers, feeders and readers of the others sleep.
    standby_count: int = Field(64, ge=1)  # The others have only one publisher, of the last group.
    udp_count: int = Field(64, ge=1)  # The others have linked handlers, whatever the workload's input is.


class Limit(Model):
    min: float | None = None
    max: float | None = None


class Scenario(Model):
    description: StrictStr = ""
    seed: int = Field(1, ge=0, lt=2**63)
    cores: int | None = Field(None, ge=1)
    workload: Workload = Field(default_factory=lambda: Workload.parse_obj({}))
    cluster: Table = {}
    hosts: list[HostGroup]
    link: SiteLink = Field(default_factory=lambda: SiteLink.parse_obj({}))
    faults: list[FaultSeries] = []
    publisher_comparison: PublisherComparison | None = None
    rate_search: RateSearch | None = None
    streams: Streams | None = None
    partitions: Partitions | None = None
    requirements: dict[str, Limit] = {}
    targets: dict[str, Limit] = {}

    @root_validator(skip_on_failure=True)
    def check_symbol_moves(cls, fields: Table) -> Table:
        readers = [reader for group in fields["hosts"] for reader in group.readers]
        if fields["workload"].symbol_moves_per_second and not all(reader.max_symbols for reader in readers):
            raise ValueError("workload.symbol_moves_per_second requires max_symbols for every reader")
        return fields

    @root_validator(skip_on_failure=True)
    def check_hosts_of_streams(cls, fields: Table) -> Table:
        if fields["streams"] and any(group.site or group.joins for group in fields["hosts"]):
            raise ValueError("a scenario with [streams] accepts neither hosts.site nor hosts.joins")
        return fields


def describe_error(document: Table, error: Any) -> str:
    location = [part for part in error["loc"] if part != "__root__"]
    key = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in location).lstrip(".")
    if error["type"] == "value_error.extra":
        return f"unknown key {key!r}"
    if error["type"] == "value_error.missing":
        return f"missing key {key}"
    value: Any = document
    for part in location:
        value = value[part]
    return f"{key}: {error['msg']}" if isinstance(value, dict) else f"{key} = {value!r}: {error['msg']}"


def apply_override(document: Table, override: str) -> None:
    """Apply KEY=VALUE, where KEY is dotted, with indexes for arrays, and VALUE is TOML or a bare string."""
    key, separator, text = override.partition("=")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    try:
        if not separator:
            raise ValueError
        *parents, name = key.split(".")
        node: Any = document
        for part in parents:
            node = node[int(part)] if isinstance(node, list) else node.setdefault(part, {})
        node[int(name) if isinstance(node, list) else name] = value
    except (ValueError, LookupError, TypeError, AttributeError):
        raise ScenarioError(f"--set {override!r}: expected KEY=VALUE, such as hosts.1.count=8") from None


def list_scenario_names() -> list[str]:
    return sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.toml"))


def find_scenario_path(name: str) -> Path:
    path = SCENARIO_DIRECTORY / f"{name}.toml" if name in list_scenario_names() else Path(name)
    if not path.is_file():
        raise ScenarioError(f"scenario={name!r} is neither a file nor one of {', '.join(list_scenario_names())}")
    return path


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise ScenarioError(f"{path}: {error}") from None
    for override in overrides:
        apply_override(document, override)
    try:
        scenario = Scenario.parse_obj(document)
    except ValidationError as error:
        raise ScenarioError("\n".join(f"{path}: {describe_error(document, item)}" for item in error.errors())) from None
    if scenario.workload.feed is not None:
        scenario.workload.feed = str(path.parent.resolve() / scenario.workload.feed)
    return scenario
