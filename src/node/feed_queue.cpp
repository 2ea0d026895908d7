#include "node/feed_queue.hpp"

namespace furlong {

void FeedQueue::follow_call(const FeedCall& call, PublishResult result, const FeedAdmission& admission) noexcept {
  const FeedPosition end{static_cast<std::uint64_t>(call.batch.session_start_ns), call.get_end_sequence()};
  // Only a message that has left the admission at its own end shows which calls are repeats.
  const bool is_open = result == PublishResult::kAccepted && end == admission.get_position() &&
                       end.next_sequence != call.batch.first_sequence && call.batch.feed_time_ns != kNoFeedTime &&
                       end.next_sequence < kMaxSequence / 2;
  is_open_.store(is_open, std::memory_order_relaxed);
  if (!is_open) return;
  session_start_ns_ = call.batch.session_start_ns;
  first_sequence_ = end.next_sequence;
  feed_time_ns_ = 0;
  record_call(call);
}

void FeedQueue::admit_calls(FeedAdmission& admission) noexcept {
  const std::uint64_t end = call_end_.load(std::memory_order_acquire);
  std::uint64_t index = call_begin_.load(std::memory_order_relaxed);
  if (index == end) return;
  const std::uint64_t mask = calls_.size() - 1;
  const std::int64_t now_ns = get_time_ns();
  while (index != end) {
    const Entry& first = calls_[index++ & mask];
    const std::uint64_t update_begin = first.update_end - first.update_count;
    std::uint64_t update_end = first.update_end;
    // The last message stays apart, also before a heartbeat, so that the admission has the exact times of its position.
    for (; index + 1 < end && !first.is_one_message && first.update_count != 0; ++index) {
      const Entry& next = calls_[index & mask];
      __builtin_prefetch(&calls_[std::min(index + kPrefetchDistance, end - 1) & mask]);
      __builtin_prefetch(&updates_[next.update_end & mask]);
      if (next.is_one_message || next.update_count == 0 || calls_[(index + 1) & mask].update_count == 0 ||
          ((next.update_end - 1) ^ update_begin) > mask ||
          next.feed_time_ns - first.feed_time_ns > max_merged_feed_ns_ ||
          static_cast<std::uint64_t>(next.arrival_time_ns - first.arrival_time_ns) > kMaxMergedNs) {
        break;
      }
      update_end = next.update_end;
    }
    const FeedBatch batch{session_start_ns_, first_sequence_, first.feed_time_ns, first.arrival_time_ns,
                          std::span(updates_).subspan(update_begin & mask, update_end - update_begin)};
    const FeedCall call{batch, first.is_one_message};
    first_sequence_ = call.get_end_sequence();
    if (call.admit_to(admission, now_ns) != PublishResult::kAccepted) close();
  }
  // Release: the counterpart is push_call, which then overwrites these entries.
  update_begin_.store(calls_[(end - 1) & mask].update_end, std::memory_order_release);
  call_begin_.store(end, std::memory_order_release);
}

}  // namespace furlong
