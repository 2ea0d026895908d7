#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "protocol/cluster_config.hpp"

namespace furlong {

// The arguments "CONFIG --host NAME" of a command that acts as one host.
struct HostArguments {
  std::string config_path;
  std::string host_name;
};
void add_host_arguments(CLI::App& command, HostArguments& arguments);

// The host with this name. An empty name selects the only host whose address this machine has.
[[nodiscard]] const HostConfig& select_host(const ClusterConfig& cluster, const std::string& name);

// The options of a command that reads one host's segment.
struct SegmentSelection {
  std::string stream;
  std::string directory;
  HostArguments host;
  ClusterConfig cluster;  // Has no hosts without --config.
};
void add_segment_options(CLI::App& command, SegmentSelection& selection);

// Fills in stream and directory: from the configuration, or else with the default directory and its only stream.
void resolve_segment_selection(SegmentSelection& selection);

}  // namespace furlong
