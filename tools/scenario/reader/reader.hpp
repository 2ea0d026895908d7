#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "furlong/subscriber.hpp"
#include "scenario/records/record_format.hpp"

namespace furlong::scenario {

// A prefix that selects one whole partition. Its times count from the schedule's start.
struct PartitionSubscription {
  std::uint32_t index = 0;
  std::string prefix;
  std::string record_path;
  std::string schedule_path;
  std::int64_t at_ns = 0;
  std::int64_t until_ns = 0;  // 0: until the end.
};

struct ReaderOptions {
  SubscriberOptions subscriber;
  std::string record_path;
  std::string schedule_path;
  std::vector<PartitionSubscription> partitions;  // Instead of those two paths.
  std::string final_state_path;
  int cpu = -1;
  bool is_remote = false;
  bool samples_delivery_times = false;
  std::int64_t clock_offset_ns = 0;
  std::int64_t noise_floor_ns = 0;
  std::int64_t checkpoint_interval_ns = 100 * kMillisecondNs;
  std::size_t reserved_record_bytes = 0;
};

[[nodiscard]] ReaderHeader make_reader_header(const ReaderOptions& options);

// Reads the stream until SIGTERM or SIGINT.
void run_reader(const ReaderOptions& options);

}  // namespace furlong::scenario
