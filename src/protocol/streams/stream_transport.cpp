#include "protocol/streams/stream_transport.hpp"

#include "core/stream_name.hpp"
#include "protocol/streams/stream_scheduler.hpp"

namespace furlong {

StreamTransport::StreamTransport(const ClusterConfig& config, StreamScheduler& scheduler, Transport& groups)
    : key_{get_stream_id(config.get_wire_name())},
      scheduler_(scheduler),
      multiplexer_(scheduler.get_multiplexer()),
      groups_(groups),
      control_inbox_(config.socket_buffer_bytes),
      live_inbox_(config.socket_buffer_bytes) {
  multiplexer_.add_stream(key_, *this);
}

StreamTransport::~StreamTransport() { multiplexer_.remove_stream(key_); }

std::size_t StreamTransport::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  return multiplexer_.send(destination, batch);
}

ReceiveResult StreamTransport::receive(Channel channel) noexcept {
  if (multiplexer_.has_channel(channel)) {
    const bool is_socket_drained = multiplexer_.is_drained();  // First, since a datagram moves from there to the inbox.
    ReceiveResult result = (channel == Channel::kControl ? control_inbox_ : live_inbox_).receive();
    result.is_drained = result.is_drained && is_socket_drained;
    return result;
  }
  bool& is_readable = get_readable_flag(channel);
  if (!is_readable) return {};
  const ReceiveResult result = groups_.receive(channel);
  is_readable = !result.is_drained;
  return result;
}

bool StreamTransport::has_spare_receive_buffer(Channel channel) const noexcept {
  if (!multiplexer_.has_channel(channel)) return groups_.has_spare_receive_buffer(channel);
  return (channel == Channel::kControl ? control_inbox_ : live_inbox_).has_spare_capacity();
}

void StreamTransport::wait_for_datagram(std::int64_t timeout_ns) noexcept {
  wait_end_ns_ = scheduler_.get_clock().read_time_ns() + timeout_ns;
}

void StreamTransport::deliver_batch(Channel channel, const ReceivedBatch& received) noexcept {
  (channel == Channel::kControl ? control_inbox_ : live_inbox_).push_batch(received);
  scheduler_.end_wait();
}

}  // namespace furlong
