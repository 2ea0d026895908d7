#pragma once

#include <thread>

#include "os/progress_signal.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// A thread that wakes a segment's sleeping readers after the writer has committed updates. The cost of a wake-up grows
// with the number of readers, so it is not the writer's. The thread is blocked while the stream has only heartbeats.
// No promise depends on it: each reader also has a timeout.
class ReaderWaker {
 public:
  // `writer` outlives the waker. The thread inherits the caller's CPU affinity.
  explicit ReaderWaker(SegmentWriter& writer);
  ReaderWaker(const ReaderWaker&) = delete;
  ReaderWaker& operator=(const ReaderWaker&) = delete;
  ~ReaderWaker();

 private:
  void wake_readers(std::uint32_t& wake_count);

  ProgressSignal signal_;
  SegmentWriter& writer_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace furlong
