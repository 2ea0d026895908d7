#pragma once

#include "wire/wire.hpp"

namespace furlong {

// The items that a receiver expects and has, at one poll: sequences, or a snapshot's instrument ids.
struct Transfer {
  RequestMessage message;
  const RangeSet& present;
  Range expected;
  std::uint64_t item_size = 0;

  [[nodiscard]] bool is_repair() const noexcept { return message.header.type == MessageType::kRepairRequest; }
  [[nodiscard]] std::uint64_t get_missing_size(const Range& range) const noexcept {
    std::uint64_t item_count = 0;
    if (const Range part = range.intersect(expected); !part.is_empty())
      present.visit_holes(part, [&](const Range& hole) { item_count += hole.get_size(); });
    return item_count * item_size;
  }
  // Puts the leading holes of `range` into `message`, up to max_size bytes or one item. Returns the range from the
  // first of them to the last. `range` must have a hole.
  Range select_holes(const Range& range, std::uint64_t max_size) noexcept {
    std::uint64_t item_count = std::max<std::uint64_t>(max_size / item_size, 1);
    Range rest = range.intersect(expected);
    for (message.range_count = 0; message.range_count < RequestMessage::kMaxRangeCount && item_count != 0;) {
      Range hole = present.find_first_hole(rest);
      if (hole.is_empty()) break;
      rest.begin = hole.end = std::min(hole.end, hole.begin + item_count);
      item_count -= hole.get_size();
      message.ranges[message.range_count++] = hole;
    }
    return {message.ranges[0].begin, rest.begin};
  }
};

}  // namespace furlong
