#pragma once

#include <algorithm>
#include <cstdint>
#include <exception>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "batch_rows.hpp"
#include "conversion.hpp"
#include "furlong/subscriber.hpp"

namespace furlong::python {

// Thrown to leave a poll early; the next poll continues after the last delivered event. The subscriber's state is
// therefore exactly that at the end of the batch's last feed event.
struct BatchComplete : std::exception {};

// Collects the rows of one batch.
template <typename Row>
struct BatchHandler {
  static constexpr std::uint32_t kNoPartition = UINT32_MAX;

  Subscriber& subscriber;
  std::vector<Row>& rows;
  std::size_t max_count;
  bool& is_live_unreported;
  std::uint64_t& open_event_partitions;  // A bit for each partition whose EventEnd is due.
  Epoch epoch;                           // These two are of the last row.
  std::uint32_t partition = kNoPartition;
  std::vector<std::pair<std::uint32_t, Epoch>> epochs;                     // Of each partition that has rows.
  std::int64_t fresh_until_ns = std::numeric_limits<std::int64_t>::max();  // The minimum over the valid rows.
  bool has_valid_rows = false;
  // Without a valid definition and status, or changes of an open feed event. The updates of one are not among them:
  // nothing would deliver their values again.
  std::vector<std::uint32_t> masked_row_indexes;
  bool is_inside_event = false;  // The last row is an update that does not end its feed event.
  std::optional<Gap> gap;
  py::object event = py::none();
  ClockFunction clock = &get_time_ns;

  void on_update(const Update& update, const Delivery& delivery) {
    if constexpr (std::is_same_v<Row, UpdateRow>) fill_row(update, delivery, rows.emplace_back());
    const bool is_open = is_in_open_event(delivery);
    if (is_open) open_event_partitions |= get_partition_bit();
    finish_row(delivery, !is_open && is_invalid(delivery));
    is_inside_event = !delivery.is_event_end;
    // The rest of an event that can be fresh is read already, and has at most PollBatch::kMaxEventSize updates.
    if (rows.size() >= max_count && (!is_inside_event || fresh_until_ns == kNeverFreshNs)) throw BatchComplete();
  }
  void on_event_end() {
    if ((open_event_partitions & get_partition_bit()) == 0) [[likely]]
      return;
    open_event_partitions &= ~get_partition_bit();
    event = call_object(get_type("EventEnd"), subscriber.batch_->partition);
    throw BatchComplete();
  }
  void on_change(const InstrumentState& state, const Change& change) {
    subscriber.batch_->takes_all_changes = true;  // The next poll would read later events first.
    if constexpr (std::is_same_v<Row, ChangeRow>) fill_row(state, change, rows.emplace_back());
    // Its masked row tells the program to cancel, also if the batch has no other.
    if (is_in_open_event(change)) record_deadline(subscriber.batch_->fresh_until_ns);
    finish_row(change, is_invalid(change));
    if (rows.size() == max_count) throw BatchComplete();
  }
  void finish_row(const Delivery& delivery, bool is_masked) {
    epoch = delivery.epoch;
    clock = delivery.clock;
    if (std::exchange(partition, delivery.partition) != delivery.partition && !find_epoch(partition)) [[unlikely]]
      epochs.emplace_back(partition, epoch);
    if (is_masked) [[unlikely]] {
      masked_row_indexes.push_back(static_cast<std::uint32_t>(rows.size() - 1));
    } else {
      record_deadline(delivery.fresh_until_ns);
    }
  }
  void record_deadline(std::int64_t deadline_ns) noexcept {
    has_valid_rows = true;
    fresh_until_ns = std::min(fresh_until_ns, deadline_ns);
  }
  // Whether another poll may add rows. They have one epoch, and changes are of one state.
  [[nodiscard]] bool can_continue() const noexcept {
    return rows.empty() || (std::is_same_v<Row, UpdateRow> && subscriber.get_epoch() == epoch);
  }
  // Only fresh partitions share a batch, so that a late one does not keep the others' rows from being fresh. Any other
  // waits for a later batch.
  void on_next_partition(std::uint32_t next_partition) const {
    if (rows.empty()) return;
    const std::optional<Epoch> row_epoch = find_epoch(next_partition);
    const PartitionState state = subscriber.get_partition_state(next_partition);
    const bool is_fresh = state.status == Status::kLive && clock() <= fresh_until_ns;
    const bool is_alone = row_epoch && epochs.size() == 1;
    const bool can_join = (is_fresh || is_alone) && row_epoch.value_or(state.epoch) == state.epoch;
    if (!can_join && !subscriber.skip_partition_turn()) throw BatchComplete();
  }
  void on_gap(const Gap& final_gap) {
    gap = final_gap;
    if (!gap->is_part_of_snapshot()) open_event_partitions &= ~get_partition_bit();
    complete_batch(final_gap);
  }
  void on_snapshot(const Snapshot& snapshot) {
    if (snapshot.is_inside_event) open_event_partitions |= get_partition_bit();
    complete_batch(snapshot);
  }
  // A subscriber that is catching up becomes live at a lag of max_age. Returning to Python at that point would make it
  // stale again, and so hold it at that lag.
  void on_status(Status status) {
    is_live_unreported = status == Status::kLive;
    if (!is_live_unreported) complete_batch(status);
  }

  [[nodiscard]] std::optional<Epoch> find_epoch(std::uint32_t row_partition) const noexcept {
    const auto found = std::ranges::find(epochs, row_partition, &std::pair<std::uint32_t, Epoch>::first);
    return found != epochs.end() ? std::optional(found->second) : std::nullopt;
  }
  [[nodiscard]] std::uint64_t get_partition_bit() const noexcept {
    return std::uint64_t{1} << subscriber.batch_->partition;
  }
  [[nodiscard]] bool is_in_open_event(const Delivery& delivery) const noexcept {
    return subscriber.batch_->is_in_open_event(delivery.sequence);
  }
  // Whether it is not fresh although its partition can be.
  [[nodiscard]] bool is_invalid(const Delivery& delivery) const noexcept {
    if (delivery.fresh_until_ns != kNeverFreshNs) [[likely]]
      return false;
    subscriber.batch_->advance_position();
    return subscriber.batch_->fresh_until_ns != kNeverFreshNs;
  }
  template <typename Event>
  void complete_batch(const Event& final_event) {
    event = to_python(final_event);
    throw BatchComplete();
  }
};

}  // namespace furlong::python
