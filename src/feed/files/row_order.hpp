#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <stdexcept>
#include <unordered_map>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// An input is not sorted by time, so any range of it may lack rows.
class OrderError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Distinguishes the jitter of real timestamps from a CSV that is not sorted by time, which would end on an old value.
class RowOrderChecker {
 public:
  static constexpr std::int64_t kMaxJitterNs = kSecondNs;
  static constexpr std::int64_t kMaxLatenessNs = 60 * kSecondNs;

  // In order of severity.
  enum class Result : std::uint8_t {
    kOrdered,
    kLate,      // It replaces a value that is newer by at most kMaxJitterNs, or another row is newer by more.
    kUnsorted,  // Another row is newer by more than kMaxLatenessNs, as in a file that is sorted by symbol.
    kReversed,  // It replaces a value that is newer by more than kMaxJitterNs.
  };

  [[nodiscard]] Result check_update(const Update& update);
  void prefetch_update(const Update& update) const noexcept {
    if (update.instrument_id < values_.size())
      __builtin_prefetch(&values_[update.instrument_id][update.kind == UpdateKind::kQuote ? kQuote : kTrade], 1);
  }
  // True if values were replaced by older ones more often than by newer ones.
  [[nodiscard]] bool is_mostly_reversed() const noexcept { return backward_count_ > forward_count_; }

 private:
  static constexpr std::int64_t kMinTimeNs = std::numeric_limits<std::int64_t>::min();
  static constexpr std::size_t kQuote = 0, kTrade = 1, kStatus = 2, kSummary = 3, kValueCount = 4;
  static constexpr std::uint32_t kBookIndex = kMaxUserKindCount;
  using Payload = std::array<std::uint64_t, 3>;

  struct alignas(64) Value {
    std::int64_t time_ns = kMinTimeNs;
    std::int64_t newest_time_ns = kMinTimeNs;
    Payload payload{};
    bool is_invalidated = false;
  };

  [[nodiscard]] Result check_value(Value& value, const Update& update, const Payload& payload) noexcept;
  void invalidate_values(const Update& invalidation);
  // A book counts as one value, of the kind kBookIndex.
  [[nodiscard]] Value& get_user_value(std::uint32_t instrument_id, std::uint32_t kind_index) {
    return user_values_[instrument_id * (kBookIndex + 1) + kind_index];
  }

  HugePageVector<std::array<Value, kValueCount>> values_;  // By instrument id.
  std::unordered_map<std::uint32_t, Value> user_values_;
  std::int64_t newest_time_ns_ = kMinTimeNs;
  std::int64_t previous_time_ns_ = kMinTimeNs;
  std::uint64_t backward_count_ = 0;
  std::uint64_t forward_count_ = 0;
  bool has_feed_gap_ = false;
};

}  // namespace furlong
