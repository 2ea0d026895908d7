#include "wire/range_set.hpp"

namespace furlong {

void RangeSet::insert(std::size_t index, const Range& range) noexcept {
  ranges_.insert(ranges_.begin() + static_cast<std::ptrdiff_t>(index), range);
  if (ranges_.size() > capacity_) ranges_.pop_back();
}

void RangeSet::add(const Range& range) noexcept {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::begin);
  if (first >= last) {
    insert(first - ranges_.begin(), range);
    return;
  }
  *first = {std::min(first->begin, range.begin), std::max((last - 1)->end, range.end)};
  ranges_.erase(first + 1, last);
}

void RangeSet::remove(const Range& range) noexcept {
  if (range.is_empty()) return;
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end, {}, &Range::begin);
  if (first >= last) return;
  const Range before{first->begin, range.begin};
  const Range after{range.end, (last - 1)->end};
  const std::size_t index = first - ranges_.begin();
  ranges_.erase(first, last);
  if (!after.is_empty()) insert(index, after);
  if (!before.is_empty()) insert(index, before);
}

bool RangeSet::contains(const Range& range) const noexcept {
  const std::size_t index = find_index_after(range.begin);
  return range.is_empty() ||
         (index < ranges_.size() && ranges_[index].begin <= range.begin && ranges_[index].end >= range.end);
}

}  // namespace furlong
