#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "client/change_queue.hpp"
#include "client/instrument_table.hpp"
#include "core/no_time.hpp"

namespace furlong {

// Conflation: merges updates and snapshots into changes, limits a poll's time in their callbacks, and repeats a change
// that expired in its callback. All of it is inline, because it runs for each change.
class ChangeDelivery {
 public:
  ChangeDelivery(detail::PollBatch& batch, const InstrumentTable& table) noexcept : batch_(batch), table_(table) {}

  [[nodiscard]] ChangeQueue& get_queue() noexcept { return queue_; }
  [[nodiscard]] std::size_t get_pending_count() const noexcept { return queue_.get_size(); }

  // These apply batch.updates, which is not empty, and batch.snapshot.
  void merge_updates() noexcept {
    const std::span updates = std::span(batch_.updates).first(batch_.update_count);
    queue_.reserve(table_.get_instrument_count());
    queue_.add_updates(updates);
    batch_.current_update = &updates.back();
    batch_.apply_delivered_updates();
  }
  void merge_snapshot() noexcept {
    if (!batch_.is_conflating) return;
    queue_.reserve(table_.get_instrument_count());
    queue_.add_snapshot(batch_.snapshot.changed_instruments);
  }

  void request_change(std::uint32_t handle) {
    if (!batch_.is_conflating || handle >= table_.get_instrument_count() || !table_.is_followed(handle)) return;
    queue_.reserve(table_.get_instrument_count());
    if (batch_.is_delivering_change && queue_.is_reported_in_round(handle)) return queue_.defer_request(handle);
    queue_.add_request(handle);
  }
  void repeat_change(InstrumentHandle instrument) noexcept {
    if (table_.is_followed(instrument.index)) queue_.defer_request(instrument.index);
  }

  // Sets batch.change, unless this poll has no change or no time left. It may renew now_ns.
  [[nodiscard]] bool prepare_change(std::int64_t& now_ns) noexcept {
    if (end_ns_ == kNoTimeNs) {
      queue_.begin_delivery(batch_);
      if (queue_.get_size() > 1) now_ns = batch_.clock();
      end_ns_ = now_ns + std::min(kMaxDurationNs, batch_.max_age_ns / 8) / batch_.sharing_count;
    }
    if (queue_.get_size() == 0 || (now_ns > end_ns_ && !batch_.takes_all_changes)) return false;
    queue_.pop(batch_);
    batch_.is_delivering_change = true;
    return true;
  }
  // The callback of batch.change ended at now_ns.
  void finish_change(std::int64_t now_ns) noexcept {
    batch_.is_delivering_change = false;
    // An invalid instrument is reported when the feed restates it.
    if (now_ns > batch_.change.fresh_until_ns && batch_.changed_state.has_valid(detail::kRequiredFields))
      repeat_change(batch_.change.instrument);
  }
  void finish_poll() noexcept {
    end_ns_ = kNoTimeNs;
    batch_.takes_all_changes = false;
  }

 private:
  // A poll ends after this much time in callbacks, which bounds what they add to the age of a state.
  static constexpr std::int64_t kMaxDurationNs = 20 * kMicrosecondNs;

  detail::PollBatch& batch_;
  const InstrumentTable& table_;
  ChangeQueue queue_;
  std::int64_t end_ns_ = kNoTimeNs;  // Set by the first change of a poll. No later one starts after it.
};

}  // namespace furlong
