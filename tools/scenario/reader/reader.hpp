#pragma once

#include <cstdint>
#include <string>

#include "furlong/subscriber.hpp"

namespace furlong::scenario {

struct ReaderOptions {
  SubscriberOptions subscriber;
  std::string record_path;
  std::string schedule_path;
  std::string final_state_path;
  int cpu = -1;
  bool is_remote = false;
  bool samples_delivery_times = false;
  std::int64_t clock_offset_ns = 0;
  std::int64_t noise_floor_ns = 0;
  std::int64_t checkpoint_interval_ns = 100 * kMillisecondNs;
};

// Reads the stream until SIGTERM or SIGINT.
void run_reader(const ReaderOptions& options);

}  // namespace furlong::scenario
