#include "simulation/network.hpp"

#include <cstdlib>

namespace furlong::simulation {
namespace {

bool has_bit(std::uint32_t mask, std::uint32_t index) { return ((mask >> index) & 1U) != 0; }

}  // namespace

std::size_t Network::send(std::uint32_t source_index, Port source_port, const Endpoint& destination,
                          DatagramBatch batch) {
  const std::size_t datagram_count = (batch.bytes.size() + batch.datagram_size - 1) / batch.datagram_size;
  if (batch.bytes.size() > kMaxBytesPerSend || datagram_count > kMaxDatagramsPerSend || datagram_count == 0 ||
      batch.datagram_size > config_.get_max_datagram_size()) {
    std::abort();  // The kernel would refuse this send.
  }
  bool is_split = false;
  for (const Impairment& impairment : impairments_) {
    is_split = true;
    if (has_bit(impairment.source_mask, source_index) && random_.draw_percent(impairment.full_buffer_percent)) {
      batch.bytes =
          batch.bytes.first(std::min(batch.bytes.size(), random_.draw_index(datagram_count) * batch.datagram_size));
    }
  }
  // Datagrams of one call meet separate fates half of the time, and otherwise arrive as one batch, as with GRO.
  const std::size_t packet_size = is_split && random_.draw_percent(50) ? batch.datagram_size : batch.bytes.size();
  const bool is_mirror = destination.address == config_.mirror_group;
  const bool is_multicast =
      is_mirror || destination.address == config_.live_group || destination.address == config_.repair_group;
  Packet packet{.port = static_cast<Port>(destination.port - config_.base_port),
                .source = config_.get_endpoint(config_.hosts[source_index].address, source_port),
                .datagram_size = batch.datagram_size,
                .is_multicast = is_multicast,
                .live_path_index = is_mirror ? 1U : 0U};
  for (std::size_t offset = 0; offset < batch.bytes.size(); offset += packet_size) {
    const auto bytes = batch.bytes.subspan(offset, std::min(packet_size, batch.bytes.size() - offset));
    packet.bytes = std::make_shared<std::vector<std::byte>>(bytes.begin(), bytes.end());
    for (packet.host_index = 0; packet.host_index < config_.hosts.size(); ++packet.host_index) {
      if (is_multicast && packet.port == Port::kLive && packet.host_index == source_index) continue;
      if (is_multicast && config_.hosts[packet.host_index].site != config_.hosts[source_index].site) continue;
      if (is_multicast || config_.hosts[packet.host_index].address == destination.address)
        transmit(source_index, packet);
    }
  }
  return batch.bytes.size();
}

void Network::transmit(std::uint32_t source_index, Packet packet) {
  packet.delivery_ns = now_ns_;
  std::int64_t duplicate_delay_ns = -1;
  for (const Impairment& impairment : impairments_) {
    if (source_index == packet.host_index || !has_bit(impairment.source_mask, source_index) ||
        !has_bit(impairment.destination_mask, packet.host_index) ||
        std::min(packet.datagram_size, packet.bytes->size()) < impairment.min_size ||
        !has_bit(impairment.live_path_mask, packet.live_path_index) ||
        !has_bit(impairment.port_mask, static_cast<std::uint32_t>(packet.port))) {
      continue;
    }
    if (random_.draw_percent(impairment.loss_percent)) return;
    packet.delivery_ns += impairment.delay_ns + random_.draw(0, impairment.jitter_ns);
    if (random_.draw_percent(impairment.duplicate_percent)) duplicate_delay_ns = random_.draw(0, 300 * kMillisecondNs);
    if (random_.draw_percent(impairment.corrupt_percent)) {
      auto bytes = std::make_shared<std::vector<std::byte>>(*packet.bytes);
      (*bytes)[random_.draw_index(bytes->size())] ^= std::byte{0x10};
      packet.bytes = bytes;
    }
  }
  packet.serial = next_serial_++;
  packets_.push(packet);
  if (duplicate_delay_ns < 0) return;
  packet.delivery_ns += duplicate_delay_ns;
  packet.serial = next_serial_++;
  packets_.push(packet);
}

void Network::advance(std::int64_t now_ns, const std::function<void(Packet)>& deliver) {
  now_ns_ = now_ns;
  std::erase_if(impairments_, [&](const Impairment& impairment) { return impairment.end_ns <= now_ns; });
  for (; !packets_.empty() && packets_.top().delivery_ns <= now_ns; packets_.pop()) {
    if (on_delivery) on_delivery(packets_.top());
    deliver(packets_.top());
  }
}

}  // namespace furlong::simulation
