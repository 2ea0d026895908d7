#include "feed/files/read_ahead_trace.hpp"

#include <unistd.h>

#include <stdexcept>
#include <tuple>

#include "feed/files/entry_codec.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

ReadAheadTrace::ReadAheadTrace(std::unique_ptr<Trace> input, std::size_t max_block_count)
    : start_time_ns_(input->get_start_time_ns()),
      process_id_(getpid()),
      decoder_(std::make_unique<Decoder>(std::move(input), max_block_count)) {
  const BlockedSignals blocked_signals;
  decoder_->thread = std::jthread([decoder = decoder_.get()] { decoder->decode_input(); });
}

ReadAheadTrace::~ReadAheadTrace() {
  if (getpid() == process_id_) {
    decoder_->queue.close();
  } else {  // The thread does not exist here, and fork may have copied its data in the middle of a change.
    std::ignore = decoder_.release();
  }
}

void ReadAheadTrace::Decoder::decode_input() noexcept {
  TraceBlock block;
  std::exception_ptr error;
  while (!error) {
    try {
      static_cast<void>(read_block(*input, block, kMaxBlockEntryCount));
    } catch (...) {
      error = std::current_exception();
    }
    if (block.updates.empty() || !queue.push_block(block)) break;
  }
  queue.close(error);
  is_finished = true;
}

std::size_t ReadAheadTrace::read(const TraceBuffer& buffer) {
  if (read_index_ == block_.updates.size()) {
    if (!decoder_->is_finished && getpid() != process_id_)
      throw std::runtime_error("the input was opened before a fork; open it in the process that reads it");
    if (!decoder_->queue.pop_block(block_)) return 0;
    read_index_ = 0;
  }
  return block_.copy_entries(read_index_, buffer);
}

}  // namespace furlong
