#include "feed/files/read_ahead_trace.hpp"

#include "feed/files/entry_codec.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

ReadAheadTrace::ReadAheadTrace(std::unique_ptr<Trace> input, std::size_t max_block_count)
    : input_(std::move(input)), start_time_ns_(input_->get_start_time_ns()), queue_(max_block_count) {
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this] { decode_input(); });
}

void ReadAheadTrace::decode_input() noexcept try {
  TraceBlock block;
  while (read_block(*input_, block, kMaxBlockEntryCount) && queue_.push_block(block)) {
  }
  queue_.close();
} catch (...) {
  queue_.close(std::current_exception());
}

std::size_t ReadAheadTrace::read(const TraceBuffer& buffer) {
  if (read_index_ == block_.updates.size()) {
    if (!queue_.pop_block(block_)) return 0;
    read_index_ = 0;
  }
  return block_.copy_entries(read_index_, buffer);
}

}  // namespace furlong
