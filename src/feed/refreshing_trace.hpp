#pragma once

#include <cstdint>
#include <memory>

#include "feed/refresh_cycle.hpp"
#include "feed/trace.hpp"

namespace furlong {

// Adds a refresh cycle to a trace: the instruments are restated one by one between events, evenly over cycle_ns.
// The input has no snapshots. The cycle pauses while it is stale.
class RefreshingTrace final : public Trace {
 public:
  // After the input's end comes one more cycle or, if is_endless, any number. Ids must be below max_instruments.
  RefreshingTrace(std::unique_ptr<Trace> input, std::int64_t cycle_ns, std::uint32_t max_instruments,
                  bool is_endless = false);

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) override;
  [[nodiscard]] std::int64_t get_start_time_ns() override { return input_->get_start_time_ns(); }

 private:
  void read_input();
  void refresh_next_instrument();

  std::unique_ptr<Trace> input_;
  bool is_endless_;
  TraceBlock block_{64};
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  bool is_input_finished_ = false;

  RefreshCycle cycle_;
  TraceBlock refresh_;  // The current refresh event.
  std::size_t refresh_read_index_ = 0;
  std::size_t final_refresh_count_ = 0;
  std::int64_t last_time_ns_ = 0;
};

}  // namespace furlong
