#include "feed/live/line_arbiter.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace furlong {

LineArbiter::LineArbiter(std::int64_t hold_timeout_ns, std::size_t window_size)
    : hold_timeout_ns_(hold_timeout_ns),
      updates_(window_size),
      is_present_(window_size),
      marks_(kMaxMarkCount),
      recent_datagrams_(kRecentDatagramCount),
      forwarded_updates_(kMaxFeedDatagramUpdates) {}

LineArbiter::Result LineArbiter::add_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns,
                                              std::int64_t now_ns, std::size_t line_index) noexcept {
  const std::uint32_t line_bit = 1U << line_index;
  RecentDatagram& recent = recent_datagrams_[datagram.first_sequence % kRecentDatagramCount];
  const bool is_copy = recent.checksum == datagram.checksum && recent.lines != 0 && (recent.lines & line_bit) == 0;
  const bool is_discontinuous =
      !is_copy && (datagram.session_id != message_.session_id || datagram.first_sequence < next_sequence_);
  // A forwarded datagram keeps its position among the others.
  if (has_forwarded_message_ || (is_discontinuous && has_ordered_message())) [[unlikely]] {
    waiting_lines_ |= line_bit;
    return Result::kRetry;
  }
  waiting_lines_ &= ~line_bit;
  if (is_discontinuous && !can_order(datagram) &&
      (datagram.session_id > message_.session_id ||
       arrival_bound_ns - last_ordered_ns_ > kRestartHoldCount * hold_timeout_ns_)) [[unlikely]] {
    restart_order(datagram.session_id);
  }
  if (can_order(datagram)) {
    if (order_datagram(datagram, arrival_bound_ns, now_ns) == Result::kRetry) return Result::kRetry;
    if (!is_copy && datagram.first_sequence < next_sequence_)
      forward_updates(datagram, next_sequence_, arrival_bound_ns);
  } else if (!is_copy) {
    forward_updates(datagram, datagram.get_end_sequence(), arrival_bound_ns);
  }
  if (!datagram.update_bytes.empty()) recent = {datagram.checksum, is_copy ? recent.lines | line_bit : line_bit};
  return Result::kConsumed;
}

bool LineArbiter::has_ordered_message() const noexcept {
  return is_present_[get_index(next_sequence_)] != 0 ||
         (mark_begin_ == mark_end_ && heartbeat_ && heartbeat_->next_sequence == next_sequence_);
}

bool LineArbiter::can_order(const FeedDatagram& datagram) const noexcept {
  return datagram.session_id == message_.session_id &&
         (datagram.first_sequence >= next_sequence_ || datagram.get_end_sequence() > next_sequence_);
}

void LineArbiter::forward_updates(const FeedDatagram& datagram, std::uint64_t end_sequence,
                                  std::int64_t arrival_bound_ns) noexcept {
  const auto updates = std::span(forwarded_updates_).first(end_sequence - datagram.first_sequence);
  std::ranges::copy(datagram.update_bytes.first(updates.size_bytes()), std::as_writable_bytes(updates).begin());
  const bool is_holding = mark_begin_ != mark_end_;
  forwarded_message_ = {datagram.session_id, datagram.first_sequence,
                        is_holding ? marks_[mark_begin_ % kMaxMarkCount].arrival_bound_ns : arrival_bound_ns, updates};
  has_forwarded_message_ = true;
}

LineArbiter::Result LineArbiter::order_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns,
                                                std::int64_t now_ns) noexcept {
  last_ordered_ns_ = now_ns;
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

const FeedBatch* LineArbiter::take_message(std::int64_t scanned_ns) noexcept {
  return std::exchange(has_forwarded_message_, false) ? &forwarded_message_ : take_ordered_message(scanned_ns);
}

const FeedBatch* LineArbiter::take_ordered_message(std::int64_t scanned_ns) noexcept {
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
    if (waiting_lines_ != 0 || scanned_ns - mark.receive_time_ns < hold_timeout_ns_) return nullptr;
    skip_missing(mark.end_sequence);
  }
  if (!heartbeat_ || heartbeat_->next_sequence != next_sequence_) return nullptr;
  message_ = {message_.session_id, next_sequence_, heartbeat_->arrival_bound_ns, {}};
  heartbeat_.reset();
  return &message_;
}

// A datagram from the middle of a session is then held like any other after a hole.
void LineArbiter::restart_order(std::uint64_t session_id) noexcept {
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
