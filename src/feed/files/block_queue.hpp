#pragma once

#include <condition_variable>
#include <cstddef>
#include <exception>
#include <list>
#include <mutex>

#include "feed/trace.hpp"

namespace furlong {

// A bounded queue from one thread to another. Both operations exchange the caller's block for another, so the storage
// is reused and pop_block never allocates.
class BlockQueue {
 public:
  explicit BlockQueue(std::size_t max_block_count) noexcept : max_block_count_(max_block_count) {}

  // Waits for space, and leaves `block` with unspecified entries. Returns false if the queue is closed.
  [[nodiscard]] bool push_block(TraceBlock& block);
  // Returns false if push_block would still wait after timeout_ns.
  [[nodiscard]] bool wait_for_space(std::int64_t timeout_ns);
  // True if the queue is open and not empty.
  [[nodiscard]] bool has_backlog();
  // Waits for a block. Returns false if the queue is closed and empty.
  [[nodiscard]] bool pop_block(TraceBlock& block);
  // Where either operation would return false, it throws `error` if that is not null.
  void close(const std::exception_ptr& error = nullptr);
  // These also end when the queue is closed, and throw its error.
  void wait_until_full() { wait_for_count(max_block_count_); }
  void wait_until_empty() { wait_for_count(0); }

 private:
  void wait_for_count(std::size_t block_count);
  [[nodiscard]] bool report_closed() const;

  std::size_t max_block_count_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::list<TraceBlock> blocks_;
  std::list<TraceBlock> spare_blocks_;
  bool is_closed_ = false;
  std::exception_ptr error_;
};

}  // namespace furlong
