#include "node/partition_demand.hpp"

#include <filesystem>

#include "core/stream_name.hpp"
#include "os/stream_path.hpp"

namespace furlong {

PartitionFile open_partition_file(const ClusterConfig& config, const HostConfig& host) {
  return PartitionFile::open_for_daemon(host.directory, std::string(get_whole_stream_name(config.stream)),
                                        config.partition_rule, config.segment_group);
}

bool remove_unused_partition_file(const std::string& directory, const std::string& stream) {
  if (!std::filesystem::exists(get_stream_path(directory, stream, ".partitions"))) return true;
  for (std::uint32_t index = 0; index < kMaxPartitionCount; ++index) {
    if (std::filesystem::exists(get_stream_path(directory, get_partition_name(stream, index), ".segment")))
      return false;
  }
  PartitionFile::remove_file(directory, stream);
  return true;
}

bool PartitionDemand::has_demand(const ClusterConfig& config, const HostConfig& host) {
  Stream& stream = streams_[std::string(get_whole_stream_name(config.stream))];
  if (!stream.demand) {
    PartitionSet demand = 0;
    std::erase_if(stream.files, [&](const PartitionFile& file) {
      const PartitionSet file_demand = file.read_demand();
      demand |= file_demand;
      return file_demand == 0 && !file.is_current();
    });
    stream.demand = demand;
    if (stream.files.empty() || !stream.files.back().is_current())
      stream.demand = demand | stream.files.emplace_back(open_partition_file(config, host)).read_demand();
  }
  return has_partition(*stream.demand, config.partition_index);
}

void PartitionDemand::expire_demands() {
  std::erase_if(streams_, [](const auto& entry) { return !entry.second.demand; });
  for (auto& [name, stream] : streams_) stream.demand.reset();
}

}  // namespace furlong
