#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/cluster_config.hpp"
#include "segment/partition_file.hpp"

namespace furlong {

// Creates the host's partition file for the stream of which `config` is a partition. Throws std::runtime_error.
PartitionFile open_partition_file(const ClusterConfig& config, const HostConfig& host);
// Removes that file unless a partition still has a segment. Returns whether it is absent afterwards.
bool remove_unused_partition_file(const std::string& directory, const std::string& stream);

// Which partitions a host's readers need, for each of its streams.
class PartitionDemand {
 public:
  // Whether a reader needed the partition of `config` at the first call for its stream since expire_demands. It creates
  // the stream's file if that is missing. Throws std::runtime_error.
  [[nodiscard]] bool has_demand(const ClusterConfig& config, const HostConfig& host);
  // Also closes the files of the streams that has_demand was not asked about since the last call.
  void expire_demands();

 private:
  struct Stream {
    // The last is current. A live reader makes no system call, so it keeps its lock on a file that was deleted.
    std::vector<PartitionFile> files;
    std::optional<PartitionSet> demand;
  };

  std::map<std::string, Stream, std::less<>> streams_;
};

}  // namespace furlong
