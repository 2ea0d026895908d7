#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/update.hpp"

namespace furlong::detail {

// Calls on_kind(kind_index) for each bit of `user_kinds`, in increasing order.
template <typename OnKind>
void visit_user_kinds(std::uint32_t user_kinds, OnKind on_kind) {
  for (; user_kinds != 0; user_kinds &= user_kinds - 1)
    on_kind(static_cast<std::uint32_t>(std::countr_zero(user_kinds)));
}

// The last values of the user-defined kinds, in private memory: one row for each instrument. A value counts only if its
// bit is set in the instrument's InstrumentState::user_kinds, so none is ever cleared.
class UserValueTable {
 public:
  UserValueTable() = default;
  UserValueTable(std::size_t row_capacity, std::uint32_t kind_count) : kind_count_(kind_count) {
    reserve_rows(row_capacity);
  }

  void reserve_rows(std::size_t row_capacity) { values_.reserve(row_capacity * kind_count_); }
  [[nodiscard]] std::uint32_t get_kind_count() const noexcept { return kind_count_; }

  // row_index is below the capacity.
  [[nodiscard]] std::span<UserValue> open_row(std::size_t row_index) noexcept {
    if (values_.size() < (row_index + 1) * kind_count_) values_.resize((row_index + 1) * kind_count_);
    return std::span(values_).subspan(row_index * kind_count_, kind_count_);
  }
  // Zero unless it was written.
  [[nodiscard]] UserValue get_value(std::size_t row_index, std::uint32_t kind_index) const noexcept {
    const std::size_t index = row_index * kind_count_ + kind_index;
    return index < values_.size() ? values_[index] : UserValue{};
  }
  void apply_update(std::size_t row_index, const Update& update) noexcept {
    const std::uint32_t kind_index = get_user_kind_index(update.kind);
    if (kind_index < kind_count_) [[unlikely]]
      open_row(row_index)[kind_index] = {update.source_time_ns, update.user_payload};
  }

 private:
  std::uint32_t kind_count_ = 0;
  std::vector<UserValue> values_;
};

}  // namespace furlong::detail
