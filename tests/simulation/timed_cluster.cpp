#include "simulation/timed_cluster.hpp"

#include <stdexcept>

namespace furlong::simulation {
namespace {

constexpr std::size_t kFrameHeaderSize = 42;
constexpr std::uint32_t kFirstAddress = 0x0A00'0001;

ClusterConfig make_config(const TimedCluster::Options& options) {
  ClusterConfig config{
      .stream = "timed", .max_instruments = options.instrument_count, .max_age_ns = options.max_age_ns};
  config.transport = options.transport;
  config.feed_clock = FeedClock::kArrival;
  config.reorder_window_updates = options.ring_slots / 2;
  config.retained_feed_updates = 1U << 16U;
  for (std::uint32_t index = 0; index < options.host_count; ++index) {
    config.hosts.push_back({.address = kFirstAddress + index,
                            .is_publisher = index == 0,
                            .is_recovery = index < TimedCluster::kFirstPlainHost,
                            .ring_slots = options.ring_slots});
  }
  if (options.adjust_config) options.adjust_config(config);
  return config;
}

// Each value is random over the range of a compact record, so that a snapshot is about as large as it can be.
Update make_update(std::uint64_t update_index, std::uint32_t instrument_count, std::int64_t now_ns) {
  const auto instrument_id = static_cast<std::uint32_t>(update_index % instrument_count);
  std::uint64_t draw_count = 0;
  const auto draw_bits = [&](unsigned bit_count) {
    return static_cast<std::int64_t>(derive_secret(update_index, draw_count++) >> (64 - bit_count));
  };
  if (update_index < instrument_count) {
    Symbol symbol{};
    for (char& byte : symbol.bytes) byte = static_cast<char>('0' + draw_bits(6));
    return make_definition(instrument_id, now_ns, symbol);
  }
  const std::int64_t time_ns = now_ns + draw_bits(25);
  const Price price = draw_bits(46);
  if (update_index / instrument_count % 2 == 0)
    return make_trade(instrument_id, time_ns, {price, static_cast<std::uint64_t>(draw_bits(32))});
  return make_quote(instrument_id, time_ns,
                    {price, price + draw_bits(32), static_cast<std::uint32_t>(draw_bits(20)),
                     static_cast<std::uint32_t>(draw_bits(20))});
}

}  // namespace

TimedCluster::TimedCluster(const Options& options)
    : links(options.host_count),
      uplinks(options.host_count),
      options_(options),
      config_(make_config(options)),
      network_(config_, random_) {
  for (Link& link : site_links) link.extra_delay_ns = options.site_delay_ns;
  for (std::uint32_t index = 0; index < options.host_count; ++index) {
    Host& host = *hosts_.emplace_back(std::make_unique<Host>(config_, index, network_, random_, 1));
    host.step(0);
  }
  while (hosts_.front()->get_active_epoch() == Epoch{} && now_ns_ < kSecondNs) {
    now_ns_ += kMillisecondNs;
    step();
  }
  updates_per_second = options.updates_per_second;
  while (update_count_ < options.instrument_count) step();
  run_for(10 * kMillisecondNs + 30 * (options.one_way_delay_ns + options.site_delay_ns));
  if (run_for(kMillisecondNs).live_fraction < 1)
    throw std::runtime_error("a host of TimedCluster is not live at the start");
}

void TimedCluster::generate_feed() {
  std::vector<Update> updates;
  const std::uint64_t first_sequence = update_count_ + 1;
  for (update_credit_ += updates_per_second * options_.step_ns; update_credit_ >= kSecondNs;
       update_credit_ -= kSecondNs) {
    updates.push_back(make_update(update_count_++, options_.instrument_count, now_ns_));
  }
  for (const auto& host : hosts_) {
    if (host->get_publisher() == nullptr) continue;
    host->set_time(now_ns_);
    if (host->can_publish())
      host->publish(FeedBatch{kWallOriginNs, first_sequence, host->get_wall_time_ns(), host->read_time_ns(), updates});
  }
}

void TimedCluster::send_packet(Packet packet) {
  Uplink& uplink = uplinks[packet.source.address - kFirstAddress];
  if (packet.datagram_size > uplink.max_datagram_size) {
    const std::span<const std::byte> last = get_last_datagram(packet.get_batch());
    if (last.size() > uplink.max_datagram_size) return;
    packet.bytes = std::make_shared<std::vector<std::byte>>(last.begin(), last.end());
  }
  if (uplink.bytes_per_second == 0) return enqueue_packet(std::move(packet));
  if (uplink.packets.empty() || uplink.packets.back().bytes != packet.bytes) {
    if (uplink.busy_until_ns - now_ns_ >= uplink.max_queue_delay_ns) return;
    const double duration_ns = static_cast<double>(packet.bytes->size()) * 1e9 / uplink.bytes_per_second;
    uplink.busy_until_ns = std::max(uplink.busy_until_ns, now_ns_) + static_cast<std::int64_t>(duration_ns);
  }
  packet.delivery_ns = uplink.busy_until_ns + uplink.extra_delay_ns;
  uplink.packets.push_back(std::move(packet));
}

void TimedCluster::enqueue_packet(Packet packet) {
  const std::string& site = config_.hosts[packet.host_index].site;
  Link& link = site == config_.hosts[packet.source.address - kFirstAddress].site
                   ? links[packet.host_index]
                   : site_links[site == config_.hosts.front().site ? 1 : 0];
  const std::size_t datagram_count = (packet.bytes->size() + packet.datagram_size - 1) / packet.datagram_size;
  link.offered_size += packet.bytes->size() + datagram_count * kFrameHeaderSize;
  if (packet.is_multicast && (packet.port == Port::kLive ? link.drops_live_group : link.drops_repair_group)) return;
  if (link.loss_probability > 0 && static_cast<double>(random_.draw(0, 999'999)) < link.loss_probability * 1e6) return;
  const std::int64_t delay_ns = options_.one_way_delay_ns + link.extra_delay_ns;
  if (link.bytes_per_second == 0) {
    packet.delivery_ns = now_ns_ + delay_ns;
    link.packets.push_back(std::move(packet));
    return;
  }
  const auto batch = packet.bytes;
  for (std::span<const std::byte> rest = *batch;
       !rest.empty() && link.busy_until_ns - now_ns_ < link.max_queue_delay_ns;) {
    const auto datagram = rest.first(std::min(rest.size(), packet.datagram_size));
    rest = rest.subspan(datagram.size());
    link.busy_until_ns = std::max(link.busy_until_ns, now_ns_) +
                         static_cast<std::int64_t>(static_cast<double>(datagram.size() + kFrameHeaderSize) * 1e9 /
                                                   link.bytes_per_second);
    packet.bytes = std::make_shared<std::vector<std::byte>>(datagram.begin(), datagram.end());
    packet.delivery_ns = link.busy_until_ns + delay_ns;
    link.packets.push_back(packet);
  }
}

void TimedCluster::step() {
  now_ns_ += options_.step_ns;
  if (!is_feed_silent) generate_feed();
  for (Uplink& uplink : uplinks) {
    for (; !uplink.packets.empty() && uplink.packets.front().delivery_ns <= now_ns_; uplink.packets.pop_front())
      enqueue_packet(std::move(uplink.packets.front()));
  }
  for (Link& link : site_links) {
    for (; !link.packets.empty() && link.packets.front().delivery_ns <= now_ns_; link.packets.pop_front())
      hosts_[link.packets.front().host_index]->deliver(link.packets.front());
  }
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    std::deque<Packet>& packets = links[index].packets;
    for (; !packets.empty() && packets.front().delivery_ns <= now_ns_; packets.pop_front()) {
      hosts_[index]->deliver(packets.front());
    }
    hosts_[index]->step(now_ns_);
  }
  network_.advance(now_ns_, [this](Packet packet) { send_packet(std::move(packet)); });
}

TimedCluster::Measurement TimedCluster::run_for(std::int64_t duration_ns) {
  Measurement measurement;
  std::vector<std::vector<std::int64_t>> ages_ns(hosts_.size());
  std::vector<double> live_counts(hosts_.size());
  std::vector<std::size_t> indexes;
  for (std::size_t index = 1; index < hosts_.size(); ++index) {
    if (std::ranges::count(unmeasured_hosts, index) == 0) indexes.push_back(index);
  }
  for (const std::int64_t start_ns = now_ns_; now_ns_ < start_ns + duration_ns;) {
    step();
    for (const std::size_t index : indexes) {
      const StreamState& state = hosts_[index]->get_stream_state();
      ages_ns[index].push_back(hosts_.front()->read_time_ns() - state.origin_time_ns);
      const std::int64_t age_ns = hosts_[index]->read_time_ns() - (state.origin_time_ns + state.clock_bound.offset_ns);
      if (age_ns <= config_.max_age_ns) {
        ++live_counts[index];
      } else {
        measurement.last_stale_ns = now_ns_ - start_ns;
      }
    }
  }
  for (const std::size_t index : indexes) {
    std::vector<std::int64_t>& ages = ages_ns[index];
    const auto percentile = ages.begin() + std::ssize(ages) * 999 / 1000;
    std::ranges::nth_element(ages, percentile);
    measurement.p999_age_ns = std::max(measurement.p999_age_ns, *percentile);
    measurement.live_fraction =
        std::min(measurement.live_fraction, live_counts[index] / static_cast<double>(ages.size()));
  }
  return measurement;
}

void TimedCluster::set_loss_probability(double probability) {
  for (Link& link : links) link.loss_probability = probability;
}

void TimedCluster::stall_host(std::uint32_t host_index, std::int64_t duration_ns) {
  Host& host = *hosts_[host_index];
  for (Thread* const thread : {&host.writer_thread, &host.sender_thread, &host.server_thread})
    thread->paused_until_ns = std::max(thread->paused_until_ns, now_ns_ + duration_ns);
}

std::uint64_t TimedCluster::get_count(std::uint32_t host_index, Counter counter) const {
  return hosts_[host_index]->get_counters()[counter].get();
}

std::uint64_t TimedCluster::get_total(Counter counter) const {
  std::uint64_t total = 0;
  for (const auto& host : hosts_) total += host->get_counters()[counter].get();
  return total;
}

std::uint64_t TimedCluster::get_recovery_size() const {
  return get_total(Counter::kRepairMulticastBytes) + get_total(Counter::kRepairUnicastBytes) +
         get_total(Counter::kSnapshotBytes);
}

}  // namespace furlong::simulation
