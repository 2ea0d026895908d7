#include "feed/live/line_arbiter.hpp"

#include <algorithm>
#include <utility>

#include "feed/live/live_format.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

std::uint64_t get_end_sequence(const FeedBatch& batch) noexcept { return batch.first_sequence + batch.updates.size(); }

// True if `later` has a later feed time than `earlier`, but not only higher sequences.
bool is_misordered(const FeedBatch& earlier, const FeedBatch& later) noexcept {
  return later.feed_time_ns > earlier.feed_time_ns && later.first_sequence < get_end_sequence(earlier);
}

}  // namespace

bool LineArbiter::Session::is_contradicted_by(const FeedBatch& datagram) const noexcept {
  return datagram.feed_time_ns > feed_time_ns
             ? datagram.first_sequence < next_sequence
             : datagram.feed_time_ns < feed_time_ns && get_end_sequence(datagram) > next_sequence;
}

// That includes a heartbeat from before the last released update.
bool LineArbiter::Session::is_repeat(const FeedBatch& datagram) const noexcept {
  return datagram.first_sequence < next_sequence && get_end_sequence(datagram) <= next_sequence &&
         datagram.feed_time_ns <= feed_time_ns;
}

// The held datagrams agree with each other, so the overlapping ones and one on each side decide.
bool LineArbiter::Session::holds_contradiction_of(const FeedBatch& datagram) const noexcept {
  auto entry = held.upper_bound(datagram.first_sequence);
  for (entry = entry == held.begin() ? entry : std::prev(entry); entry != held.end(); ++entry) {
    if (is_misordered(entry->second.batch, datagram) || is_misordered(datagram, entry->second.batch)) return true;
    if (entry->first >= get_end_sequence(datagram)) break;
  }
  return false;
}

LineArbiter::LineArbiter(std::int64_t hold_timeout_ns, std::function<std::int64_t()> get_wall_time_ns,
                         std::size_t capacity)
    : hold_timeout_ns_(hold_timeout_ns), get_wall_time_ns_(std::move(get_wall_time_ns)), free_nodes_(capacity) {
  HeldDatagrams nodes;
  for (HeldDatagrams::node_type& node : free_nodes_) node = nodes.extract(nodes.emplace());
}

bool LineArbiter::is_repeat(const FeedBatch& datagram) const noexcept {
  const auto* const session = std::ranges::find(sessions_, datagram.session_start_ns, &Session::start_ns);
  return session != sessions_.end() && session->is_repeat(datagram);
}

bool LineArbiter::is_possible_start(std::int64_t start_ns) const noexcept {
  const std::int64_t latest_start_ns = std::ranges::max_element(sessions_, {}, &Session::start_ns)->start_ns;
  return is_possible_session_start(start_ns, get_wall_time_ns_(), latest_start_ns);
}

LineArbiter::Result LineArbiter::add_datagram(const FeedBatch& datagram, std::int64_t now_ns) noexcept {
  auto* session = std::ranges::find(sessions_, datagram.session_start_ns, &Session::start_ns);
  // Only a sender's backlog at the start of its session has feed times before that start.
  const std::int64_t released_time_ns = session != sessions_.end() ? session->feed_time_ns : 0;
  const std::int64_t min_time_ns = std::max(kMinFeedTimeNs, std::min(datagram.session_start_ns, released_time_ns));
  const bool has_timed_updates =
      !datagram.updates.empty() && datagram.feed_time_ns >= min_time_ns && datagram.session_start_ns != 0;
  if (session == sessions_.end() && has_timed_updates && is_possible_start(datagram.session_start_ns)) [[unlikely]] {
    session = std::ranges::min_element(sessions_, {}, &Session::last_use_ns);
    session->is_flushing = !session->held.empty();  // Waiting for each timeout would stall every session.
    if (session->is_flushing) return Result::kRetry;
    *session = {.start_ns = datagram.session_start_ns};
  }
  if (session != sessions_.end()) {
    session->last_use_ns = now_ns;
    if (session->is_repeat(datagram)) return Result::kConsumed;
    if (has_timed_updates) return order_datagram(*session, datagram, now_ns);
  }
  message_ = datagram;
  has_message_ = true;
  if (session != sessions_.end() && !session->held.empty()) {
    // A heartbeat must not overtake the held updates, which may contradict the state that it would confirm.
    has_message_ = !datagram.updates.empty() || datagram.first_sequence <= session->held.begin()->first;
    message_.arrival_time_ns = session->held.begin()->second.batch.arrival_time_ns;
  }
  return Result::kConsumed;
}

LineArbiter::Result LineArbiter::order_datagram(Session& session, const FeedBatch& datagram,
                                                std::int64_t now_ns) noexcept {
  if (session.is_contradicted_by(datagram)) [[unlikely]] {
    while (!session.held.empty()) free_first_held(session);
    session.next_sequence = datagram.first_sequence;
  } else if (!session.held.empty() && session.holds_contradiction_of(datagram)) [[unlikely]] {
    // Discarding them instead could join two numberings without a gap.
    session.is_flushing = true;
    return Result::kRetry;
  }
  if (datagram.first_sequence > session.next_sequence) return hold_datagram(session, datagram, now_ns);
  release_updates(session, datagram);
  return Result::kConsumed;
}

LineArbiter::Result LineArbiter::hold_datagram(Session& session, const FeedBatch& datagram,
                                               std::int64_t now_ns) noexcept {
  if (datagram.updates.size() > free_nodes_.size() * kMaxHeldSize) return Result::kRetry;
  for (std::size_t offset = 0; offset < datagram.updates.size(); offset += kMaxHeldSize) {
    const auto updates = datagram.updates.subspan(offset, std::min(kMaxHeldSize, datagram.updates.size() - offset));
    const std::uint64_t sequence = datagram.first_sequence + offset;
    const auto next = session.held.upper_bound(sequence);
    if (next != session.held.begin() && get_end_sequence(std::prev(next)->second.batch) >= sequence + updates.size()) {
      continue;
    }
    HeldDatagrams::node_type& node = free_nodes_.back();
    HeldDatagram& entry = node.mapped();
    node.key() = sequence;
    std::ranges::copy(updates, entry.updates.begin());
    const bool is_last = next == session.held.end();
    entry.batch = {datagram.session_start_ns, sequence, datagram.feed_time_ns,
                   (is_last ? datagram : next->second.batch).arrival_time_ns,
                   std::span(entry.updates).first(updates.size())};
    entry.hold_start_ns = is_last ? now_ns : next->second.hold_start_ns;
    session.held.insert(next, std::move(node));
    free_nodes_.pop_back();
  }
  return Result::kConsumed;
}

const FeedBatch* LineArbiter::take_message(std::int64_t scanned_ns) noexcept {
  for (Session& session : sessions_) {
    while (!has_message_ && !session.held.empty()) {
      const auto& [sequence, entry] = *session.held.begin();
      const bool is_expired = session.is_flushing || scanned_ns - entry.hold_start_ns >= hold_timeout_ns_;
      if (sequence > session.next_sequence && !is_expired) break;
      if (get_end_sequence(entry.batch) > session.next_sequence) release_updates(session, entry.batch);
      free_first_held(session);  // Its updates stay valid until the next add_datagram.
    }
  }
  return std::exchange(has_message_, false) ? &message_ : nullptr;
}

void LineArbiter::forget_positions() noexcept {
  for (Session& session : sessions_) {
    while (!session.held.empty()) free_first_held(session);
    session.next_sequence = 1;
    session.feed_time_ns = 0;
  }
}

void LineArbiter::release_updates(Session& session, const FeedBatch& datagram) noexcept {
  message_ = datagram;
  message_.first_sequence = std::max(datagram.first_sequence, session.next_sequence);
  message_.updates = datagram.updates.subspan(message_.first_sequence - datagram.first_sequence);
  if (!session.held.empty()) message_.arrival_time_ns = session.held.begin()->second.batch.arrival_time_ns;
  has_message_ = true;
  session.next_sequence = get_end_sequence(datagram);
  session.feed_time_ns = datagram.feed_time_ns;
}

void LineArbiter::free_first_held(Session& session) noexcept {
  free_nodes_.push_back(session.held.extract(session.held.begin()));
  if (session.held.empty()) session.is_flushing = false;
}

}  // namespace furlong
