#include "protocol/relay/forwarder.hpp"

#include "protocol/stage_samples.hpp"

namespace furlong {

void Forwarder::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  if (!can_forward(context_.get_host())) return;
  visit_datagrams(batch, [&](std::span<const std::byte> datagram) {
    const auto result = reader_.read_fragment(datagram);
    const Fragment* const fragment = std::get_if<Fragment>(&result);
    if (fragment == nullptr || fragment->header.forwarder_address != context_.get_host().address ||
        source != context_.config.get_endpoint(fragment->header.publisher_address, Port::kSender))
      return context_.counters[Counter::kRelayDatagramsDropped].add();
    const FragmentHeader& header = fragment->header;
    if (header.is_probe()) return forward_probe(header, datagram);
    if (!is_new_fragment(header)) return;
    sample_forwarding(context_, header, now_ns);
    if (datagram.size() != pending_datagram_size_ || header.publisher_address != pending_publisher_address_)
      flush_fragments();
    pending_publisher_address_ = header.publisher_address;
    pending_datagram_size_ = datagram.size();
    pending_bytes_.insert(pending_bytes_.end(), datagram.begin(), datagram.end());
    if (header.column_index + 1 == header.layout.column_count ||
        pending_bytes_.size() == get_max_send_size(datagram.size())) {
      flush_fragments();
    }
  });
}

bool Forwarder::is_new_fragment(const FragmentHeader& header) noexcept {
  const FragmentId id{header.header.epoch, header.batch_number, header.column_index};
  const auto successor = std::ranges::lower_bound(highest_ids_, id);
  if (successor == highest_ids_.begin() || (successor != highest_ids_.end() && *successor == id)) return false;
  *std::shift_left(highest_ids_.begin(), successor, 1) = id;
  return true;
}

void Forwarder::forward_probe(const FragmentHeader& header, std::span<const std::byte> datagram) const noexcept {
  if (std::ranges::count(context_.config.hosts, header.reporter_address, &HostConfig::address) == 0 &&
      !context_.config.may_join(header.reporter_address)) {
    return;
  }
  context_.transport.send(context_.config.get_endpoint(header.reporter_address, Port::kLive),
                          {datagram, datagram.size()});
}

// What a host's full buffer refuses is lost for that host alone.
void Forwarder::flush_fragments() noexcept {
  if (pending_bytes_.empty()) return;
  const std::vector<HostConfig>& hosts = context_.config.hosts;
  for (std::size_t distance = 0; distance < hosts.size(); ++distance) {
    const HostConfig& host = hosts[(context_.host_index + distance) % hosts.size()];
    if (host.address == pending_publisher_address_ || !context_.config.takes_live_data(host)) continue;
    const std::size_t size = context_.transport.send(context_.config.get_endpoint(host.address, Port::kLive),
                                                     {pending_bytes_, pending_datagram_size_});
    if (distance != 0) context_.counters[Counter::kRelayBytesSent].add(size);
  }
  pending_bytes_.clear();
}

}  // namespace furlong
