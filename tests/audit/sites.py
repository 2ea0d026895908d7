"""The link between two emulated sites. Only the gateways' datagrams cross it, each after exactly its declared delay."""

from pathlib import Path

from furlong_scenario import hosts
from furlong_scenario.system import run_command

from .plan import LINK_DELAY_NS, Plan

DELAYED_MARK = 1


def connect_sites(plan: Plan, emulated_hosts: dict[str, hosts.Host], binary_directory: Path) -> list[list[str]]:
    """Returns the commands of the processes that delay the link."""
    chains, commands = [], []
    for host in plan.hosts:
        port_name = emulated_hosts[host.name].port_name
        others = [other for other in plan.hosts if other.site != host.site]
        rules = []
        if "gateway" in host.roles:
            input_name, output_name = f"in_{port_name}", f"out_{port_name}"
            hosts.run_ip_commands([f"link add {input_name} up gso_max_segs 1 type veth peer name {output_name}",
                                   f"link set {output_name} up"])
            commands.append([f"{binary_directory}/furlong_impairment", f"--input={output_name}",
                             f"--output={port_name}", f"--mark={DELAYED_MARK}", f"--delay-ns={LINK_DELAY_NS}"])
            gateways = ", ".join(other.address for other in others if "gateway" in other.roles)
            rules = [f"meta mark {DELAYED_MARK} accept",
                     f"ip saddr {{ {gateways} }} ip daddr {host.address} fwd to {input_name}"]
        rules.append(f"ip saddr {{ {', '.join(other.address for other in others)} }} drop")
        chains.append(f'chain {port_name} {{ type filter hook egress device "{port_name}" priority 10; '
                      f"{'; '.join(rules)}; }}")
    run_command(["nft", "-f", "-"], "\n".join(["table netdev sites {", *chains, "}\n"]))
    return commands
