#include "simulation/repair_path.hpp"

namespace furlong::simulation {

void RepairPath::retain_item(const FeedItem& item, std::int64_t now_ns) {
  const std::vector<Update> updates(item.end_sequence - item.first_sequence);
  FeedBatch message{item.session_start_ns, item.first_sequence, item.feed_time_ns, 0, updates};
  server_.retain_batch(encoder_.encode_batch(message), now_ns);
  if (!item.is_heartbeat()) items_[{item.session_start_ns, item.first_sequence}] = item;
}

void RepairPath::exchange_datagrams(FeedHandler& handler, std::int64_t now_ns) {
  now_ns_ = now_ns;
  for (; !requests_.empty() && requests_.begin()->first <= now_ns; requests_.erase(requests_.begin()))
    server_.add_request(requests_.begin()->second, {}, *this);
  server_.send_repairs(now_ns);
  for (; !answers_.empty() && answers_.begin()->first <= now_ns; answers_.erase(answers_.begin())) {
    const std::vector<std::byte>& bytes = answers_.begin()->second;
    if (get_message_type(bytes) == MessageType::kFeedRepairStatus) {
      handler.handle_repair_status(bytes, now_ns);
      continue;
    }
    const auto header = read_fixed_part<FeedDatagramHeader>(bytes);
    const FeedItem& item = items_.at({header.session_start_ns, header.first_sequence});
    context_.truth.ages.record_repair(item);
    handler.handle_repair(item, now_ns);
  }
  if (const auto request = handler.make_repair_request(now_ns)) add_datagram(requests_, request->bytes);
}

std::size_t RepairPath::send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept {
  visit_datagrams(batch, [&](std::span<const std::byte> bytes) { add_datagram(answers_, bytes); });
  return batch.bytes.size();
}

void RepairPath::add_datagram(Datagrams& datagrams, std::span<const std::byte> bytes) {
  if (context_.random.draw_percent(loss_percent)) return;
  const std::int64_t arrival_ns = now_ns_ + context_.random.draw(max_delay_ns * 9 / 10, max_delay_ns);
  datagrams.emplace(arrival_ns, std::vector(bytes.begin(), bytes.end()));
}

}  // namespace furlong::simulation
