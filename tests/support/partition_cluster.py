"""Runs examples/partitions.toml with its own ports and directories."""

from support.envelope import write_key_file
from support.loopback_cluster import find_free_base_port, wait_for_output
from support.venue_cluster import VenueCluster

PARTITION_NAMES = tuple(f"options+{index}" for index in range(4))


class PartitionCluster(VenueCluster):
    def __init__(self, furlong_binary, example_path, directory):
        self.furlong_binary = furlong_binary
        self.directory = directory
        # The shared ports and those of four publishers, and then two ports for each partition's feed lines.
        self.base_port = find_free_base_port(port_count=33)
        self.config_path = directory / "cluster.toml"
        self.processes = []
        self.config_path.write_text(example_path.read_text())
        write_key_file(directory / "cluster.key")
        self.edit_config("[network]\n", f'[network]\nbase_port = {self.base_port}\nkey_file = "cluster.key"\n')
        self.edit_config(":14710", f":{self.base_port + 25}")
        self.edit_config('"/dev/shm/furlong-partitions-', '"')
        self.edit_config("sender_addresses", 'session_file = "feed-session"\nsender_addresses')

    def start_cluster(self, *options):
        supervisor = self.start_command("up", self.config_path, *options)
        wait_for_output(supervisor, "the cluster is up")
        return supervisor

    def list_segments(self, host):
        paths = (self.directory / host).glob("furlong-*.segment")
        return sorted(path.stem.removeprefix("furlong-") for path in paths)
