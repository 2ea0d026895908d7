#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

inline constexpr std::uint32_t kMaxPartitionCount = 64;

// Bit i stands for the partition with index i.
using PartitionSet = std::uint64_t;

[[nodiscard]] constexpr PartitionSet make_partition_set(std::uint32_t first_index, std::uint32_t last_index) noexcept {
  return (PartitionSet{2} << last_index) - (PartitionSet{1} << first_index);
}
[[nodiscard]] constexpr bool has_partition(PartitionSet partitions, std::uint32_t index) noexcept {
  return ((partitions >> index) & 1U) != 0;
}

// Maps each symbol to one partition of its stream, by its text alone. The default has one partition.
//
// Without boundaries, the partition is a hash of the symbol's root: the bytes before the first space or digit or, if
// the symbol starts with a digit, the leading digits. With them, partition i has the symbols from boundary i - 1 up to
// but not including boundary i, in the order of unsigned bytes.
class PartitionRule {
 public:
  PartitionRule() = default;
  // Throws std::invalid_argument unless `count` is 1 to kMaxPartitionCount, and `boundaries` is empty or has count - 1
  // ascending symbols.
  explicit PartitionRule(std::uint32_t count, std::vector<std::string> boundaries = {});

  [[nodiscard]] std::uint32_t get_count() const noexcept { return count_; }
  [[nodiscard]] const std::vector<std::string>& get_boundaries() const noexcept { return boundaries_; }
  [[nodiscard]] PartitionSet get_all_partitions() const noexcept { return make_partition_set(0, count_ - 1); }
  // Identifies the rule in segments and datagrams. It is 0 only with one partition.
  [[nodiscard]] std::uint64_t get_hash() const noexcept;

  [[nodiscard]] std::uint32_t get_partition(std::string_view symbol) const noexcept;
  [[nodiscard]] std::uint32_t get_partition(const Symbol& symbol) const noexcept {
    return get_partition(symbol.get_text());
  }
  // Includes the partition of every symbol that starts with `prefix`, whether or not it is listed yet.
  [[nodiscard]] PartitionSet get_prefix_partitions(std::string_view prefix) const noexcept;

  friend bool operator==(const PartitionRule&, const PartitionRule&) = default;

 private:
  std::uint32_t count_ = 1;
  std::vector<std::string> boundaries_;
};

}  // namespace furlong
