#include "cli/host_selection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <vector>

#include "config/config.hpp"
#include "config/config_values.hpp"
#include "core/stream_name.hpp"
#include "segment/partition_file.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr const char* kHostHelp = "The host's name in the file. Default: the only host whose address this machine has";

std::vector<std::string> list_local_hosts(const ClusterConfig& cluster) {
  std::vector<std::string> names;
  for (const HostConfig& host : cluster.hosts) {
    if (find_interface(host.address)) names.push_back(host.name);
  }
  return names;
}

std::vector<std::string> list_streams(const std::string& directory) {
  constexpr std::string_view kPrefix = "furlong-";
  std::vector<std::string> streams;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string stem = entry.path().stem();
    const std::string extension = entry.path().extension();
    if ((extension == ".segment" || extension == ".partitions") && stem.starts_with(kPrefix))
      streams.push_back(escape_text(stem.substr(kPrefix.size())));
  }
  if (error) throw std::system_error(error, "cannot read directory=" + directory);
  if (streams.empty()) {
    throw std::runtime_error(fmt::format(
        "directory={} has no segment; start the host's publisher or receiver, or pass --directory or --config",
        directory));
  }
  // A partition's segment is listed by itself only if no partition file covers it.
  const std::set<std::string, std::less<>> names(streams.begin(), streams.end());
  streams.clear();
  std::ranges::copy_if(names, std::back_inserter(streams), [&](const std::string& name) {
    return get_whole_stream_name(name) == name || !names.contains(get_whole_stream_name(name));
  });
  return streams;
}

// One for each partition, whether or not the host receives it.
void add_segments(std::vector<SegmentSelection>& segments, const SegmentSelection& stream) {
  const std::optional<PartitionFile> file = PartitionFile::open_for_reader(stream.directory, stream.stream);
  if (!file) return segments.push_back(stream);
  for (std::uint32_t index = 0; index < file->get_rule().get_count(); ++index) {
    SegmentSelection& segment = segments.emplace_back(stream);
    segment.stream = get_partition_name(stream.stream, index);
    segment.cluster.partition_rule = file->get_rule();
  }
}

}  // namespace

void add_host_arguments(CLI::App& command, HostArguments& arguments, const char* stream_help) {
  command.add_option("config", arguments.config_path, "The cluster's TOML file")->required();
  command.add_option("--host", arguments.host_name, kHostHelp);
  if (stream_help != nullptr) command.add_option("--stream", arguments.stream, stream_help);
}

const HostConfig& select_host(const ClusterConfig& cluster, const std::string& name) {
  if (!name.empty()) return find_host(cluster, name);
  const std::vector<std::string> local_names = list_local_hosts(cluster);
  if (local_names.size() == 1) return find_host(cluster, local_names.front());
  throw std::runtime_error(
      local_names.empty()
          ? fmt::format(R"(this machine has the address of no host of {}; check hosts.address{})",
                        cluster.stream.empty() ? cluster.path : fmt::format(R"(stream "{}")", cluster.stream),
                        cluster.subnets.empty() ? "" : ", or give the machine exactly one address in a hosts.subnet")
          : fmt::format("several hosts are on this machine; pass --host with one of {}", fmt::join(local_names, ", ")));
}

const Config& select_published_stream(const ClusterFile& file, const HostArguments& arguments) {
  if (!arguments.stream.empty() || file.streams.size() == 1) return find_stream(file, arguments.stream);
  const ClusterConfig& cluster = file.shared.cluster;
  std::vector<const Config*> streams;
  if (!arguments.host_name.empty() || list_local_hosts(cluster).size() == 1)
    streams = list_host_streams(file, select_host(cluster, arguments.host_name).name, Role::kPublisher);
  if (streams.size() == 1) return *streams.front();
  std::vector<std::string> names;
  for (const Config& config : file.streams) {
    if (streams.empty() || std::ranges::count(streams, &config) != 0) names.push_back(config.cluster.stream);
  }
  throw ConfigError(fmt::format("{}: pass --stream with one of {}", file.shared.path, fmt::join(names, ", ")));
}

std::vector<const Config*> select_host_streams(const ClusterFile& file, const HostConfig& host,
                                               const HostArguments& arguments) {
  if (!arguments.stream.empty()) {
    std::vector<const Config*> partitions = find_partitions(file, arguments.stream);
    const std::vector<const Config*> taken = list_host_streams(file, host.name, Role::kReader);
    const Config* const first = partitions.front();
    std::erase_if(partitions, [&](const Config* config) { return std::ranges::count(taken, config) == 0; });
    if (!partitions.empty()) return partitions;
    static_cast<void>(find_host(first->cluster, host.name));  // Its error names the stream's hosts.
    return {first};
  }
  std::vector<const Config*> streams = list_host_streams(file, host.name, Role::kReader);
  if (streams.empty()) throw ConfigError(fmt::format(R"({}: host "{}" takes no stream)", file.shared.path, host.name));
  return streams;
}

void add_segment_options(CLI::App& command, SegmentSelection& selection, const char* stream_help) {
  command.add_option("--stream", selection.host.stream, stream_help);
  auto* directory =
      command.add_option("--directory", selection.directory, "Of the segment. Default: $FURLONG_DIRECTORY or /dev/shm");
  auto* config = command.add_option("--config", selection.host.config_path,
                                    "Take the streams and the directory from the cluster's TOML file");
  config->excludes(directory);
  command.add_option("--host", selection.host.host_name, "Default: this machine's host; the last, on loopback")
      ->needs(config);
}

std::vector<SegmentSelection> list_selected_segments(const SegmentSelection& selection) {
  const HostArguments& arguments = selection.host;
  std::vector<SegmentSelection> segments;
  if (arguments.config_path.empty()) {
    const std::string directory = resolve_segment_directory(selection.directory);
    for (const std::string& stream : arguments.stream.empty() ? list_streams(directory) : std::vector{arguments.stream})
      add_segments(segments, {stream, directory, arguments});
    return segments;
  }
  const ClusterFile file = load_cluster_file(arguments.config_path);
  const ClusterConfig& cluster =
      (arguments.stream.empty() ? file.shared : *find_partitions(file, arguments.stream).front()).cluster;
  // Any host of a cluster on loopback has the same prices, so a reader need not name one.
  const bool uses_last_host = arguments.host_name.empty() && is_loopback_address(cluster.hosts.back().address);
  const HostConfig& host = uses_last_host ? cluster.hosts.back() : select_host(cluster, arguments.host_name);
  for (const Config* config : select_host_streams(file, host, arguments))
    segments.push_back({config->cluster.stream, host.directory, arguments, config->cluster});
  return segments;
}

void resolve_segment_selection(SegmentSelection& selection) {
  const std::vector<SegmentSelection> segments = list_selected_segments(selection);
  selection = segments.front();
  if (segments.size() == 1) return;
  std::vector<std::string> names;
  names.reserve(segments.size());
  for (const SegmentSelection& segment : segments) names.emplace_back(get_whole_stream_name(segment.stream));
  names.erase(std::unique(names.begin(), names.end()), names.end());
  selection.stream = names.front();
  if (names.size() == 1) return;
  throw std::runtime_error(fmt::format("directory={} has several streams; pass --stream with one of {}",
                                       selection.directory, fmt::join(names, ", ")));
}

}  // namespace furlong
