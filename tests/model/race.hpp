#pragma once

#include <memory>
#include <ostream>
#include <string>
#include <vector>

#include "model/writer_trace.hpp"
#include "support/checking_reader.hpp"

namespace furlong::test_support {

// A writer's actions that race with one subscriber.
struct Race {
  using Write = void (*)(TestHost&);

  std::string name;
  std::vector<std::string> symbols;
  std::uint64_t ring_slots = kMinRingSlots;
  Write write_before_attach = nullptr;  // The subscriber then takes a snapshot. Null: its first poll is in the race.
  Write write_before_race = nullptr;
  Write write_during_race = nullptr;
  std::size_t step_stride = 1;  // For long races: the writer stops only after multiples of this many steps.

  friend void PrintTo(const Race& race, std::ostream* stream) { *stream << race.name; }
};

// The writer's side of a Race, recorded once.
class RecordedRace {
 public:
  explicit RecordedRace(const Race& race)
      : symbols_(race.symbols),
        is_attached_(race.write_before_attach != nullptr),
        host_({.max_instruments = 4, .ring_slots = race.ring_slots, .max_age_ns = 3600 * kSecondNs}) {
    if (is_attached_) race.write_before_attach(host_);
    if (race.write_before_race != nullptr) trace_.record([&] { race.write_before_race(host_); });
    begin_ = trace_.get_steps().size();
    trace_.record([&] { race.write_during_race(host_); });
    time_ns_ = test_time_ns;
  }

  // Rewinds the segment and returns a subscriber that is ready for the race.
  [[nodiscard]] std::unique_ptr<CheckingReader> start_reader() {
    trace_.seek(0);
    test_time_ns = time_ns_;
    auto reader = std::make_unique<CheckingReader>(host_, symbols_);
    if (is_attached_) reader->poll();
    test_time_ns += kMillisecondNs;
    trace_.seek(begin_);
    return reader;
  }

  // Completes the writer's actions, and returns the reader's first violation once it has caught up.
  [[nodiscard]] std::string finish(CheckingReader& reader) {
    trace_.seek(get_end());
    reader.catch_up(host_.get_epoch());
    return reader.get_violation();
  }

  // The steps of the trace that are part of the race.
  [[nodiscard]] std::size_t get_begin() const { return begin_; }
  [[nodiscard]] std::size_t get_end() const { return trace_.get_steps().size(); }
  [[nodiscard]] WriterTrace& get_trace() { return trace_; }
  [[nodiscard]] TestHost& get_host() { return host_; }

 private:
  std::vector<std::string> symbols_;
  bool is_attached_;
  TestHost host_;
  WriterTrace trace_;
  std::size_t begin_ = 0;
  std::int64_t time_ns_ = 0;
};

}  // namespace furlong::test_support
