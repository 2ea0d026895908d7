#include "protocol/relay/batch_assembler.hpp"

#include "protocol/relay/erasure_code.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxInitialReorderTimeoutNs = 4 * kMillisecondNs;
constexpr std::int64_t kReorderDelayHalfLifeNs = 500 * kMillisecondNs;
// One batch in this many, and this many in a row, may be repaired although they are only late.
constexpr std::uint32_t kBatchesPerOutlier = 32;
constexpr std::uint32_t kMaxConsecutiveOutlierCount = 8;

}  // namespace

BatchAssembler::BatchAssembler(const ClusterConfig& config) : config_(config) {
  for (std::uint16_t index = kWindowSize; index-- > 0;) free_buffer_indexes_.push_back(index);
}

void BatchAssembler::add_fragment(const FragmentHeader& header, std::span<const std::byte> payload,
                                  std::int64_t now_ns) noexcept {
  if (header.header.epoch < epoch_) return;
  if (header.header.epoch != epoch_ || header.batch_number >= end_number_ + kWindowSize) [[unlikely]] {
    epoch_ = header.header.epoch;
    publisher_address_ = header.publisher_address;
    start_window(header.batch_number < kWindowSize ? 0 : header.batch_number);
  }
  extend_window(header.batch_number);
  Slot& slot = get_slot(header.batch_number);
  if (slot.batch_number != header.batch_number || slot.state > SlotState::kPartial) return;
  const BatchLayout& layout = header.layout;
  if (slot.state == SlotState::kEmpty) {
    slot.state = SlotState::kPartial;
    slot.layout = layout;
    slot.buffer_index = free_buffer_indexes_.back();
    free_buffer_indexes_.pop_back();
  }
  std::uint16_t& shard_mask = slot.shard_masks[header.column_index];
  const auto shard_bit = static_cast<std::uint16_t>(1U << header.shard_index);
  if (layout != slot.layout || (shard_mask & shard_bit) != 0 || std::popcount(shard_mask) == layout.data_shard_count)
    return;
  const std::size_t offset = (header.shard_index * layout.column_count + header.column_index) * payload.size();
  std::ranges::copy(payload, get_buffer(slot).subspan(offset).begin());
  shard_mask |= shard_bit;
  if (std::popcount(shard_mask) != layout.data_shard_count) return;
  restore_column(layout, header.column_index, shard_mask, get_buffer(slot));
  if (++slot.complete_column_count == layout.column_count) complete_batch(slot, now_ns);
}

void BatchAssembler::start_window(std::uint64_t batch_number) noexcept {
  for (Slot& slot : slots_) free_buffer(slot);
  next_number_ = complete_end_number_ = end_number_ = batch_number;
}

// A complete batch that the window passes is lost, and repaired with the one that it waited for.
void BatchAssembler::extend_window(std::uint64_t batch_number) noexcept {
  for (; end_number_ <= batch_number; ++end_number_) {
    free_buffer(get_slot(end_number_));
    get_slot(end_number_) = {.batch_number = end_number_};
    if (end_number_ - next_number_ == kWindowSize) ++next_number_;
  }
  complete_end_number_ = std::max(complete_end_number_, next_number_);
}

void BatchAssembler::complete_batch(Slot& slot, std::int64_t now_ns) noexcept {
  slot.state = SlotState::kComplete;
  slot.complete_ns = now_ns;
  if (slot.batch_number < next_number_) late_number_ = slot.batch_number;
  record_reorder_delay(now_ns - slot.overtaken_ns, now_ns);
  for (; complete_end_number_ < slot.batch_number; ++complete_end_number_) {
    get_slot(complete_end_number_).overtaken_ns = now_ns;
  }
  complete_end_number_ = std::max(complete_end_number_, slot.batch_number + 1);
}

// A timeout above half of max_age makes every lost batch a stale period. It is worth that only if so many batches are
// late that their repairs would overload the hosts (journal/half-stalled-hosts.md).
void BatchAssembler::record_reorder_delay(std::int64_t delay_ns, std::int64_t now_ns) noexcept {
  if (now_ns >= next_decay_ns_) {
    next_decay_ns_ = now_ns + kReorderDelayHalfLifeNs;
    reorder_delay_ns_ /= 2;
  }
  outlier_credit_ = std::min(outlier_credit_ + 1, kMaxConsecutiveOutlierCount * kBatchesPerOutlier);
  if (delay_ns > std::max(reorder_delay_ns_, config_.max_age_ns / 4) && outlier_credit_ >= kBatchesPerOutlier) {
    outlier_credit_ -= kBatchesPerOutlier;
    delay_ns = config_.max_age_ns / 4;
  }
  reorder_delay_ns_ = std::clamp(delay_ns, reorder_delay_ns_, get_max_forwarding_delay_ns(config_));
}

void BatchAssembler::skip_overdue_batches(std::int64_t drained_ns) noexcept {
  const std::int64_t min_timeout_ns = std::min(config_.max_age_ns / 4, kMaxInitialReorderTimeoutNs);
  const std::int64_t timeout_ns =
      std::clamp(2 * reorder_delay_ns_, min_timeout_ns, get_max_forwarding_delay_ns(config_));
  for (; next_number_ < complete_end_number_; ++next_number_) {
    const Slot& slot = get_slot(next_number_);
    if (slot.state == SlotState::kComplete) return;
    // Waiting ends before the window would lose the batches that are held.
    if (drained_ns - slot.overtaken_ns < timeout_ns && end_number_ - next_number_ < kWindowSize / 2) return;
  }
}

std::optional<AssembledBatch> BatchAssembler::release_batch() noexcept {
  if (!late_number_ && (next_number_ == end_number_ || get_slot(next_number_).state != SlotState::kComplete))
    return std::nullopt;
  Slot& slot = get_slot(late_number_ ? *late_number_ : next_number_++);
  late_number_.reset();
  free_buffer(slot);
  return AssembledBatch{{{get_buffer(slot).first(slot.layout.batch_size), slot.layout.datagram_size},
                         config_.get_endpoint(publisher_address_, Port::kSender)},
                        slot.complete_ns};
}

void BatchAssembler::free_buffer(Slot& slot) noexcept {
  if (slot.state == SlotState::kPartial || slot.state == SlotState::kComplete)
    free_buffer_indexes_.push_back(slot.buffer_index);
  slot.state = SlotState::kReleased;
}

}  // namespace furlong
