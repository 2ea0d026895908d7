#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "furlong/detail/poll_batch.hpp"

namespace furlong {

// Converts between the program's handles and those of each partition's SubscriberCore. Both count up from 0 without
// holes, so a program's arrays need not know of partitions.
//
// Invariant: each of the program's handles denotes one handle of a partition, and the reverse mapping gives the first
// that does. Neither ever changes.
class HandleMap {
 public:
  HandleMap(std::uint32_t partition_count, detail::PartitionIndex& index)
      : handles_(partition_count), run_sizes_(partition_count), index_(index) {}

  [[nodiscard]] std::span<const detail::HandleLocation> get_locations() const noexcept { return locations_; }
  // By the partition's handle.
  [[nodiscard]] std::span<const InstrumentHandle> get_handles(std::uint32_t partition) const noexcept {
    return handles_[partition];
  }

  // How many of those are consecutive from the first on, as after a first snapshot. They need no lookup, which is a
  // cache miss in a large partition.
  [[nodiscard]] std::uint32_t get_run_size(std::uint32_t partition) const noexcept { return run_sizes_[partition]; }

  // Gives the next of the program's handles to each of the partition's first handle_count that has none.
  void add_handles(std::uint32_t partition, std::size_t handle_count) {
    std::vector<InstrumentHandle>& handles = handles_[partition];
    while (handles.size() < handle_count) {
      locations_.push_back({partition, static_cast<std::uint32_t>(handles.size())});
      handles.push_back({index_.instrument_count++});
      if (handles.back().index - handles.front().index + 1 == handles.size()) ++run_sizes_[partition];
    }
    index_.locations = locations_.data();
  }
  // Gives the next of the program's handles to an instrument that has one already.
  void add_alias(InstrumentHandle instrument) {
    locations_.push_back(locations_[instrument.index]);
    ++index_.instrument_count;
    index_.locations = locations_.data();
  }
  // Reserves addresses, so that no poll copies a large array.
  void reserve_handles(std::uint32_t partition, std::size_t handle_count) {
    handles_[partition].reserve(handle_count);
    locations_.reserve(handle_count * handles_.size());
    index_.locations = locations_.data();
  }

 private:
  std::vector<detail::HandleLocation> locations_;  // By the program's handle.
  std::vector<std::vector<InstrumentHandle>> handles_;
  std::vector<std::uint32_t> run_sizes_;
  detail::PartitionIndex& index_;
};

}  // namespace furlong
