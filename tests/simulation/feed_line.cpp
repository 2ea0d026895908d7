#include "simulation/feed_line.hpp"

namespace furlong::simulation {
namespace {

constexpr std::size_t kSocketCapacity = 1500;
constexpr std::int64_t kHoldTimeoutNs = 2 * kMillisecondNs;
constexpr std::size_t kArbiterWindowSize = 4096;
constexpr std::uint64_t kStreamId = 1;

std::uint64_t get_end_sequence(const FeedItem& item) {
  return item.position.next_sequence + item.end_index - item.begin_index;
}

}  // namespace

std::int64_t FeedLine::send_item(FeedItem item, std::int64_t now_ns) {
  item.arrival_ns = std::max(now_ns + base_delay_ns + (now_ns < delay_end_ns ? delay_ns : 0),
                             link_.empty() ? 0 : link_.back().arrival_ns);
  link_.push_back(item);
  return item.arrival_ns;
}

void FeedLine::deliver_items(std::int64_t now_ns) {
  for (; !link_.empty() && link_.front().arrival_ns <= now_ns; link_.pop_front()) {
    if (now_ns >= loss_end_ns || !random_.draw_percent(loss_percent)) receive_item(link_.front());
  }
  if (host_.get_publisher() == nullptr) {
    socket_.clear();
    arbiter_.reset();
    last_item_.reset();
  }
  if (now_ns < host_.writer_thread.paused_until_ns) return;
  if (!socket_.empty() && host_.get_publisher()->is_listening(host_.get_local_time_ns(now_ns))) return;
  while (!socket_.empty() && handle_item(socket_.front(), now_ns)) socket_.pop_front();
  if (arbiter_) drain_arbiter(host_.get_local_time_ns(now_ns));
}

// After enough loss, a restarted feed can continue exactly where its previous run ended. No program can notice that.
bool FeedLine::is_undetectable_restart(const FeedItem& item) const {
  return last_item_ && item.run_index != last_item_->run_index &&
         item.position == FeedPosition{last_item_->position.session_id, get_end_sequence(*last_item_)} &&
         item.position.next_sequence != 1;
}

void FeedLine::receive_item(const FeedItem& item) {
  if (socket_.size() >= kSocketCapacity || is_undetectable_restart(item)) return;
  socket_.push_back(item);
  if (item.is_superseded) return;
  if (!last_item_ || item.run_index != last_item_->run_index ||
      item.position.next_sequence != get_end_sequence(*last_item_)) {
    // A publisher cannot know that a jump at the start of a run skipped no update.
    const bool is_after_start =
        item.position.next_sequence != 1 || (last_item_ && item.run_index == last_item_->run_index);
    first_contiguous_index_ =
        std::max(item.begin_index, feed_.get_runs()[item.run_index].begin_index + (is_after_start ? 1 : 0));
  }
  if (!last_item_ || (item.run_index != last_item_->run_index && item.position.next_sequence != 1)) {
    first_followed_run_index_ = item.run_index;
  }
  last_item_ = item;
}

bool FeedLine::handle_item(const FeedItem& item, std::int64_t now_ns) {
  if (drops_received_messages && random_.draw_percent(1)) return true;
  std::vector<Update> updates;
  for (std::uint64_t index = item.begin_index; index < item.end_index; ++index) {
    updates.push_back(feed_.normalize_update(feed_.get_entry(index).update, host_index_));
  }
  if (alters_trades && host_.get_active_epoch() == Epoch{} && !updates.empty() &&
      updates[0].kind == UpdateKind::kTrade) {
    ++updates[0].trade.size;
  }
  const FeedBatch message{item.position.session_id, item.position.next_sequence,
                            host_.get_local_time_ns(item.arrival_ns), updates};
  if (is_udp_) return arbitrate_message(message, host_.get_local_time_ns(now_ns));
  host_.deliver_feed(message);
  return true;
}

bool FeedLine::arbitrate_message(const FeedBatch& message, std::int64_t local_now_ns) {
  if (!arbiter_) arbiter_.emplace(kHoldTimeoutNs, kArbiterWindowSize);
  std::vector<std::byte> bytes(get_feed_datagram_size(message.updates.size()));
  encode_feed_datagram(message, kStreamId, bytes);
  FeedDatagram datagram;
  if (decode_feed_datagram(bytes, kStreamId, datagram) != FeedDropReason::kNone) return true;
  const LineArbiter::Result result = arbiter_->add_datagram(datagram, message.arrival_time_ns, local_now_ns);
  drain_arbiter(message.arrival_time_ns);
  return result != LineArbiter::Result::kRetry;
}

void FeedLine::drain_arbiter(std::int64_t scanned_ns) {
  while (const FeedBatch* const message = arbiter_->take_message(scanned_ns)) host_.deliver_feed(*message);
}

}  // namespace furlong::simulation
