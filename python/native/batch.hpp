#pragma once

#include <pybind11/numpy.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "batch_handler.hpp"

namespace furlong::python {

// Updates or changes of one epoch, and the event that followed them, if any.
template <typename Row>
class Batch {
 public:
  // *has_expired is set when is_fresh finds that the deadline has passed.
  Batch(BatchHandler<Row>&& handler, std::shared_ptr<bool> has_expired)
      : rows_(make_array(handler.rows)),
        epoch_(handler.epoch),
        event_(std::move(handler.event)),
        has_valid_rows_(handler.rows.size() > handler.invalid_row_indexes.size() && !handler.has_gap),
        fresh_until_ns_(has_valid_rows_ ? handler.fresh_until_ns : kNeverFreshNs),
        clock_(handler.clock),
        has_expired_(std::move(has_expired)) {
    if (fresh_until_ns_ == kNeverFreshNs) return;
    // is_fresh vouches for every value in the rows.
    masked_rows_.reserve(handler.invalid_row_indexes.size());
    for (const std::uint32_t index : handler.invalid_row_indexes) {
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
  [[nodiscard]] py::object get_event() const { return event_; }
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept { return fresh_until_ns_; }
  [[nodiscard]] bool is_fresh() const noexcept {
    if (clock_() <= fresh_until_ns_) return true;
    if (has_valid_rows_) *has_expired_ = true;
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
  py::object event_;
  bool has_valid_rows_;
  std::int64_t fresh_until_ns_;
  ClockFunction clock_;
  std::shared_ptr<bool> has_expired_;
};

}  // namespace furlong::python
