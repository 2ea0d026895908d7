#pragma once

#include <array>
#include <optional>
#include <vector>

#include "os/page_population.hpp"
#include "protocol/relay/fragment.hpp"

namespace furlong {

struct AssembledBatch : ReceivedBatch {
  std::int64_t complete_ns = 0;  // Since then it has only waited for lower batches.
};

// Rebuilds the publisher's batches from their fragments, and restores their order, so that the Receiver sees one path
// on which a hole is a loss.
//
// Invariant: a batch is released at most once, with the bytes that were sent. It is released before a lower one only
// if a complete batch has waited for that one beyond the reorder timeout, or the window has passed it.
class BatchAssembler {
 public:
  static constexpr std::size_t kWindowSize = 256;  // Batches.

  explicit BatchAssembler(const ClusterConfig& config);

  // `header` passed FragmentReader and is no probe. Call release_batch until it is empty before the next call.
  void add_fragment(const FragmentHeader& header, std::span<const std::byte> payload, std::int64_t now_ns) noexcept;
  // Stops waiting for the batches that are overdue. No fragment that arrived before drained_ns may be unread.
  void skip_overdue_batches(std::int64_t drained_ns) noexcept;
  // The next batch, with its publisher's sender as the source. It is valid until the next add_fragment.
  [[nodiscard]] std::optional<AssembledBatch> release_batch() noexcept;

  // Fragments of lower epochs are ignored.
  [[nodiscard]] const Epoch& get_epoch() const noexcept { return epoch_; }
  // Follows the highest batch of that epoch.
  [[nodiscard]] std::uint64_t get_end_number() const noexcept { return end_number_; }

 private:
  enum class SlotState : std::uint8_t { kEmpty, kPartial, kComplete, kReleased };
  struct Slot {
    std::uint64_t batch_number = 0;
    SlotState state = SlotState::kEmpty;
    std::uint8_t complete_column_count = 0;
    std::uint16_t buffer_index = 0;  // While kPartial or kComplete.
    BatchLayout layout;
    std::int64_t complete_ns = 0;
    std::int64_t overtaken_ns = kMaxTimeNs;                    // When a higher batch was first complete.
    std::array<std::uint16_t, kMaxColumnCount> shard_masks{};  // By column.
  };

  [[nodiscard]] Slot& get_slot(std::uint64_t batch_number) noexcept { return slots_[batch_number % kWindowSize]; }
  [[nodiscard]] std::span<std::byte> get_buffer(const Slot& slot) const noexcept {
    return {&buffers_[slot.buffer_index * kMaxCodedBatchSize], kMaxCodedBatchSize};
  }
  void start_window(std::uint64_t batch_number) noexcept;
  void extend_window(std::uint64_t batch_number) noexcept;
  void complete_batch(Slot& slot, std::int64_t now_ns) noexcept;
  void record_reorder_delay(std::int64_t delay_ns, std::int64_t now_ns) noexcept;
  void free_buffer(Slot& slot) noexcept;

  const ClusterConfig& config_;
  Epoch epoch_;
  std::uint32_t publisher_address_ = 0;
  // The slots hold the kWindowSize numbers below end_number_. Those from next_number_ on are awaited or held.
  std::uint64_t next_number_ = 0;
  std::uint64_t complete_end_number_ = 0;  // Follows the highest complete batch.
  std::uint64_t end_number_ = 0;
  std::optional<std::uint64_t> late_number_;  // A skipped batch that has just become complete.
  // The longest recent time from a batch's being overtaken to its completion, except for rare outliers.
  std::int64_t reorder_delay_ns_ = 0;
  std::uint32_t outlier_credit_ = 0;  // In completed batches.
  std::int64_t next_decay_ns_ = kNoTimeNs;
  std::vector<Slot> slots_{kWindowSize};
  // The last freed buffer is used first, so only a few are ever resident or in the cache.
  UninitializedArray<std::byte> buffers_{kWindowSize * kMaxCodedBatchSize, false};
  std::vector<std::uint16_t> free_buffer_indexes_;
};

}  // namespace furlong
