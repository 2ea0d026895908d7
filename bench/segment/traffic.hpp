#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "furlong/update.hpp"

namespace furlong::bench {

struct TrafficOptions {
  std::uint32_t instrument_count = 40'000;
  bool is_uniform = false;  // Otherwise the ids have a Zipf distribution.
  std::uint32_t user_kind_count = 0;
  bool updates_user_kinds = true;    // If there are any, every update is of a random user kind.
  bool repeats_definitions = false;  // Every update repeats its instrument's definition.
  // If nonzero, this many updates end with a definition and a status, in the order of the ids.
  std::uint32_t refresh_interval = 0;
  bool has_long_events = false;  // Half of the updates, at random, end neither their event nor their message.
};

// An endless stream of updates, by default quotes and 10% trades.
class Traffic {
 public:
  explicit Traffic(const TrafficOptions& options) : options_(options), headers_(kPeriod) {
    std::mt19937_64 random(std::random_device{}());
    std::vector<std::uint32_t> ids_by_rank(options.instrument_count);
    std::iota(ids_by_rank.begin(), ids_by_rank.end(), 0);
    std::ranges::shuffle(ids_by_rank, random);
    std::vector<double> weights(options.instrument_count, 1);
    for (std::size_t rank = 0; !options.is_uniform && rank < weights.size(); ++rank)
      weights[rank] = 1 / static_cast<double>(rank + 1);
    std::discrete_distribution<std::uint32_t> ranks(weights.begin(), weights.end());
    for (std::uint32_t& header : headers_) {
      UpdateKind kind = random() % 10 == 0 ? UpdateKind::kTrade : UpdateKind::kQuote;
      if (options.user_kind_count != 0 && options.updates_user_kinds)
        kind = get_user_kind(random() % options.user_kind_count);
      if (options.repeats_definitions) kind = UpdateKind::kDefinition;
      std::uint32_t instrument_id = ids_by_rank[ranks(random)];
      const auto index = static_cast<std::uint32_t>(&header - headers_.data());
      if (const std::uint32_t interval = options.refresh_interval; interval != 0 && index % interval + 2 >= interval) {
        instrument_id = index / interval % options.instrument_count;
        kind = index % interval + 2 == interval ? UpdateKind::kDefinition : UpdateKind::kStatus;
      }
      header = instrument_id << 8U | static_cast<std::uint32_t>(kind);
      if (options.has_long_events && random() % 2 == 0) header |= kPartialBit;
    }
  }

  [[nodiscard]] static Symbol make_symbol(std::uint32_t instrument_id) noexcept {
    // Four bits of the id in each letter.
    std::uint64_t word = instrument_id;
    word = (word | word << 16U) & 0x0000'FFFF'0000'FFFF;
    word = (word | word << 8U) & 0x00FF'00FF'00FF'00FF;
    word = (word | word << 4U) & 0x0F0F'0F0F'0F0F'0F0F;
    return std::bit_cast<Symbol>(std::array<std::uint64_t, 3>{word + 0x4141'4141'4141'4141, 0, 0});
  }

  void fill_updates(std::span<Update> updates) noexcept {
    for (Update& update : updates) {
      const std::uint32_t header = headers_[index_++ % kPeriod];
      const bool is_partial = (header & kPartialBit) != 0;
      update = {header >> 8U, static_cast<UpdateKind>(header % kPartialBit),
                is_partial ? std::uint8_t{0} : kEndOfEventFlag, is_partial, static_cast<std::int64_t>(index_)};
      update.payload_words = {index_, index_ % 1000, 1};
      if (update.kind == UpdateKind::kDefinition) update.symbol = make_symbol(update.instrument_id);
    }
  }

 private:
  static constexpr std::size_t kPeriod = 1U << 22U;
  static constexpr std::uint32_t kPartialBit = 128;

  TrafficOptions options_;
  std::vector<std::uint32_t> headers_;  // The id, then kPartialBit and the kind.
  std::uint64_t index_ = 0;
};

}  // namespace furlong::bench
