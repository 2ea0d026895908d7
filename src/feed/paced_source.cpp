#include "feed/paced_source.hpp"

#include <algorithm>
#include <random>

#include "segment/feed_order.hpp"

namespace furlong {

PacedSource::PacedSource(std::unique_ptr<Trace> trace, const PacingOptions& options)
    : trace_(scale_trace(std::move(trace), options.speed)),
      max_message_size_(options.max_message_size),
      start_time_ns_(options.start_time_ns),
      is_started_(options.start_time_ns != 0),
      block_(2 * max_message_size_ + kReadSize),
      message_{.session_start_ns = make_replay_session(std::random_device()())} {
  read_more();
}

void PacedSource::start(std::int64_t now_ns) noexcept {
  if (!is_started_) start_time_ns_ = now_ns;
  is_started_ = true;
}

const FeedBatch* PacedSource::poll(std::int64_t now_ns) {
  while (is_started_) {
    if (begin_ >= max_message_size_) {
      std::copy_n(block_.times_ns.data() + begin_, end_ - begin_, block_.times_ns.begin());
      std::copy_n(block_.updates.data() + begin_, end_ - begin_, block_.updates.begin());
      end_ -= begin_;
      begin_ = 0;
    }
    const std::int64_t elapsed_ns = now_ns - start_time_ns_;
    const std::size_t due_end = find_due_end(elapsed_ns);
    if (due_end != begin_) return yield_message(start_time_ns_ + block_.times_ns[begin_], due_end - begin_);
    if (begin_ == end_ || block_.times_ns[begin_] > elapsed_ns) break;
    const std::int64_t due_time_ns = start_time_ns_ + block_.times_ns[begin_];
    const Update& entry = block_.updates[begin_++];
    if (entry.kind == UpdateKind::kFeedGap) {  // The heartbeat shows the jump.
      next_sequence_ += get_missing_count(entry);
      return yield_message(due_time_ns, 0);
    }
    is_live_ = entry.kind == kLiveMarker;
    const std::int64_t lag_ns = std::clamp<std::int64_t>(get_arrival_lag_ns(entry), 0, kMaxScheduledTimeNs);
    if (message_.arrival_time_ns == 0) message_.arrival_time_ns = due_time_ns;
    max_arrival_ns_ = lag_ns == 0 ? kNoLimitNs : std::max(due_time_ns - lag_ns, message_.arrival_time_ns);
  }
  return is_live_ && now_ns >= next_heartbeat_ns_ ? yield_message(now_ns, 0) : nullptr;
}

bool PacedSource::read_more() {
  if (is_trace_finished_) return false;
  const std::size_t count = trace_->read(block_.get_buffer().get_part(end_, kReadSize));
  end_ += count;
  is_trace_finished_ = count == 0;
  return count != 0;
}

// The end of the due updates, or the index of a feed gap or a marker among them.
std::size_t PacedSource::find_due_end(std::int64_t elapsed_ns) {
  const std::size_t limit = begin_ + max_message_size_;
  std::size_t index = begin_;
  while (index != limit && (index != end_ || read_more())) {
    for (const std::size_t end = std::min(limit, end_); index != end; ++index) {
      const UpdateKind kind = block_.updates[index].kind;
      if (block_.times_ns[index] > elapsed_ns || kind == UpdateKind::kFeedGap || is_marker(kind)) return index;
    }
  }
  return index;
}

const FeedBatch* PacedSource::yield_message(std::int64_t arrival_time_ns, std::size_t count) noexcept {
  message_.first_sequence = next_sequence_;
  if (is_live_) message_.arrival_time_ns = std::min(arrival_time_ns, max_arrival_ns_);
  message_.updates = std::span(block_.updates).subspan(begin_, count);
  next_sequence_ += count;
  begin_ += count;
  next_heartbeat_ns_ = arrival_time_ns + kFeedHeartbeatIntervalNs;
  return &message_;
}

}  // namespace furlong
