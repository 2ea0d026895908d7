#include "simulation/feed_line.hpp"

namespace furlong::simulation {
namespace {

constexpr std::size_t kSocketCapacity = 1500;  // For each link.

}  // namespace

FeedLine::FeedLine(const FeedHandler::Context& context)
    : links(context.truth.feed.get_fault_kinds().contains(FaultKind::kTwoLines) ? 2 : 1), context_(context) {}

std::int64_t FeedLine::send_item(FeedItem item, std::int64_t now_ns) {
  if (context_.host.is_replay || (item.is_heartbeat() && context_.truth.feed.are_heartbeats_untimed))
    item.feed_time_ns = kNoFeedTime;
  const std::int64_t common_arrival_ns = now_ns + base_delay_ns + (now_ns < delay_end_ns ? delay_ns : 0);
  std::int64_t last_arrival_ns = 0;
  for (Link& link : links) {
    item.arrival_ns = std::max(common_arrival_ns + link.skew_ns + (now_ns < link.fault_end_ns ? link.delay_ns : 0),
                               link.items.empty() ? 0 : link.items.back().arrival_ns);
    link.items.push_back(item);
    last_arrival_ns = std::max(last_arrival_ns, item.arrival_ns);
  }
  if (repair_path_) repair_path_->retain_item(item, now_ns);
  return last_arrival_ns;
}

void FeedLine::follow_process(std::int64_t now_ns) {
  const Host& host = context_.host;
  if (host.get_publisher() != nullptr && handler_ && process_count_ == host.get_process_count()) return;
  socket_.clear();
  handler_.reset();
  prober_.reset();
  context_.truth.ages.record_restart(context_.host_index);
  if (host.get_publisher() == nullptr) return;
  process_count_ = host.get_process_count();
  handler_ = std::make_unique<FeedHandler>(context_, planted_bug, repair_path_ != nullptr);
  if (host.is_replay) {
    links.front().items.clear();
    context_.truth.feed.start_session(make_replay_session(context_.random.draw_word()));
  }
  if (host.get_config().feed_clock == FeedClock::kProbed)
    prober_.emplace(context_.truth.feed, context_.host, context_.random);
  if (context_.truth.feed.get_fault_kinds().contains(FaultKind::kRewinds) && process_count_ > 1 &&
      context_.random.draw_percent(rewind_percent)) {
    rewind(now_ns);
  }
}

// The live messages queue behind the replay, as on one connection.
void FeedLine::rewind(std::int64_t now_ns) {
  const FeedModel& feed = context_.truth.feed;
  context_.truth.ages.record_rewind(context_.host_index, feed.get_run_index());
  if (planted_bug == PlantedBug::kResetAtRewind) {
    context_.host.reset_feed();
    static_cast<void>(context_.host.take_started_generations());  // No operator asked for it.
  }
  const std::int64_t interval_ns = context_.random.choose({2, 10, 25}) * kMicrosecondNs;
  std::deque<FeedItem>& items = links.front().items;
  items.clear();
  for (FeedItem item : feed.get_run().get_sent_items()) {
    item.arrival_ns = now_ns = std::max(now_ns + interval_ns, item.send_ns + base_delay_ns);
    items.push_back(item);
  }
}

FeedLine::Link* FeedLine::find_due_link(std::int64_t now_ns) {
  Link* due_link = nullptr;
  for (Link& link : links) {
    if (link.items.empty() || link.items.front().arrival_ns > now_ns) continue;
    due_link = &link;
    now_ns = link.items.front().arrival_ns;
  }
  return due_link;
}

void FeedLine::deliver_items(std::int64_t now_ns) {
  follow_process(now_ns);
  const bool is_reset = handler_ && handler_->follow_reset();
  Random& random = context_.random;
  while (Link* const link = find_due_link(now_ns)) {
    const FeedItem& item = link->items.front();
    if ((now_ns >= loss_end_ns || !random.draw_percent(loss_percent)) &&
        (item.send_ns >= link->fault_end_ns || !random.draw_percent(link->loss_percent))) {
      // A full socket loses an item as the line does.
      const bool has_room = socket_.size() < kSocketCapacity * links.size();
      if (has_room) context_.truth.ages.record_arrival(context_.host_index, item);
      if (prober_) prober_->record_item(item);
      if (has_room && handler_) socket_.push_back(item);
      if (has_room && handler_ && link == &links.back()) handler_->race_item(item, now_ns);
    }
    link->items.pop_front();
  }
  // These items arrived before a reset in this step.
  if (is_reset) context_.truth.ages.record_restart(context_.host_index);
  if (!handler_ || !context_.host.can_publish()) return;
  if (prober_) prober_->poll(probe_path, now_ns);
  while (!socket_.empty() && handler_->handle_item(socket_.front(), now_ns)) socket_.pop_front();
  handler_->poll(now_ns);
  if (repair_path_) repair_path_->exchange_datagrams(*handler_, now_ns);
}

}  // namespace furlong::simulation
