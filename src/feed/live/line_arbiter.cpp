#include "feed/live/line_arbiter.hpp"

#include <algorithm>
#include <cstring>

namespace furlong {

LineArbiter::LineArbiter(std::int64_t hold_timeout_ns, std::size_t window_size)
    : hold_timeout_ns_(hold_timeout_ns), updates_(window_size), is_present_(window_size), marks_(kMaxMarkCount) {}

LineArbiter::Result LineArbiter::add_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns,
                                              std::int64_t now_ns) noexcept {
  if (datagram.session_id != message_.session_id) [[unlikely]] {
    if (!should_adopt_session(datagram.session_id, now_ns)) return Result::kOldSession;
    if (is_present_[get_index(next_sequence_)] != 0) return Result::kRetry;
    start_session(datagram.session_id);
  }
  lower_session_.session_id = 0;

  const std::uint64_t end_sequence = datagram.get_end_sequence();
  if (datagram.update_bytes.empty()) {
    add_mark({end_sequence, arrival_bound_ns, now_ns});
    if (end_sequence == known_end_sequence_) heartbeat_ = {end_sequence, arrival_bound_ns};
  } else if (end_sequence > next_sequence_ + updates_.size()) {
    add_mark({datagram.first_sequence, arrival_bound_ns, now_ns});  // Starts the timeout that will make space.
    return Result::kRetry;
  } else if (end_sequence > next_sequence_) {
    // An empty ring restarts at index 0, so that a feed without loss uses only a few cache lines.
    if (known_end_sequence_ == next_sequence_) ring_base_sequence_ = next_sequence_;
    add_mark({end_sequence, arrival_bound_ns, now_ns});
    store_updates(datagram);
  }
  return Result::kConsumed;
}

const FeedMessage* LineArbiter::take_message(std::int64_t scanned_ns) noexcept {
  while (mark_begin_ != mark_end_) {
    const Mark mark = marks_[mark_begin_ % kMaxMarkCount];
    if (const std::size_t count = count_run(true, kMaxMessageSize); count != 0) {
      const std::size_t index = get_index(next_sequence_);
      message_ = {message_.session_id, next_sequence_, mark.arrival_bound_ns,
                  std::span(updates_).subspan(index, count)};
      std::fill_n(&is_present_[index], count, 0);
      advance_to(next_sequence_ + count);
      return &message_;
    }
    if (scanned_ns - mark.receive_time_ns < hold_timeout_ns_) return nullptr;
    skip_missing(mark.end_sequence);
  }
  if (!heartbeat_ || heartbeat_->next_sequence != next_sequence_) return nullptr;
  message_ = {message_.session_id, next_sequence_, heartbeat_->arrival_bound_ns, {}};
  heartbeat_.reset();
  return &message_;
}

bool LineArbiter::should_adopt_session(std::uint64_t session_id, std::int64_t now_ns) noexcept {
  if (session_id > message_.session_id) return true;
  if (session_id != lower_session_.session_id || now_ns - lower_session_.last_time_ns > kLowerSessionSilenceNs) {
    lower_session_ = {session_id, now_ns};
  }
  lower_session_.last_time_ns = now_ns;
  return now_ns - lower_session_.first_time_ns >= kLowerSessionTimeoutNs;
}

void LineArbiter::start_session(std::uint64_t session_id) noexcept {
  if (mark_begin_ != mark_end_) std::ranges::fill(is_present_, 0);
  message_.session_id = session_id;
  next_sequence_ = known_end_sequence_ = 1;
  mark_begin_ = mark_end_;
  heartbeat_.reset();
}

// A datagram that does not raise the end needs no mark: an older mark outlasts it.
void LineArbiter::add_mark(const Mark& mark) noexcept {
  if (mark.end_sequence <= known_end_sequence_) return;
  known_end_sequence_ = mark.end_sequence;
  Mark& newest = marks_[(mark_end_ - 1) % kMaxMarkCount];
  const std::uint64_t count = mark_end_ - mark_begin_;
  if (count == kMaxMarkCount || (count != 0 && newest.receive_time_ns == mark.receive_time_ns)) {
    newest = {mark.end_sequence, newest.arrival_bound_ns, mark.receive_time_ns};
  } else {
    marks_[mark_end_++ % kMaxMarkCount] = mark;
  }
}

void LineArbiter::store_updates(const FeedDatagram& datagram) noexcept {
  const std::uint64_t end_sequence = datagram.get_end_sequence();
  for (std::uint64_t sequence = std::max(datagram.first_sequence, next_sequence_); sequence != end_sequence;) {
    const std::size_t index = get_index(sequence);
    const std::size_t count = std::min<std::uint64_t>(end_sequence - sequence, updates_.size() - index);
    std::memcpy(static_cast<void*>(&updates_[index]),
                &datagram.update_bytes[(sequence - datagram.first_sequence) * sizeof(Update)], count * sizeof(Update));
    std::fill_n(&is_present_[index], count, 1);
    sequence += count;
  }
}

void LineArbiter::advance_to(std::uint64_t sequence) noexcept {
  next_sequence_ = sequence;
  while (mark_begin_ != mark_end_ && marks_[mark_begin_ % kMaxMarkCount].end_sequence <= sequence) ++mark_begin_;
}

std::size_t LineArbiter::count_run(bool is_present, std::uint64_t limit) const noexcept {
  const std::size_t index = get_index(next_sequence_);
  const std::size_t count = std::min<std::uint64_t>(limit, updates_.size() - index);
  const auto* const end = static_cast<const std::uint8_t*>(std::memchr(&is_present_[index], is_present ? 0 : 1, count));
  return end == nullptr ? count : static_cast<std::size_t>(end - &is_present_[index]);
}

// Advances to the first update that is held, but not beyond end_sequence. Two runs cover the whole ring.
void LineArbiter::skip_missing(std::uint64_t end_sequence) noexcept {
  for (int run = 0; run < 2; ++run) advance_to(next_sequence_ + count_run(false, end_sequence - next_sequence_));
  if (is_present_[get_index(next_sequence_)] == 0) advance_to(end_sequence);
}

}  // namespace furlong
