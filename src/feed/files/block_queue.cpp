#include "feed/files/block_queue.hpp"

#include <chrono>
#include <utility>

namespace furlong {

bool BlockQueue::push_block(TraceBlock& block) {
  std::unique_lock lock(mutex_);
  has_changed_.wait(lock, [&] { return is_closed_ || blocks_.size() < max_block_count_; });
  if (is_closed_) return report_closed();
  if (spare_blocks_.empty()) spare_blocks_.emplace_back();
  blocks_.splice(blocks_.end(), spare_blocks_, spare_blocks_.begin());
  std::swap(blocks_.back(), block);
  lock.unlock();
  has_changed_.notify_all();
  return true;
}

bool BlockQueue::wait_for_space(std::int64_t timeout_ns) {
  std::unique_lock lock(mutex_);
  return has_changed_.wait_for(lock, std::chrono::nanoseconds(timeout_ns),
                               [&] { return is_closed_ || blocks_.size() < max_block_count_; });
}

bool BlockQueue::has_backlog() {
  const std::scoped_lock lock(mutex_);
  return !is_closed_ && !blocks_.empty();
}

bool BlockQueue::pop_block(TraceBlock& block) {
  std::unique_lock lock(mutex_);
  has_changed_.wait(lock, [&] { return is_closed_ || !blocks_.empty(); });
  if (blocks_.empty()) return report_closed();
  std::swap(blocks_.front(), block);
  spare_blocks_.splice(spare_blocks_.begin(), blocks_, blocks_.begin());
  // Waking the producer is a system call, so it waits for several free blocks.
  const bool should_notify = blocks_.size() <= max_block_count_ * 7 / 8;
  lock.unlock();
  if (should_notify) has_changed_.notify_all();
  return true;
}

void BlockQueue::close(const std::exception_ptr& error) {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  if (error) error_ = error;
  has_changed_.notify_all();
}

void BlockQueue::wait_for_count(std::size_t block_count) {
  std::unique_lock lock(mutex_);
  has_changed_.wait(lock, [&] { return is_closed_ || blocks_.size() == block_count; });
  if (error_) std::rethrow_exception(error_);
}

bool BlockQueue::report_closed() const {
  if (error_) std::rethrow_exception(error_);
  return false;
}

}  // namespace furlong
