#include "feed/live/line_arbiter.hpp"

#include <algorithm>
#include <utility>

#include "feed/live/live_format.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::size_t kInitialNodeCount = 4096;  // A hold of up to this many causes no page fault.
constexpr std::size_t kMaxNodeOverhead = 64;     // In bytes: the key and the tree's links.
constexpr std::size_t kMaxScanCount = 32768;     // The held datagrams that one find_holes call visits.
constexpr std::uint64_t kMaxScanDistance = 1U << 30U;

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
                         std::size_t capacity, std::int64_t listen_start_ns)
    : hold_timeout_ns_(hold_timeout_ns),
      get_wall_time_ns_(std::move(get_wall_time_ns)),
      listen_start_ns_(listen_start_ns),
      node_bytes_(capacity * (sizeof(HeldDatagram) + kMaxNodeOverhead), false),
      node_resource_(&node_bytes_[0], node_bytes_.get_size()),
      unused_node_count_(capacity) {
  while (sessions_.size() != kMaxSessionCount) sessions_.push_back({HeldDatagrams(&node_resource_)});
  free_nodes_.reserve(capacity);
  while (free_nodes_.size() != std::min(capacity, kInitialNodeCount)) add_free_node();
}

void LineArbiter::add_free_node() {
  HeldDatagrams nodes(&node_resource_);
  free_nodes_.push_back(nodes.extract(nodes.emplace()));
  --unused_node_count_;
}

bool LineArbiter::is_repeat(const FeedBatch& datagram) const noexcept {
  const auto session = std::ranges::find(sessions_, datagram.session_start_ns, &Session::start_ns);
  return session != sessions_.end() && session->is_repeat(datagram);
}

bool LineArbiter::is_possible_start(std::int64_t start_ns) const noexcept {
  const std::int64_t latest_start_ns = std::ranges::max_element(sessions_, {}, &Session::start_ns)->start_ns;
  return is_possible_session_start(start_ns, get_wall_time_ns_(), std::max(latest_start_ns, admitted_start_ns_));
}

std::vector<LineArbiter::Session>::iterator LineArbiter::find_replaceable_session() noexcept {
  return std::ranges::min_element(sessions_, {}, [this](const Session& session) {
    return session.start_ns != 0 && session.start_ns == admitted_start_ns_ ? INT64_MAX : session.last_use_ns;
  });
}

LineArbiter::Result LineArbiter::add_datagram(const FeedBatch& datagram, std::int64_t now_ns, bool is_repair) noexcept {
  auto session = std::ranges::find(sessions_, datagram.session_start_ns, &Session::start_ns);
  // Only a sender's backlog at the start of its session has feed times before that start.
  const std::int64_t released_time_ns = session != sessions_.end() ? session->feed_time_ns : 0;
  const std::int64_t min_time_ns = std::max(kMinFeedTimeNs, std::min(datagram.session_start_ns, released_time_ns));
  const bool has_timed_updates =
      !datagram.updates.empty() && datagram.feed_time_ns >= min_time_ns && datagram.session_start_ns != 0;
  if (session == sessions_.end() && !is_repair &&
      (has_timed_updates || (datagram.updates.empty() && is_repaired(datagram.session_start_ns))) &&
      is_possible_start(datagram.session_start_ns)) [[unlikely]] {
    const auto oldest = find_replaceable_session();
    if (oldest->held.empty()) {
      session = oldest;
      start_session(*session, datagram);
    } else if (has_timed_updates) {
      oldest->is_flushing = true;  // Waiting for each timeout would stall every session.
      return Result::kRetry;
    }
  }
  if (session != sessions_.end()) {
    session->last_use_ns = now_ns;
    if (session->is_repeat(datagram) || (is_repair && session->arrival_time_ns < listen_start_ns_))
      return Result::kConsumed;
    if (!is_repair) session->announced_sequence = datagram.first_sequence;
    if (has_timed_updates) return order_datagram(*session, datagram, now_ns, is_repair);
  }
  if (!is_repair) pass_datagram(session != sessions_.end() ? &*session : nullptr, datagram);
  return Result::kConsumed;
}

void LineArbiter::start_session(Session& session, const FeedBatch& datagram) noexcept {
  const std::int64_t elapsed_ns = std::max<std::int64_t>(datagram.feed_time_ns - datagram.session_start_ns, 0);
  session = {.held = std::move(session.held),
             .start_ns = datagram.session_start_ns,
             .arrival_time_ns = datagram.arrival_time_ns - elapsed_ns,
             .is_repaired = is_repaired(datagram.session_start_ns)};
}

void LineArbiter::pass_datagram(Session* session, const FeedBatch& datagram) noexcept {
  message_ = datagram;
  has_message_ = true;
  if (session == nullptr) return;
  if (!session->held.empty()) {
    // A heartbeat must not overtake the held updates, which may contradict the state that it would confirm.
    has_message_ = !datagram.updates.empty() || datagram.first_sequence <= session->held.begin()->first;
    message_.arrival_time_ns = session->held.begin()->second.batch.arrival_time_ns;
  }
  if (!datagram.updates.empty()) return;
  if (datagram.first_sequence == session->next_sequence) {
    session->arrival_time_ns = message_.arrival_time_ns;
    if (session->held.empty()) session->abandoned_sequence = 0;
  } else if (awaits_repair(*session)) {
    has_message_ = false;  // Admission could move its position past the hole.
  }
}

LineArbiter::Result LineArbiter::order_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns,
                                                bool is_repair) noexcept {
  if (session.is_contradicted_by(datagram)) [[unlikely]] {
    while (!session.held.empty()) free_first_held(session);
    session.next_sequence = datagram.first_sequence;
  } else if (!session.held.empty() && session.holds_contradiction_of(datagram)) [[unlikely]] {
    // Discarding them instead could join two numberings without a gap.
    session.is_flushing = true;
    return Result::kRetry;
  }
  if (datagram.first_sequence > session.next_sequence) return hold_datagram(session, datagram, now_ns, is_repair);
  release_updates(session, datagram, is_repair);
  return Result::kConsumed;
}

LineArbiter::Result LineArbiter::hold_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns,
                                               bool is_repair) noexcept {
  const auto has_space = [&] {
    return datagram.updates.size() <= (free_nodes_.size() + unused_node_count_) * kMaxHeldSize;
  };
  // Later updates yield to a repair, and are requested in their turn.
  while (is_repair && !has_space() && !session.held.empty() && session.held.rbegin()->first > datagram.first_sequence)
    free_nodes_.push_back(session.held.extract(std::prev(session.held.end())));
  if (!has_space()) return Result::kRetry;
  for (std::size_t offset = 0; offset < datagram.updates.size(); offset += kMaxHeldSize) {
    const auto updates = datagram.updates.subspan(offset, std::min(kMaxHeldSize, datagram.updates.size() - offset));
    const std::uint64_t sequence = datagram.first_sequence + offset;
    const auto next = session.held.upper_bound(sequence);
    if (next != session.held.begin() && get_end_sequence(std::prev(next)->second.batch) >= sequence + updates.size()) {
      continue;
    }
    if (free_nodes_.empty()) add_free_node();
    HeldDatagrams::node_type& node = free_nodes_.back();
    HeldDatagram& entry = node.mapped();
    node.key() = sequence;
    std::ranges::copy(updates, entry.updates.begin());
    const bool is_last = next == session.held.end();
    entry.batch = {datagram.session_start_ns, sequence, datagram.feed_time_ns,
                   (is_last ? datagram : next->second.batch).arrival_time_ns,
                   std::span(entry.updates).first(updates.size())};
    entry.hold_start_ns = is_last ? now_ns : next->second.hold_start_ns;
    entry.is_repair = is_repair;
    session.held.insert(next, std::move(node));
    free_nodes_.pop_back();
  }
  return Result::kConsumed;
}

const FeedBatch* LineArbiter::take_message(std::int64_t scanned_ns) noexcept {
  for (Session& session : sessions_) {
    while (!has_message_ && !session.held.empty()) {
      const auto& [sequence, entry] = *session.held.begin();
      const bool is_expired =
          session.is_flushing || (scanned_ns - entry.hold_start_ns >= hold_timeout_ns_ && !awaits_repair(session));
      if (sequence > session.next_sequence && !is_expired) break;
      if (get_end_sequence(entry.batch) > session.next_sequence) release_updates(session, entry.batch, entry.is_repair);
      free_first_held(session);  // Its updates stay valid until the next add_datagram.
    }
  }
  return std::exchange(has_message_, false) ? &message_ : nullptr;
}

void LineArbiter::confirm_message() noexcept {
  const std::uint64_t end_sequence = get_end_sequence(message_);
  admitted_start_ns_ = message_.session_start_ns;
  min_repaired_start_ns_ = end_sequence > 1 ? admitted_start_ns_ : 0;  // Only an update supersedes a session.
  auto session = std::ranges::find(sessions_, admitted_start_ns_, &Session::start_ns);
  if (session == sessions_.end()) [[unlikely]] {
    session = find_replaceable_session();
    if (!session->held.empty()) return;
    start_session(*session, message_);
  }
  if (end_sequence <= session->next_sequence) [[likely]]
    return;
  session->next_sequence = end_sequence;
  session->feed_time_ns = message_.feed_time_ns;
  session->arrival_time_ns = message_.arrival_time_ns;
}

void LineArbiter::set_repaired_session(std::size_t index, std::int64_t start_ns) noexcept {
  repaired_starts_ns_[index] = start_ns;
  for (Session& session : sessions_) session.is_repaired = is_repaired(session.start_ns);
}

std::uint64_t LineArbiter::get_missing_sequence(std::int64_t start_ns) const noexcept {
  const auto session = std::ranges::find(sessions_, start_ns, &Session::start_ns);
  return session != sessions_.end() && awaits_repair(*session) ? session->next_sequence : 0;
}

void LineArbiter::abandon_hole(std::int64_t start_ns) noexcept {
  Session& session = *std::ranges::find(sessions_, start_ns, &Session::start_ns);
  session.abandoned_sequence = session.next_sequence;
}

std::size_t LineArbiter::find_holes(std::int64_t start_ns, std::span<Range> holes,
                                    std::uint64_t max_update_count) const noexcept {
  const Session& session = *std::ranges::find(sessions_, start_ns, &Session::start_ns);
  std::uint64_t begin = session.next_sequence;
  std::size_t hole_count = 0;
  auto entry = session.held.begin();
  for (std::size_t scan_count = 0; scan_count != kMaxScanCount && hole_count != holes.size() && max_update_count != 0 &&
                                   begin - session.next_sequence < kMaxScanDistance;
       ++scan_count) {
    const std::uint64_t end = entry != session.held.end() ? entry->first : session.announced_sequence;
    if (begin < end) {
      holes[hole_count] = {begin, std::min(end, begin + max_update_count)};
      max_update_count -= holes[hole_count++].get_size();
    }
    if (entry == session.held.end()) break;
    begin = std::max(begin, get_end_sequence(entry++->second.batch));
  }
  return hole_count;
}

void LineArbiter::forget_positions() noexcept {
  min_repaired_start_ns_ = 0;
  for (Session& session : sessions_) {
    while (!session.held.empty()) free_first_held(session);
    session.next_sequence = 1;
    session.feed_time_ns = 0;
    session.arrival_time_ns = INT64_MIN;  // No repair brings back what preceded the reset.
  }
}

void LineArbiter::release_updates(Session& session, const FeedBatch& datagram, bool is_repair) noexcept {
  message_ = datagram;
  message_.first_sequence = std::max(datagram.first_sequence, session.next_sequence);
  message_.updates = datagram.updates.subspan(message_.first_sequence - datagram.first_sequence);
  if (!session.held.empty()) message_.arrival_time_ns = session.held.begin()->second.batch.arrival_time_ns;
  if (is_repair) message_.arrival_time_ns = std::min(message_.arrival_time_ns, session.arrival_time_ns);
  session.arrival_time_ns = message_.arrival_time_ns;
  has_message_ = true;
  session.next_sequence = get_end_sequence(datagram);
  session.feed_time_ns = datagram.feed_time_ns;
}

void LineArbiter::free_first_held(Session& session) noexcept {
  free_nodes_.push_back(session.held.extract(session.held.begin()));
  if (session.held.empty()) session.is_flushing = false;
}

}  // namespace furlong
