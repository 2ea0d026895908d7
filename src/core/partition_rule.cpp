#include "core/partition_rule.hpp"

#include <algorithm>
#include <stdexcept>

#include "core/stream_name.hpp"

namespace furlong {
namespace {

// The index of the first byte after the root, or npos if the root may continue after `text`.
std::size_t find_root_end(std::string_view text) noexcept {
  constexpr std::string_view kDigits = "0123456789";
  return text.find_first_of(kDigits) == 0 ? text.find_first_not_of(kDigits) : text.find_first_of(" 0123456789");
}

}  // namespace

PartitionRule::PartitionRule(std::uint32_t count, std::vector<std::string> boundaries)
    : count_(count), boundaries_(std::move(boundaries)) {
  if (count == 0 || count > kMaxPartitionCount) {
    throw std::invalid_argument("expected 1 to " + std::to_string(kMaxPartitionCount) +
                                " partitions: partition_count=" + std::to_string(count));
  }
  if (!boundaries_.empty() && boundaries_.size() != count - 1) {
    throw std::invalid_argument("expected one boundary less than partitions: partition_count=" + std::to_string(count) +
                                " boundary_count=" + std::to_string(boundaries_.size()));
  }
  for (std::size_t index = 0; index < boundaries_.size(); ++index) {
    if (Symbol::parse(boundaries_[index]) && (index == 0 || boundaries_[index - 1] < boundaries_[index])) continue;
    throw std::invalid_argument("expected symbols of 1 to 24 bytes in ascending order: boundary_index=" +
                                std::to_string(index));
  }
}

std::uint64_t PartitionRule::get_hash() const noexcept {
  if (count_ == 1) return 0;
  std::uint64_t hash = count_;
  for (const std::string& boundary : boundaries_) hash = hash * 0x9E37'79B9'7F4A'7C15 + hash_text(boundary);
  return hash | (std::uint64_t{1} << 63U);
}

std::uint32_t PartitionRule::get_partition(std::string_view symbol) const noexcept {
  if (!boundaries_.empty())
    return static_cast<std::uint32_t>(std::ranges::upper_bound(boundaries_, symbol) - boundaries_.begin());
  // The upper bits of FNV-1a hardly depend on the last byte, and its lower bits only on each byte's lower bits.
  const std::uint64_t hash = hash_text(symbol.substr(0, find_root_end(symbol)));
  const std::uint64_t mixed_hash = ((hash ^ (hash >> 32U)) * 0x9E37'79B9'7F4A'7C15) >> 32U;
  return static_cast<std::uint32_t>((mixed_hash * count_) >> 32U);
}

PartitionSet PartitionRule::get_prefix_partitions(std::string_view prefix) const noexcept {
  if (boundaries_.empty() && find_root_end(prefix) == std::string_view::npos) return get_all_partitions();
  const std::uint32_t first_index = get_partition(prefix);
  std::uint32_t last_index = first_index;
  while (last_index < boundaries_.size() && boundaries_[last_index].starts_with(prefix)) ++last_index;
  return make_partition_set(first_index, last_index);
}

}  // namespace furlong
