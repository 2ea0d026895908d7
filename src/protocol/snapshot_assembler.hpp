#pragma once

#include <optional>

#include "core/huge_page_allocator.hpp"
#include "protocol/wire.hpp"

namespace furlong {

// Collects the chunks of one snapshot: the first acceptable one that it sees, whoever asked for it.
class SnapshotAssembler {
 public:
  explicit SnapshotAssembler(std::uint32_t max_instruments) { entries_.reserve(max_instruments); }

  void reset() noexcept {
    position_.reset();
    received_.clear();
  }

  // `chunk` is of the followed epoch. False if it added nothing.
  bool add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept {
    const StreamPosition position = chunk.read<ChunkHeader>().position;
    if (!position_) {
      if (position.next_sequence < minimum_sequence) return false;
      position_ = position;
      entries_.resize(get_entry_range(position).end);
    }
    // Snapshots of one sequence are identical, so their chunks mix, even from different servers.
    const Range range = get_chunk_range(chunk.bytes);
    if (position.next_sequence != position_->next_sequence || range.end > entries_.size() ||
        received_.contains(range)) {
      return false;
    }
    std::memcpy(&entries_[range.begin], chunk.bytes.data() + sizeof(ChunkHeader),
                chunk.bytes.size() - sizeof(ChunkHeader));
    received_.add(range);
    server_index_ = chunk.host_index;
    return true;
  }

  // Empty before the first chunk.
  [[nodiscard]] const std::optional<StreamPosition>& get_position() const noexcept { return position_; }
  [[nodiscard]] bool is_complete() const noexcept {
    return position_ && received_.contains(get_entry_range(*position_));
  }
  [[nodiscard]] const RangeSet& get_received() const noexcept { return received_; }
  [[nodiscard]] std::uint32_t get_server_index() const noexcept { return server_index_; }
  [[nodiscard]] std::span<const InstrumentState> get_entries() const noexcept { return entries_; }

 private:
  std::optional<StreamPosition> position_;
  HugePageVector<InstrumentState> entries_;
  RangeSet received_{4096};
  std::uint32_t server_index_ = 0;
};

}  // namespace furlong
