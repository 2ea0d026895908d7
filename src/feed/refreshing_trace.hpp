#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "feed/trace.hpp"
#include "furlong/detail/apply_update.hpp"

namespace furlong {

inline constexpr std::size_t kMaxRefreshUpdateCount = 4;

// Writes the updates that restate the fields of `state` named by valid_fields, and returns their number. They are one
// event: definition, status, quote, trade summary.
std::size_t restate_instrument(std::uint32_t instrument_id, const InstrumentState& state, std::uint8_t valid_fields,
                               std::span<Update, kMaxRefreshUpdateCount> updates) noexcept;

// Adds a refresh cycle to a trace: the instruments are restated one by one between events, evenly over cycle_ns.
class RefreshingTrace final : public Trace {
 public:
  // After the input's end comes one more cycle or, if is_endless, any number. Ids must be below max_instruments.
  RefreshingTrace(std::unique_ptr<Trace> input, std::int64_t cycle_ns, std::uint32_t max_instruments,
                  bool is_endless = false);

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) override;

 private:
  void read_input();
  [[nodiscard]] bool is_refresh_due() const noexcept;
  void apply_input(const Update& update) noexcept;
  std::size_t refresh_next_instrument(const TraceBuffer& buffer) noexcept;

  std::unique_ptr<Trace> input_;
  double cycle_ns_;
  bool is_endless_;
  TraceBlock block_{64};
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  bool is_input_finished_ = false;
  bool is_inside_event_ = false;

  std::vector<InstrumentState> states_;
  std::vector<std::uint32_t> defined_ids_;
  detail::FeedGapMark feed_gap_;
  std::uint64_t sequence_ = 0;
  std::size_t refresh_index_ = 0;
  std::size_t final_refresh_count_ = 0;
  std::int64_t last_time_ns_ = 0;
  double cycle_position_ns_ = 0;  // The scheduled time of the last refresh.
};

}  // namespace furlong
