#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "config/config.hpp"

namespace furlong {

// The arguments "CONFIG --host NAME --stream NAME" of a command that acts as one host.
struct HostArguments {
  std::string config_path;
  std::string host_name;
  std::string stream;
};
// A null stream_help leaves out --stream.
void add_host_arguments(CLI::App& command, HostArguments& arguments, const char* stream_help);

// The host with this name. An empty name selects the only host whose address this machine has.
[[nodiscard]] const HostConfig& select_host(const ClusterConfig& cluster, const std::string& name);

inline constexpr const char* kPublishedStreamHelp =
    "Default: the file's only stream, or the only one that the host publishes";
// As that text says.
[[nodiscard]] const Config& select_published_stream(const ClusterFile& file, const HostArguments& arguments);

// The stream of `arguments`, or else all that `host` takes. Throws if there is none.
[[nodiscard]] std::vector<const Config*> select_host_streams(const ClusterFile& file, const HostConfig& host,
                                                             const HostArguments& arguments);

// The options of a command that reads a host's segments.
struct SegmentSelection {
  std::string stream;
  std::string directory;
  HostArguments host;
  ClusterConfig cluster;  // Has only its partition_rule without --config.
};
void add_segment_options(CLI::App& command, SegmentSelection& selection,
                         const char* stream_help = "Default: the host's only stream");

// One for the selected stream, or else for each of the host or of the directory. Each has its stream and directory.
// A stream with partitions gives one for each of them.
[[nodiscard]] std::vector<SegmentSelection> list_selected_segments(const SegmentSelection& selection);
// The same for a command that needs exactly one stream, which can have partitions.
void resolve_segment_selection(SegmentSelection& selection);

}  // namespace furlong
