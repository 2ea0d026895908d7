#pragma once

#include <cstdint>

#include "feed/files/file_io.hpp"
#include "feed/files/recording.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

// Writes everything that a subscriber delivers as a recording. A write error throws std::runtime_error.
class Recorder {
 public:
  // A killed recorder loses at most this much, if it polls at least as often.
  static constexpr std::int64_t kFlushIntervalNs = 10 * kMillisecondNs;

  struct Totals {
    std::uint64_t update_count = 0;
    std::uint64_t gap_count = 0;
    std::uint64_t snapshot_count = 0;
  };

  // `subscriber` has not been polled yet.
  Recorder(Subscriber& subscriber, OutputFile& output);

  // Polls the subscriber once, and returns the number of updates.
  std::size_t poll();
  [[nodiscard]] const Totals& get_totals() const noexcept { return totals_; }

  void on_update(const Update& update, const Delivery& delivery);
  void on_gap(const Gap& gap);
  void on_snapshot(const Snapshot& snapshot);
  void on_status(Status status);

 private:
  Subscriber& subscriber_;
  OutputFile& output_;
  std::int64_t poll_time_ns_ = get_time_ns();
  std::int64_t next_flush_ns_ = 0;
  Totals totals_;
};

}  // namespace furlong
