#pragma once

#include <algorithm>
#include <cstdint>
#include <exception>
#include <limits>
#include <optional>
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
  const Subscriber& subscriber;
  std::vector<Row>& rows;
  std::size_t max_count;
  bool& is_live_unreported;
  Epoch epoch;
  std::int64_t fresh_until_ns = std::numeric_limits<std::int64_t>::max();  // The minimum over the valid rows.
  std::vector<std::uint32_t> invalid_row_indexes;  // Without a valid definition and status, or of an open feed event.
  std::optional<GapCause> gap_cause;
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
    if (delivery.fresh_until_ns == kNeverFreshNs && subscriber.get_fresh_until_ns() != kNeverFreshNs) [[unlikely]] {
      invalid_row_indexes.push_back(static_cast<std::uint32_t>(rows.size() - 1));
    } else {
      fresh_until_ns = std::min(fresh_until_ns, delivery.fresh_until_ns);
    }
    if (rows.size() == max_count) throw BatchComplete();
  }
  void on_gap(const Gap& gap) {
    gap_cause = gap.cause;
    complete_batch(gap);
  }
  void on_snapshot(const Snapshot& snapshot) { complete_batch(snapshot); }
  // A subscriber that is catching up becomes live at a lag of max_age. Returning to Python at that point would make it
  // stale again, and so hold it at that lag.
  void on_status(Status status) {
    is_live_unreported = status == Status::kLive;
    if (!is_live_unreported) complete_batch(status);
  }

  template <typename Event>
  void complete_batch(const Event& final_event) {
    event = to_python(final_event);
    throw BatchComplete();
  }
};

}  // namespace furlong::python
