#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "feed/feed_config.hpp"
#include "feed/generator/book_generator.hpp"
#include "feed/generator/burst_schedule.hpp"
#include "feed/generator/zipf_sampler.hpp"
#include "feed/trace.hpp"

namespace furlong {

// "SYM0", "SYM1" and so on. `root` has at most 16 bytes.
[[nodiscard]] Symbol get_generated_symbol(std::uint32_t instrument_id, std::string_view root = "SYM") noexcept;

// A synthetic market, determined by its configuration alone. It opens with a definition, a status and a quote for each
// instrument in id order, at the higher of `rate` and min_opening_rate. Each source_time_ns is the scheduled time.
// With book_depth, each instrument also has a book.
class Generator final : public Trace {
 public:
  // Throws std::invalid_argument for a bad configuration.
  explicit Generator(const GeneratorConfig& config);

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) noexcept override;

 private:
  static constexpr std::size_t kMaxHaltCount = 1024;

  struct Event {
    std::uint32_t instrument_id;
    std::uint32_t random_bits;
  };
  struct Halt {
    std::uint32_t instrument_id;
    double end_time_ns;
  };

  // Each writes at the start of `buffer` and returns the number of updates written.
  std::size_t generate_events(const TraceBuffer& buffer) noexcept;
  std::size_t take_book_updates(const TraceBuffer& buffer) noexcept;
  std::size_t run_timers(const TraceBuffer& buffer) noexcept;
  std::size_t define_instrument(const TraceBuffer& buffer) noexcept;
  std::size_t begin_halt(const TraceBuffer& buffer) noexcept;
  std::size_t end_halt(const TraceBuffer& buffer) noexcept;

  void start_book_event() noexcept;
  void draw_events() noexcept;
  void change_rate() noexcept;
  void start_chunk() noexcept;
  void group_instants(const TraceBuffer& buffer) noexcept;
  [[nodiscard]] std::size_t limit_count(const TraceBuffer& buffer) noexcept;
  [[nodiscard]] std::uint32_t get_instrument_id(std::uint32_t rank) const noexcept;
  [[nodiscard]] std::uint32_t find_tradable_id(std::uint32_t random_bits) const noexcept;

  GeneratorConfig config_;
  std::uint32_t active_count_;  // Opening instruments that are not dormant.
  std::uint64_t id_stride_;     // Coprime with instrument_count: it spreads neighbouring ranks over the ids.
  ZipfSampler sampler_;
  std::uint64_t random_state_;
  std::vector<std::int32_t> bid_ticks_;  // By id. Negated during a halt.
  BookGenerator books_;
  std::uint32_t defined_count_ = 0;
  std::uint32_t rank_offset_ = 0;
  std::array<Event, 128> events_{};  // Drawn ahead. The last goes to a mid-day listing, if there is one.
  std::size_t event_index_ = events_.size();

  double time_ns_ = 0;
  double rate_;
  double spacing_ns_ = 0;
  std::uint64_t chunk_index_ = 0;
  std::int64_t chunk_remaining_count_ = 0;

  double next_timer_ns_ = 0;
  double rate_change_ns_;
  double hot_set_move_ns_;
  double next_halt_ns_;
  double next_listing_ns_;
  std::array<Halt, kMaxHaltCount> halts_{};  // A queue, in order of end time.
  std::uint64_t begun_halt_count_ = 0;
  std::uint64_t ended_halt_count_ = 0;

  std::uint64_t generated_count_ = 0;
  std::int64_t instant_time_ns_ = 0;
  bool is_finished_ = false;
};

}  // namespace furlong
