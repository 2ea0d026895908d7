#pragma once

#include "furlong/subscriber.hpp"
#include "fuzz/fuzz_input.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// Uses everything that a subscriber hands out, so that a sanitizer sees a bad handle or span.
class QueryingReader {
 public:
  // `memory` must outlive it.
  QueryingReader(std::span<std::byte> memory, std::vector<std::string> symbols)
      : subscriber_({.stream = "test", .symbols = std::move(symbols), .clock = &get_test_time_ns},
                    std::make_unique<FixedSegmentProvider>(memory)) {}

  // Returns whether the subscriber is live.
  bool poll() {
    subscriber_.poll(*this);
    return subscriber_.describe_staleness().empty();
  }

  void on_update(const Update&, const Delivery& delivery) { query_instrument(delivery.instrument); }
  void on_gap(const Gap& gap) { require(gap.first_sequence <= gap.last_sequence, "a gap is not empty"); }
  void on_snapshot(const Snapshot& snapshot) {
    for (const InstrumentHandle instrument : snapshot.changed_instruments) query_instrument(instrument);
  }

 private:
  void query_instrument(InstrumentHandle instrument) const {
    require(instrument.index < subscriber_.get_instrument_count(), "a handle is below get_instrument_count()");
    require(subscriber_.get_symbol(instrument).size() <= Symbol::kMaxLength, "a symbol has at most 24 bytes");
    const std::optional<Quote> quote = subscriber_.get_fresh_quote(instrument);
    require(!quote || quote == subscriber_.get_last_state(instrument).quote, "a fresh quote is the last one");
  }

  Subscriber subscriber_;
};

}  // namespace furlong::test_support
