"""Runs examples/venues.toml with its own ports and directories."""

import json

from support.envelope import write_key_file
from support.loopback_cluster import LoopbackCluster, find_free_base_port, wait_for_output, wait_until

STREAM_NAMES = ("nyse", "arca", "iex")


class VenueCluster(LoopbackCluster):
    def __init__(self, furlong_binary, example_path, directory):
        self.furlong_binary = furlong_binary
        self.directory = directory
        # The shared ports and those of four streams' publishers, and then a feed line for each.
        self.base_port = find_free_base_port(port_count=30)
        self.config_path = directory / "cluster.toml"
        self.processes = []
        self.config_path.write_text(example_path.read_text())
        write_key_file(directory / "cluster.key")
        self.edit_config("[network]\n", f'[network]\nbase_port = {self.base_port}\nkey_file = "cluster.key"\n')
        for number in (1, 2, 3):
            self.edit_config(f":1470{number}", f":{self.get_line_port(number)}")
        self.edit_config('"/dev/shm/furlong-venues-', '"')
        self.edit_config('name = "gamma"\n', 'name = "gamma"\ndirectory = "gamma"\n')

    def get_line_port(self, number):
        return self.base_port + 25 + number

    def start_cluster(self, *options):
        supervisor = self.start_command("up", self.config_path, *options)
        wait_for_output(supervisor, "the cluster is up")
        for stream in STREAM_NAMES:
            self.wait_for_fresh_price("gamma", stream)
        return supervisor

    def wait_for_fresh_price(self, host, stream):
        tail = self.start_tail(host, "--stream", stream)
        wait_for_output(tail, " fresh ")
        tail.terminate()
        tail.wait()

    def find_daemons(self, host, role):
        """Returns the entries of `furlong top --json` by stream."""
        processes = json.loads(self.run_command("top", "--directory", self.directory / host, "--json").stdout)
        return {process["stream"]: process for process in processes if process["role"] == role}

    def wait_for_counter(self, host, role, stream, name, value):
        def has_value():
            return self.find_daemons(host, role).get(stream, {}).get("counters", {}).get(name) == value

        wait_until(has_value, f"the {role} of {stream} on {host} has {name}={value}")
