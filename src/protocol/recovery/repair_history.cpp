#include "protocol/recovery/repair_history.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMaxRecordsPerControlRecord = 16;

}  // namespace

void RepairHistory::copy_oldest_updates(const SegmentView& view, const StreamState& head) noexcept {
  const std::uint64_t ring_slots = view.get_geometry().ring_slots;
  const auto get_position = [&](std::uint64_t age) { return head.ring_position - std::min(head.ring_position, age); };
  const std::uint64_t begin = std::max({next_position_, head.install_ring_position, get_position(ring_slots)});
  next_position_ = get_position(ring_slots / 4 * 3);
  Record record;
  for (std::uint64_t position = begin; position < next_position_; ++position) {
    if (!view.read_record(position, record)) return;
    const std::uint64_t record_count = head.ring_position - position;
    if (head.next_sequence - record.sequence > record_count - record_count / kMaxRecordsPerControlRecord) return;
    if (is_control(record.update.kind)) continue;
    if (record.sequence != sequences_.end) sequences_.begin = first_sequence_ = record.sequence;
    sequences_.end = record.sequence + 1;
    if (sequences_.get_size() > entries_.get_size()) ++sequences_.begin;
    entries_[(record.sequence - first_sequence_) % entries_.get_size()] = {record, position};
  }
}

}  // namespace furlong
