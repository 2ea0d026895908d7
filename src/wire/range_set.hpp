#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace furlong {

// [begin, end) of sequences or instrument ids.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] bool is_empty() const noexcept { return begin >= end; }
  [[nodiscard]] std::uint64_t get_size() const noexcept { return is_empty() ? 0 : end - begin; }
  [[nodiscard]] Range intersect(const Range& other) const noexcept {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  friend bool operator==(const Range&, const Range&) = default;
};

// Disjoint sorted ranges, with a fixed capacity so that it never allocates. When it is full, it forgets its highest
// range: every user recovers from that by another request, and the lowest range is the one that blocks delivery.
class RangeSet {
 public:
  explicit RangeSet(std::size_t capacity) : capacity_(capacity) { ranges_.reserve(capacity + 1); }

  void add(const Range& range) noexcept;
  void remove(const Range& range) noexcept;
  void clear() noexcept { ranges_.clear(); }

  [[nodiscard]] bool is_empty() const noexcept { return ranges_.empty(); }
  [[nodiscard]] bool contains(const Range& range) const noexcept;
  [[nodiscard]] const std::vector<Range>& get_ranges() const noexcept { return ranges_; }

  // The first part of `range` that is not in the set, or an empty range.
  [[nodiscard]] Range find_first_hole(Range range) const noexcept {
    std::size_t index = find_index_after(range.begin);
    if (index < ranges_.size() && ranges_[index].begin <= range.begin) range.begin = ranges_[index++].end;
    if (index < ranges_.size()) range.end = std::min(range.end, ranges_[index].begin);
    return range;
  }

  // Calls on_hole(Range) for each part of `range` that is not in the set, in order.
  template <typename OnHole>
  void visit_holes(const Range& range, OnHole&& on_hole) const noexcept {
    std::uint64_t begin = range.begin;
    for (std::size_t index = find_index_after(begin); index < ranges_.size() && ranges_[index].begin < range.end;
         ++index) {
      if (ranges_[index].begin > begin) on_hole(Range{begin, ranges_[index].begin});
      begin = ranges_[index].end;
    }
    if (begin < range.end) on_hole(Range{begin, range.end});
  }

 private:
  // The first range that ends after `value`.
  [[nodiscard]] std::size_t find_index_after(std::uint64_t value) const noexcept {
    return std::ranges::upper_bound(ranges_, value, {}, &Range::end) - ranges_.begin();
  }
  void insert(std::size_t index, const Range& range) noexcept;

  std::size_t capacity_;
  std::vector<Range> ranges_;
};

}  // namespace furlong
