#pragma once

#include <pybind11/numpy.h>

#include <algorithm>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "batch_handler.hpp"

namespace furlong::python {

// What the subscriber needs to know of a batch that the program has found expired, however long it kept the batch.
struct BatchExpiry {
  std::vector<InstrumentHandle> changed_instruments;
  // A bit for each partition with rows, except after a feed gap. That has already told the program that the partition's
  // prices are invalid, and the status stays live.
  std::uint64_t partitions = 0;
  bool has_expired = false;
  // The result of get_fresh_until_ns, which the program can compare with the clock until its next read.
  std::int64_t queried_deadline_ns = std::numeric_limits<std::int64_t>::max();
};
using ExpiredBatches = std::vector<std::shared_ptr<BatchExpiry>>;

// Updates or changes of one epoch of each partition, and the event that followed them, if any.
template <typename Row>
class Batch {
 public:
  // The first is_fresh that fails appends `expiry` to *expired_batches.
  Batch(BatchHandler<Row>&& handler, std::shared_ptr<BatchExpiry> expiry,
        std::shared_ptr<ExpiredBatches> expired_batches)
      : rows_(make_array(handler.rows)),
        epoch_(handler.epoch),
        epochs_(handler.epochs),
        event_(std::move(handler.event)),
        has_valid_rows_(handler.has_valid_rows),
        fresh_until_ns_(has_valid_rows_ && !handler.is_inside_event &&
                                !(handler.gap && handler.find_epoch(handler.gap->partition))
                            ? handler.fresh_until_ns
                            : kNeverFreshNs),
        clock_(handler.clock),
        expiry_(std::move(expiry)),
        expired_batches_(std::move(expired_batches)) {
    for (const auto& [partition, epoch] : epochs_) {
      const bool has_feed_gap =
          handler.gap && handler.gap->cause == GapCause::kFeedGap && handler.gap->partition == partition;
      if (!has_feed_gap) expiry_->partitions |= std::uint64_t{1} << partition;
    }
    if constexpr (std::is_same_v<Row, ChangeRow>) {
      expiry_->changed_instruments.reserve(handler.rows.size());
      for (const Row& row : handler.rows) expiry_->changed_instruments.push_back({row.instrument});
    }
    if (fresh_until_ns_ == kNeverFreshNs) return;
    // is_fresh covers every value in the rows.
    masked_rows_.reserve(handler.masked_row_indexes.size());
    for (const std::uint32_t index : handler.masked_row_indexes) {
      masked_rows_.emplace_back(index, handler.rows[index]);
      mask_row(rows_.mutable_data()[index]);
    }
  }

  [[nodiscard]] py::array_t<Row> get_rows() const { return rows_; }
  [[nodiscard]] py::array_t<Row> get_unmasked_rows() const {
    if (masked_rows_.empty()) return rows_;
    py::array_t<Row> rows = make_array({rows_.data(), static_cast<std::size_t>(rows_.size())});
    for (const auto& [index, row] : masked_rows_) rows.mutable_data()[index] = row;
    return rows;
  }
  [[nodiscard]] py::object get_epoch() const { return to_python(epoch_); }
  [[nodiscard]] py::dict get_epochs() const {
    py::dict epochs;
    for (const auto& [partition, epoch] : epochs_) epochs[py::int_(partition)] = to_python(epoch);
    return epochs;
  }
  [[nodiscard]] py::object get_event() const { return event_; }
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept {
    if (has_valid_rows_) expiry_->queried_deadline_ns = fresh_until_ns_;
    return fresh_until_ns_;
  }
  [[nodiscard]] bool is_fresh() const noexcept {
    if (clock_() <= fresh_until_ns_) return true;
    if (has_valid_rows_ && !std::exchange(expiry_->has_expired, true)) expired_batches_->push_back(expiry_);
    return false;
  }

 private:
  // The constructor that takes a pointer would have NumPy copy the rows, which it does one field at a time.
  static py::array_t<Row> make_array(std::span<const Row> rows) {
    // The stride is explicit: pybind11 below 2.12 takes the default from a field of the dtype that NumPy 2 has moved.
    py::array_t<Row> array = call_interpreter([&] { return py::array_t<Row>({rows.size()}, {sizeof(Row)}); });
    std::ranges::copy(rows, array.mutable_data());
    return array;
  }

  py::array_t<Row> rows_;
  std::vector<std::pair<std::uint32_t, Row>> masked_rows_;  // Each one's index, and its content before mask_row.
  Epoch epoch_;
  std::vector<std::pair<std::uint32_t, Epoch>> epochs_;
  py::object event_;
  bool has_valid_rows_;
  std::int64_t fresh_until_ns_;
  ClockFunction clock_;
  std::shared_ptr<BatchExpiry> expiry_;
  std::shared_ptr<ExpiredBatches> expired_batches_;
};

}  // namespace furlong::python
