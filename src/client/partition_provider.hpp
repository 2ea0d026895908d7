#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/partition_rule.hpp"
#include "segment/segment_provider.hpp"

namespace furlong {

// Finds how a stream is partitioned on this host, and each partition's segment.
class PartitionProvider {
 public:
  virtual ~PartitionProvider() = default;

  // The current rule, unless it is known to be the one returned last, or is unknown. Throws std::runtime_error.
  [[nodiscard]] virtual std::optional<PartitionRule> find_new_rule(std::int64_t now_ns) = 0;
  // The result gives only segments of `rule`. From its first call on, the host receives the partition for its lifetime.
  [[nodiscard]] virtual std::unique_ptr<SegmentProvider> open_partition(const PartitionRule& rule,
                                                                        std::uint32_t partition) = 0;
};

// `stream` itself for a rule with one partition.
[[nodiscard]] std::string get_segment_name(const std::string& stream, const PartitionRule& rule,
                                           std::uint32_t partition);

// 0 for the name of a whole stream.
[[nodiscard]] std::uint32_t get_partition_index(std::string_view segment_name) noexcept;

// These read the files in `directory`. The first is null, and the second states the demand, if `stream` names a
// partition. Neither makes a system call before its first use.
[[nodiscard]] std::unique_ptr<PartitionProvider> make_host_partition_provider(const std::string& directory,
                                                                              const std::string& stream);
[[nodiscard]] std::unique_ptr<SegmentProvider> make_host_segment_provider(const std::string& directory,
                                                                          const std::string& stream);

}  // namespace furlong
