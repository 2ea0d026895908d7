#pragma once

#include <cstddef>
#include <memory>
#include <thread>

#include "feed/files/block_queue.hpp"

namespace furlong {

// Decodes `input` on another thread, up to max_block_count blocks of 192 KiB ahead. A read waits if that thread is
// behind, and throws the input's error after the blocks that preceded it. It never allocates.
class ReadAheadTrace final : public Trace {
 public:
  ReadAheadTrace(std::unique_ptr<Trace> input, std::size_t max_block_count);
  ReadAheadTrace(const ReadAheadTrace&) = delete;
  ReadAheadTrace& operator=(const ReadAheadTrace&) = delete;
  ~ReadAheadTrace() override { queue_.close(); }

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) override;
  [[nodiscard]] std::int64_t get_start_time_ns() override { return start_time_ns_; }
  // Returns when max_block_count blocks or the whole input are decoded. Throws an error among them at once.
  void wait_until_full() { queue_.wait_until_full(); }

 private:
  void decode_input() noexcept;

  std::unique_ptr<Trace> input_;
  std::int64_t start_time_ns_;
  BlockQueue queue_;
  TraceBlock block_;
  std::size_t read_index_ = 0;
  std::jthread thread_;
};

}  // namespace furlong
