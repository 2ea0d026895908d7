#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "client/batch_reader.hpp"
#include "client/instrument_table.hpp"
#include "client/local_snapshot.hpp"
#include "client/segment_attachment.hpp"
#include "client/subscription.hpp"

namespace furlong {

// Makes a subscriber's table exact after a gap or an addition to its subscription, and describes the result in
// batch.gap and batch.snapshot.
class SnapshotRecovery {
 public:
  static constexpr std::int64_t kAdditionRetryNs = 100 * kMicrosecondNs;

  SnapshotRecovery(detail::PollBatch& batch, SegmentAttachment& segment, InstrumentTable& table,
                   Subscription& subscription, BatchReader& reader, bool is_updates_only) noexcept
      : batch_(batch),
        segment_(segment),
        table_(table),
        subscription_(subscription),
        reader_(reader),
        snapshot_(table, is_updates_only) {}

  // Follows each change of the segment's view, also to none.
  void record_segment_change() noexcept {
    has_new_segment_ = batch_.epoch != Epoch{};
    scan_ = {};
  }
  // Whether the last snapshot was of the current segment.
  [[nodiscard]] bool has_used_segment() const noexcept { return !has_new_segment_ && batch_.epoch != Epoch{}; }
  void reserve(std::uint32_t max_instruments) { snapshot_.reserve(max_instruments); }

  [[nodiscard]] bool can_accept_lower_epoch(const SegmentView& view, std::int64_t stale_duration_ns,
                                            std::int64_t now_ns) const noexcept;
  // Copies the segment's table. If that succeeds, resume_reading must follow with the result.
  [[nodiscard]] std::optional<StreamState> take_snapshot(const SegmentView& view, bool accepts_lower_epoch) noexcept;
  void resume_reading(const SegmentView& view, const StreamState& state, GapCause cause) noexcept;
  // Follows resume_reading. A filter could hide a skipped update.
  [[nodiscard]] bool has_skipped_only_empty_messages() const noexcept {
    return !table_.is_filtered() && batch_.gap.cause == GapCause::kLapped && !may_have_unreported_loss_ &&
           batch_.snapshot.changed_instruments.empty();
  }
  // Whether take_snapshot has begun additions, from then until finish_additions, which precedes their snapshot event.
  [[nodiscard]] bool has_added_instruments() const noexcept { return has_added_instruments_; }
  void finish_additions() noexcept { has_added_instruments_ = false; }

  [[nodiscard]] bool is_addition_due(std::int64_t now_ns) const noexcept { return now_ns >= next_addition_ns_; }
  // True if it added instruments, and so set batch.snapshot.
  [[nodiscard]] bool add_instruments(const SegmentView& view) noexcept;
  // Applies the definition at which the reader has stopped with kSymbolChange, and sets batch.gap and batch.snapshot.
  // False if the ring no longer has the records for that.
  [[nodiscard]] bool change_symbol(const SegmentView& view) noexcept;

  // True, with batch.gap set, if the last snapshot can lack something that no gap has reported.
  [[nodiscard]] bool prepare_incomplete_state_gap() noexcept;
  // How many followed instruments lack a field that the feed has to restate.
  [[nodiscard]] std::size_t count_incomplete_instruments() const noexcept;

 private:
  void describe_snapshot(std::span<const InstrumentHandle> changed_instruments) noexcept;
  void describe_partial_snapshot(std::span<const InstrumentHandle> instruments,
                                 const FeedPosition& feed_position) noexcept;
  [[nodiscard]] bool advance_exact_state(const SegmentView& view) noexcept;
  void update_validity(std::uint32_t handle) noexcept;

  detail::PollBatch& batch_;
  SegmentAttachment& segment_;
  InstrumentTable& table_;
  Subscription& subscription_;
  BatchReader& reader_;
  SymbolScan scan_;
  LocalSnapshot snapshot_;
  StreamState exact_state_;  // A state that the reader has passed, with its exact feed position.
  std::array<InstrumentHandle, 2> renamed_instruments_{};
  bool may_have_unreported_loss_ = false;  // As of the last snapshot.
  bool is_known_incomplete_ = false;       // The last snapshot, without a scan of the table.
  bool has_added_instruments_ = false;     // Since the last snapshot.
  bool has_new_segment_ = false;           // The last snapshot was of another segment.
  std::int64_t next_addition_ns_ = kNoTimeNs;
  std::int64_t step_duration_ns_ = 0;  // Of the current addition step, summed over its polls.
};

}  // namespace furlong
