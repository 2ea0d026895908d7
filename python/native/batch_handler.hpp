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

  const Subscriber& subscriber;
  std::vector<Row>& rows;
  std::size_t max_count;
  bool& is_live_unreported;
  Epoch epoch;  // These two are of the last row.
  std::uint32_t partition = kNoPartition;
  std::vector<std::pair<std::uint32_t, Epoch>> epochs;                     // Of each partition that has rows.
  std::int64_t fresh_until_ns = std::numeric_limits<std::int64_t>::max();  // The minimum over the valid rows.
  std::vector<std::uint32_t> invalid_row_indexes;  // Without a valid definition and status, or of an open feed event.
  std::optional<Gap> gap;
  py::object event = py::none();
  ClockFunction clock = &get_time_ns;

  void on_update(const Update& update, const Delivery& delivery) {
    if constexpr (std::is_same_v<Row, UpdateRow>) fill_row(update, delivery, rows.emplace_back());
    finish_row(delivery);
  }
  void on_change(const InstrumentState& state, const Change& change) {
    // An instrument that changes again is queued behind those that are pending now.
    if (rows.empty()) max_count = std::min(max_count, subscriber.get_pending_change_count() + 1);
    if constexpr (std::is_same_v<Row, ChangeRow>) fill_row(state, change, rows.emplace_back());
    finish_row(change);
  }
  void finish_row(const Delivery& delivery) {
    epoch = delivery.epoch;
    clock = delivery.clock;
    if (std::exchange(partition, delivery.partition) != delivery.partition && !find_epoch(partition)) [[unlikely]]
      epochs.emplace_back(partition, epoch);
    if (delivery.fresh_until_ns == kNeverFreshNs && can_partition_be_fresh()) [[unlikely]] {
      invalid_row_indexes.push_back(static_cast<std::uint32_t>(rows.size() - 1));
    } else {
      fresh_until_ns = std::min(fresh_until_ns, delivery.fresh_until_ns);
    }
    if (rows.size() == max_count) throw BatchComplete();
  }
  // Only fresh partitions share a batch, so that a late one does not keep the others' rows from being fresh. An
  // instrument's second change can come only in its partition's next turn.
  void on_next_partition(std::uint32_t next_partition) const {
    if (rows.empty()) return;
    const std::optional<Epoch> row_epoch = find_epoch(next_partition);
    if (row_epoch && std::is_same_v<Row, ChangeRow>) throw BatchComplete();
    const PartitionState state = subscriber.get_partition_state(next_partition);
    const bool is_fresh = state.status == Status::kLive && clock() <= fresh_until_ns;
    const bool is_alone = row_epoch && epochs.size() == 1;
    if ((!is_fresh && !is_alone) || row_epoch.value_or(state.epoch) != state.epoch) throw BatchComplete();
  }
  void on_gap(const Gap& final_gap) {
    gap = final_gap;
    complete_batch(final_gap);
  }
  void on_snapshot(const Snapshot& snapshot) { complete_batch(snapshot); }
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
  [[nodiscard]] bool can_partition_be_fresh() const noexcept {
    return (subscriber.get_partition_count() == 1
                ? subscriber.get_fresh_until_ns()
                : subscriber.get_partition_state(partition).fresh_until_ns) != kNeverFreshNs;
  }
  template <typename Event>
  void complete_batch(const Event& final_event) {
    event = to_python(final_event);
    throw BatchComplete();
  }
};

}  // namespace furlong::python
