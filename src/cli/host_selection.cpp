#include "cli/host_selection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "config/config.hpp"
#include "config/config_values.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr const char* kHostHelp = "The host's name in the file. Default: the only host whose address this machine has";

std::string find_only_stream(const std::string& directory) {
  constexpr std::string_view kPrefix = "furlong-";
  std::vector<std::string> streams;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string stem = entry.path().stem();
    if (entry.path().extension() == ".segment" && stem.starts_with(kPrefix)) {
      streams.push_back(escape_text(stem.substr(kPrefix.size())));
    }
  }
  if (error) throw std::system_error(error, "cannot read directory=" + directory);
  if (streams.size() == 1) return streams.front();
  if (streams.empty()) {
    throw std::runtime_error(fmt::format(
        "directory={} has no segment; start the host's publisher or receiver, or pass --directory or --config",
        directory));
  }
  std::ranges::sort(streams);
  throw std::runtime_error(fmt::format("directory={} has several streams; pass --stream with one of {}", directory,
                                       fmt::join(streams, ", ")));
}

}  // namespace

void add_host_arguments(CLI::App& command, HostArguments& arguments) {
  command.add_option("config", arguments.config_path, "The cluster's TOML file")->required();
  command.add_option("--host", arguments.host_name, kHostHelp);
}

const HostConfig& select_host(const ClusterConfig& cluster, const std::string& name) {
  if (!name.empty()) return find_host(cluster, name);
  std::vector<std::string> local_names;
  for (const HostConfig& host : cluster.hosts) {
    if (find_interface(host.address)) local_names.push_back(host.name);
  }
  if (local_names.size() == 1) return find_host(cluster, local_names.front());
  throw std::runtime_error(
      local_names.empty()
          ? fmt::format(R"(this machine has the address of no host of stream "{}"; check hosts.address)",
                        cluster.stream)
          : fmt::format("several hosts are on this machine; pass --host with one of {}", fmt::join(local_names, ", ")));
}

void add_segment_options(CLI::App& command, SegmentSelection& selection) {
  auto* stream = command.add_option("--stream", selection.stream, "Default: the only stream in the directory");
  auto* directory =
      command.add_option("--directory", selection.directory, "Of the segment. Default: $FURLONG_DIRECTORY or /dev/shm");
  auto* config = command.add_option("--config", selection.host.config_path, "Take both from the cluster's TOML file");
  config->excludes(stream, directory);
  command.add_option("--host", selection.host.host_name, "Default: this machine's host; the last, on loopback")
      ->needs(config);
}

void resolve_segment_selection(SegmentSelection& selection) {
  if (!selection.host.config_path.empty()) {
    selection.cluster = load_config(selection.host.config_path).cluster;
    selection.stream = selection.cluster.stream;
    // Any host of a cluster on loopback has the same prices, so a reader need not name one.
    const HostConfig& last_host = selection.cluster.hosts.back();
    const bool uses_last_host = selection.host.host_name.empty() && is_loopback_address(last_host.address);
    selection.directory =
        (uses_last_host ? last_host : select_host(selection.cluster, selection.host.host_name)).directory;
  }
  selection.directory = resolve_segment_directory(selection.directory);
  if (selection.stream.empty()) selection.stream = find_only_stream(selection.directory);
}

}  // namespace furlong
