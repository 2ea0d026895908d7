#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "feed/trace.hpp"

namespace furlong {

// Keeps a trace's instrument ids below max_instruments. A recording numbers every symbol that its recorder ever saw,
// but only those since the last snapshot need an id. An id changes only if it is too high or has been given to another.
class InstrumentIdMap {
 public:
  explicit InstrumentIdMap(std::uint32_t max_instruments) noexcept : max_instruments_(max_instruments) {}

  // Takes the trace's entries in order. Returns false if more than max_instruments ids are in use.
  [[nodiscard]] bool map_entries(std::span<Update> entries);

 private:
  static constexpr std::uint32_t kNoId = 0xFFFF'FFFF;

  [[nodiscard]] bool assign_id(std::uint32_t input_id);
  [[nodiscard]] bool is_assigned(std::uint32_t output_id) const noexcept {
    return output_id < is_assigned_.size() && is_assigned_[output_id];
  }

  std::uint32_t max_instruments_;
  std::vector<std::uint32_t> output_ids_;  // By input id.
  std::vector<bool> is_assigned_;          // By output id.
  std::uint32_t first_free_id_ = 0;        // No lower output id is free.
  std::uint32_t identity_count_ = 0;       // Each lower id is mapped to itself.
};

}  // namespace furlong
