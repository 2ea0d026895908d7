#pragma once

#include "wire/wire.hpp"

namespace furlong {

// A larger request is not repeated for silence alone, since its answer may only wait in a queue. A probe for one item
// follows it through that queue, and costs a round trip.
inline constexpr std::uint64_t kMaxRepeatedSize = 4096;

// The items that a receiver expects and has, at one poll: sequences, or the indexes of a snapshot's entries.
struct Transfer {
  RequestMessage message;
  const RangeSet& present;
  Range expected;  // Its end must not decrease during a transfer, except when the first chunk tells it.
  std::uint64_t item_size = 0;
  // Of a repair:
  std::uint64_t head_sequence = 0;  // The stream's next one.
  bool may_displace_live_data = false;

  [[nodiscard]] bool is_repair() const noexcept { return message.header.type == MessageType::kRepairRequest; }
  [[nodiscard]] bool is_awaiting_first_chunk() const noexcept { return !is_repair() && present.is_empty(); }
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

// Decides when a receiver asks which server for the items of one kind that it lacks.
class Requester {
 public:
  virtual ~Requester() = default;

  // Forgets the outstanding requests, so the next poll asks for everything.
  virtual void reset() noexcept = 0;
  // Also ends the pacing.
  virtual void finish_transfer() noexcept = 0;
  // Resets it, and forgets which sequences the servers lack.
  virtual void start_epoch() noexcept = 0;

  // The server of host_index sent `items`. is_new: some of them were missing.
  virtual void on_items(std::uint32_t host_index, const Range& items, bool is_new, std::int64_t now_ns) noexcept = 0;
  virtual void on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept = 0;
  virtual void on_live_loss() noexcept = 0;
  // A hole could not be repaired, so a snapshot follows. is_queue_too_long: the link's queue was the cause.
  virtual void on_repair_refused(bool is_queue_too_long, std::int64_t now_ns) noexcept = 0;
  // Requests the holes of `transfer`, which has some.
  virtual void poll(Transfer& transfer, std::int64_t now_ns) noexcept = 0;

  // Whether no server can repair `sequence` any more.
  [[nodiscard]] virtual bool is_unavailable(std::uint64_t sequence, std::int64_t now_ns) const noexcept = 0;
  // Whether the transfer is slowed to what the link can carry.
  [[nodiscard]] virtual bool is_paced() const noexcept = 0;
};

}  // namespace furlong
