"""Runs examples/cluster.toml with each host in a network namespace of its own, on one bridge."""

import os
import subprocess

import pytest

from support.loopback_cluster import HOST_NAMES, LoopbackCluster, wait_until

FEED_HOST = "exchange"
SUBNETS = {"data": "10.202.0", "mirror": "10.203.0", "market": "10.204.0"}  # By interface name.


def get_address(host, interface="data"):
    return f"{SUBNETS[interface]}.{1 + (*HOST_NAMES, FEED_HOST).index(host)}"


class BridgedCluster(LoopbackCluster):
    """Each host has every interface of SUBNETS. A command runs in the namespace of its --host."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        if subprocess.run(["unshare", "--map-root-user", "--net", "true"], capture_output=True).returncode != 0:
            pytest.skip("user namespaces are unavailable")
        self.edit_config('["127.0.0.1"]', f'["{get_address(FEED_HOST)}"]')
        self.edit_config('address = "127.0.0.', f'address = "{SUBNETS["data"]}.')
        self.holders = {}
        self.add_namespace("switch", ["unshare", "--map-root-user", "--net"])
        self.run_shell("switch", "ip link add bridge type bridge mcast_snooping 0 && ip link set bridge up")
        for host in (*HOST_NAMES, FEED_HOST):
            self.add_namespace(host, [*self.get_prefix("switch"), "unshare", "--net"])
            settings = ("all/arp_ignore=1", "all/rp_filter=0", "default/rp_filter=0")
            self.run_shell(host, f"ip link set lo up && sysctl -w net/ipv4/conf/{' net/ipv4/conf/'.join(settings)}")
            for interface in SUBNETS:
                self.add_interface(host, interface)

    def add_namespace(self, name, command):
        """It lasts until its holder reads the end of its input, also if the test's process is killed."""
        holder = subprocess.Popen([*command, "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holders[name] = holder
        os.write(holder.stdin.fileno(), b"\n")
        assert holder.stdout.readline() == b"\n"

    def get_prefix(self, host):
        return ["nsenter", f"--target={self.holders[host].pid}", "--user", "--net", "--preserve-credentials"]

    def run_shell(self, host, script):
        command = [*self.get_prefix(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {script}"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, script + result.stderr
        return result.stdout

    def add_interface(self, host, interface, address=None):
        port = f"{host[:5]}-{interface}"
        # Like a network card after a driver reload, an interface that is created again keeps its MAC address.
        mac_address = bytes([2, 0, *map(int, get_address(host, interface).split("."))]).hex(":")
        peer = f"peer name {interface} address {mac_address} netns {self.holders[host].pid}"
        self.run_shell("switch", f"ip link add {port} type veth {peer} && ip link set {port} master bridge up")
        address = address or get_address(host, interface)
        self.run_shell(host, f"ip address add {address}/24 dev {interface} && ip link set {interface} up")
        wait_until(lambda: "state UP" in self.run_shell(host, f"ip link show {interface}"), f"{interface} is up")

    def make_command(self, arguments):
        host = arguments[arguments.index("--host") + 1] if "--host" in arguments else FEED_HOST
        return [*self.get_prefix(host), *super().make_command(arguments)]

    def stop_processes(self):
        super().stop_processes()
        for holder in self.holders.values():
            holder.communicate()
