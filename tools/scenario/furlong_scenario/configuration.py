"""What a scenario means for the cluster's configuration file and for a reader's options, on any kind of host."""

import copy
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .scenario import HostGroup, ReaderGroup, Scenario
from .system import ScenarioError
from .trace import Trace

STREAM = "scenario"
DEFAULT_BASE_PORT = 14_600
DEFAULT_MTU = 1500
Config = dict[str, Any]


def get_base_port(config: Config) -> int:
    return int(config.get("network", {}).get("base_port", DEFAULT_BASE_PORT))


def get_mtu(config: Config) -> int:
    return int(config.get("network", {}).get("mtu", DEFAULT_MTU))


def make_host_config(name: str, group: HostGroup, address: str, directory: Path) -> Config:
    config: Config = {"name": name, "address": address, "roles": group.roles, "idle": group.idle}
    config["directory"] = str(directory)
    if group.site is not None:
        config["site"] = group.site
    if group.mirror_thread is False:
        config["mirror_thread"] = False
    if group.ring_slots is not None:
        config["ring_slots"] = group.ring_slots
    return config


def make_cluster_config(
    scenario: Scenario, trace: Trace, hosts: list[Config], lines: Sequence[str], sender_address: str | None
) -> Config:
    """Without a sender_address, the publishers are linked feed handlers."""
    config = copy.deepcopy(scenario.cluster)
    for key in config.keys() & {"stream", "hosts"}:
        raise ScenarioError(f"cluster.{key}: the runner sets this key")
    config["stream"] = STREAM
    config.setdefault("max_instruments", max(1 << 17, trace.max_instrument_id + 1))
    config.setdefault("metrics", {"base_port": 0})
    if sender_address is not None:
        feed = config.setdefault("feed", {})
        feed.update(zip(("line_a", "line_b"), lines), source="udp", sender_addresses=[sender_address])
    return config | {"hosts": hosts}


def select_listed_hosts(config: Config, joining_names: Sequence[str], own_name: str, subnet: str) -> Config:
    """Return one host's file, in which a subnet stands for the other hosts that join."""
    hosts = [host for host in config["hosts"] if host["name"] == own_name or host["name"] not in joining_names]
    sites = sorted({host.get("site", "") for host in config["hosts"] if host["name"] in joining_names})
    if len(sites) > 1:
        raise ScenarioError("hosts.joins: the hosts that join must be of one site")
    pools = [{"name": "joining", "subnet": subnet} | ({"site": site} if site else {}) for site in sites]
    return config | {"hosts": hosts + pools}


def choose_symbols(reader: ReaderGroup, symbols: list[str], generator: random.Random) -> list[str]:
    """The size of a random subscription is log-uniform, so that small ones are the most common."""
    if not reader.max_symbols:
        return reader.symbols
    count = round(reader.min_symbols * (reader.max_symbols / reader.min_symbols) ** generator.random())
    return generator.sample(symbols, min(count, len(symbols)))


def make_subscriber_options(reader: ReaderGroup, all_symbols: list[str], seed: str, symbols_path: Path) -> list[str]:
    """Writes symbols_path if the reader is filtered."""
    options = [f"--wait={reader.wait}", f"--sleep-interval-ns={reader.sleep_interval_ns}"]
    options.append(f"--max-lag-ns={reader.max_lag_ns}")
    options += ["--replay-until-lapped"] * reader.replay_until_lapped + ["--conflate"] * reader.conflate
    if symbols := choose_symbols(reader, all_symbols, random.Random(seed)):
        symbols_path.write_text("".join(f"{symbol}\n" for symbol in symbols))
        options.append(f"--symbols-file={symbols_path}")
    return options
