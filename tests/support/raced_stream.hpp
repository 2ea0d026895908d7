#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/racing/racing_writer.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// A segment with a RacingWriter, and a stream whose updates follow from their sequences.
class RacedStream {
 public:
  static constexpr std::uint32_t kInstrumentCount = 8;
  static constexpr std::uint64_t kFirstRacedSequence = kInstrumentCount + 1;

  explicit RacedStream(std::uint64_t ring_slots)
      : segment_({.max_instruments = 2 * kInstrumentCount, .ring_slots = ring_slots, .max_age_ns = kSecondNs}) {
    writer->install({.epoch = {1, 1}}, {}, {}, 0);
    for (std::uint32_t instrument_id = 0; instrument_id < kInstrumentCount; ++instrument_id)
      writer->append_update(define_instrument(instrument_id), 0);
    start_race();
  }

  [[nodiscard]] static Update define_instrument(std::uint32_t instrument_id) {
    return make_definition(instrument_id, 0, Symbol::parse("S" + std::to_string(instrument_id)).value_or(Symbol{}));
  }
  // Trades, and a refresh cycle's definitions.
  [[nodiscard]] static Update make_update(std::uint64_t sequence) {
    const auto instrument_id = static_cast<std::uint32_t>((sequence - 1) % kInstrumentCount);
    if (sequence < kFirstRacedSequence || sequence % 61 == 0) return define_instrument(instrument_id);
    return make_trade(instrument_id, 0, {static_cast<std::int64_t>(sequence), 1});
  }

  [[nodiscard]] std::span<std::byte> get_bytes() const { return segment_.get_bytes(); }
  void start_race() { race->try_start_race(std::nullopt, std::nullopt); }

  // The two racers give one update different origin times. get_update(sequence) returns an Update.
  template <typename GetUpdate = decltype(&make_update)>
  bool append_range(Racer racer, std::uint64_t begin, std::uint64_t end, GetUpdate get_update = make_update) {
    return race->append_updates(
        racer, [&](const RaceTerms&) { return std::optional(RaceInput{begin}); }, end - begin,
        [&](std::uint64_t index) {
          const auto time_ns = static_cast<std::int64_t>(2 * (begin + index)) + (racer == Racer::kHelper ? 1 : 0);
          return TimedUpdate{get_update(begin + index), time_ns};
        });
  }

 private:
  MemorySegment segment_;

 public:
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  std::unique_ptr<SegmentWriter> writer = std::make_unique<SegmentWriter>(get_bytes());
  std::unique_ptr<RacingWriter> race = std::make_unique<RacingWriter>(*writer, *counters);
};

}  // namespace furlong::test_support
