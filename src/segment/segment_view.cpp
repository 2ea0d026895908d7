#include "segment/segment_view.hpp"

#include "core/spin.hpp"

namespace furlong {
namespace {

// About 20 us. A write takes nanoseconds, so a writer that stays longer is descheduled or dead.
constexpr int kMaxReadAttempts = 512;

}  // namespace

bool SegmentView::read_entry(std::uint32_t instrument_id, InstrumentState& state) const noexcept {
  const InstrumentState& entry = table_[instrument_id].state;
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const std::uint64_t version = begin_read(entry.sequence);
    load_payload(entry, state);
    if (version != kWriteInProgress && validate_read(entry.sequence, version)) return true;
    pause_cpu();
  }
  return false;
}

bool SegmentView::wait_for_record(std::uint64_t position, Record& record) const noexcept {
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const SlotStatus status = poll_record(position, record);
    if (status != SlotStatus::kPending) return status == SlotStatus::kValid;
    pause_cpu();
  }
  return false;
}

std::optional<StreamState> SegmentView::read_checkpoint() const noexcept {
  StreamState state;
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    // Pairs with the store in SegmentWriter::write_checkpoint.
    const std::uint64_t number = load_shared(header_->checkpoint_number, std::memory_order_acquire);
    if (header_->checkpoints[number % 2].read(number, state)) return state;
  }
  return std::nullopt;
}

std::optional<StreamState> SegmentView::read_head() const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  if (generation % 2 != 0) return std::nullopt;
  std::optional<StreamState> state = read_checkpoint();
  const auto is_continuous = [](const Record& record) { return record.update.kind != kInterruptRecord; };
  if (!state || !replay_to_cursor(*state, is_continuous) || !validate_read(header_->generation, generation)) {
    return std::nullopt;
  }
  return state;
}

}  // namespace furlong
