#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <random>
#include <vector>

#include "common/options.hpp"
#include "furlong/update.hpp"

namespace furlong::bench {

// Quotes and 10% trades, over Zipf-distributed instruments. An update's source_time_ns is its scheduled time, its first
// payload word its index in the run, and its second a checksum, so a reader can check it without a copy of the trace.
class Workload {
 public:
  static constexpr int kTimeFractionBits = 8;

  explicit Workload(const Options& options) : ids_by_rank_(options.instrument_count), entries_(kEntryCount) {
    std::mt19937_64 random(options.seed);
    std::iota(ids_by_rank_.begin(), ids_by_rank_.end(), 0);
    std::ranges::shuffle(ids_by_rank_, random);
    std::vector<double> weights(options.instrument_count);
    for (std::size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = 1 / static_cast<double>(rank + 1);
    std::discrete_distribution<std::uint32_t> ranks(weights.begin(), weights.end());
    std::exponential_distribution<double> gaps;
    const double mean_gap =
        options.rate == 0 ? 0 : std::ldexp(1e9, kTimeFractionBits) * options.group_size / options.rate;
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      const bool is_last_of_group = (index + 1) % options.group_size == 0;
      entries_[index] = {ids_by_rank_[ranks(random)], random() % 10 == 0,
                         is_last_of_group ? static_cast<std::uint64_t>(gaps(random) * mean_gap) : 0};
    }
  }

  void write_update(std::uint64_t index, std::int64_t scheduled_ns, Update& update) const noexcept {
    const Entry entry = entries_[index % kEntryCount];
    // The table is larger than the cache, and hardware prefetching stops at each page boundary.
    __builtin_prefetch(&entries_[(index + kPrefetchDistance) % kEntryCount]);
    update.instrument_id = entry.instrument_id;
    update.kind = static_cast<UpdateKind>(static_cast<unsigned>(UpdateKind::kQuote) + entry.is_trade);
    update.flags = kEndOfEventFlag;
    update.source_time_ns = scheduled_ns;
    const std::uint64_t checksum = compute_checksum(entry.instrument_id, index, scheduled_ns);
    update.payload_words[0] = index;
    update.payload_words[1] = checksum;
    update.payload_words[2] = checksum * (1 - entry.is_trade);
  }

  // The time from update `index` to the next, in units of 2^-kTimeFractionBits ns.
  [[nodiscard]] std::uint64_t get_gap(std::uint64_t index) const noexcept { return entries_[index % kEntryCount].gap; }
  [[nodiscard]] std::uint32_t get_instrument_id(std::uint64_t index) const noexcept {
    return entries_[index % kEntryCount].instrument_id;
  }

  [[nodiscard]] static bool is_intact(const Update& update) noexcept {
    const auto& words = update.payload_words;
    const std::uint64_t checksum = compute_checksum(update.instrument_id, words[0], update.source_time_ns);
    return words[1] == checksum && words[2] == checksum * static_cast<std::uint64_t>(update.kind == UpdateKind::kQuote);
  }

  // Every (instrument_count / count)th instrument by popularity, starting in the middle of the first stride.
  [[nodiscard]] std::vector<std::uint32_t> select_instruments(std::uint32_t count) const {
    std::vector<std::uint32_t> ids(count);
    for (std::size_t index = 0; index < count; ++index) {
      ids[index] = ids_by_rank_.at((2 * index + 1) * ids_by_rank_.size() / (2 * std::size_t{count}));
    }
    return ids;
  }

 private:
  static constexpr std::size_t kEntryCount = 1U << 20U;
  static constexpr std::size_t kPrefetchDistance = 128;
  struct Entry {
    std::uint64_t instrument_id : 24;
    std::uint64_t is_trade : 1;
    std::uint64_t gap : 39;
  };

  static std::uint64_t compute_checksum(std::uint32_t instrument_id, std::uint64_t index,
                                        std::int64_t scheduled_ns) noexcept {
    const std::uint64_t sum =
        index + (std::uint64_t{instrument_id} << 32U) + (static_cast<std::uint64_t>(scheduled_ns) << 8U);
    return (sum * 0x9E37'79B9'7F4A'7C15) >> 32U;
  }

  std::vector<std::uint32_t> ids_by_rank_;
  std::vector<Entry> entries_;
};

}  // namespace furlong::bench
