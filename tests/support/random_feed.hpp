#pragma once

#include <random>
#include <string>

#include "support/stream_model.hpp"

namespace furlong::test_support {

// Updates of every kind for a few ids. Symbols "S0" to "S11" come, go and move between ids.
class RandomFeed {
 public:
  static constexpr std::uint32_t kInstrumentCount = 6;
  static constexpr std::uint32_t kSymbolCount = 12;
  static constexpr std::uint32_t kUserKindCount = 4;
  static constexpr std::uint32_t kBookDepth = 3;

  // One update in `disruption_interval` is a symbol change, and as many are feed gaps and invalidations.
  RandomFeed(std::uint64_t seed, std::uint32_t disruption_interval, bool has_books = false)
      : random_(seed), disruption_interval_(disruption_interval), has_books_(has_books) {}

  // An update that can follow the last one of `epoch`.
  Update generate_update(const EpochModel& epoch) {
    const std::uint64_t sequence = epoch.get_last_sequence();
    const auto instrument_id = static_cast<std::uint32_t>(random_() % kInstrumentCount);
    const InstrumentState state = epoch.get_state(instrument_id, sequence);
    const std::uint64_t disruption = random_() % disruption_interval_;
    if (disruption == 0) {
      const std::uint64_t feed_sequence = epoch.get_event(sequence).next_feed_sequence;
      return make_gap_update(feed_sequence, feed_sequence + 1 + random_() % 100);
    }
    if (disruption == 1 || (state.is_defined == 0 && random_() % 4 == 0)) {
      return define_symbol(instrument_id, "S" + std::to_string(random_() % kSymbolCount));
    }
    if (disruption == 2) return make_invalidation(instrument_id, 0, 1 + random_() % 255);
    const auto time_ns = static_cast<std::int64_t>(random_());
    if (has_books_ && random_() % 2 == 0) return generate_book_update(instrument_id, time_ns);
    const Trade trade{static_cast<Price>(random_()), random_()};
    switch (random_() % 16) {
      case 0:
        if (state.is_defined != 0) return make_definition(instrument_id, time_ns, state.symbol);
        [[fallthrough]];
      case 1:
        return make_status(instrument_id, time_ns, static_cast<TradingStatus>(random_() % 6));
      case 2:
        return make_trade_summary(instrument_id, time_ns,
                                  {trade.size % 4 == 0 ? Trade{kNoPrice, 0} : trade, random_()});
      case 3:
      case 4:
        return make_trade(instrument_id, time_ns, trade);
      case 5:
      case 6:
        return make_user_update(instrument_id, time_ns, random_() % kUserKindCount,
                                std::array{random_(), random_(), random_()});
      default:
        return make_quote(instrument_id, time_ns,
                          {trade.price, ~trade.price, static_cast<std::uint32_t>(trade.size), ~0U});
    }
  }

 private:
  Update generate_book_update(std::uint32_t instrument_id, std::int64_t time_ns) {
    const auto draw_below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(random_() % end); };
    if (draw_below(10) == 0)
      return make_book_reset(instrument_id, time_ns, {1 + draw_below(kBookDepth), draw_below(3)});
    const BookLevel level{Price{draw_below(7)} - 3, draw_below(3) * draw_below(1000), draw_below(UINT32_MAX)};
    return (draw_below(2) == 0 ? make_bid_level : make_ask_level)(instrument_id, time_ns, level);
  }

  std::mt19937_64 random_;
  std::uint32_t disruption_interval_;
  bool has_books_;
};

}  // namespace furlong::test_support
