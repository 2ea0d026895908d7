#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <thread>
#include <utility>

#include "feed/files/block_queue.hpp"

namespace furlong {

// Decodes `input` on another thread, up to max_block_count blocks of 192 KiB ahead. A read waits if that thread is
// behind, and throws the input's error after the blocks that preceded it. It never allocates. In a forked
// child, it throws unless the whole input had been decoded.
class ReadAheadTrace final : public Trace {
 public:
  ReadAheadTrace(std::unique_ptr<Trace> input, std::size_t max_block_count);
  ReadAheadTrace(const ReadAheadTrace&) = delete;
  ReadAheadTrace& operator=(const ReadAheadTrace&) = delete;
  ~ReadAheadTrace() override;

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) override;
  [[nodiscard]] std::int64_t get_start_time_ns() override { return start_time_ns_; }
  // Returns when max_block_count blocks or the whole input are decoded. Throws an error among them at once.
  void wait_until_full() { decoder_->queue.wait_until_full(); }

 private:
  // Everything that the thread uses.
  struct Decoder {
    Decoder(std::unique_ptr<Trace> trace, std::size_t max_block_count)
        : input(std::move(trace)), queue(max_block_count) {}
    void decode_input() noexcept;

    std::unique_ptr<Trace> input;
    BlockQueue queue;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  std::int64_t start_time_ns_;
  pid_t process_id_;
  std::unique_ptr<Decoder> decoder_;
  TraceBlock block_;
  std::size_t read_index_ = 0;
};

}  // namespace furlong
