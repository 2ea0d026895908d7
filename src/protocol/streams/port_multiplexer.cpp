#include "protocol/streams/port_multiplexer.hpp"

#include <stdexcept>

#include "protocol/streams/stream_transport.hpp"
#include "wire/envelope.hpp"

namespace furlong {

void PortMultiplexer::route_datagrams() noexcept {
  constexpr int kMaxCallCount = 16;
  const std::unique_lock lock(receive_mutex_, std::try_to_lock);
  if (!lock) return;
  is_drained_ = false;
  bool is_drained = true;
  for (const Channel channel : {Channel::kLive, Channel::kControl}) {
    ReceiveResult result{.is_drained = !has_channel(channel)};
    for (int call_count = 0; call_count < kMaxCallCount && !result.is_drained; ++call_count) {
      result = transport_.receive(channel);
      for (const ReceivedBatch& received : result.batches) route_batch(channel, received);
    }
    is_drained = is_drained && result.is_drained;
  }
  is_drained_ = is_drained;
}

StreamTransport* PortMultiplexer::find_stream(std::span<const std::byte> datagram) const noexcept {
  if (datagram.size() < offsetof(WireHeader, tag)) return nullptr;
  StreamKey key{read_unaligned<std::uint64_t>(datagram, offsetof(WireHeader, stream_id))};
  // Another format has no partition there, and its stream reports the other release.
  if (datagram.size() >= sizeof(WireHeader) && get_format_version(datagram) == kWireFormatVersion)
    key.partition = read_unaligned<std::uint16_t>(datagram, offsetof(WireHeader, partition));
  const auto entry = streams_.find(key);
  return entry != streams_.end() ? entry->second : nullptr;
}

// The kernel coalesces the datagrams of one source, which can be of several streams.
void PortMultiplexer::route_batch(Channel channel, const ReceivedBatch& received) noexcept {
  StreamTransport* run_stream = nullptr;
  std::span<const std::byte> run;  // Consecutive datagrams of run_stream.
  const auto deliver_run = [&] {
    if (run_stream != nullptr)
      run_stream->deliver_batch(channel, {{run, received.batch.datagram_size}, received.source});
  };
  visit_datagrams(received.batch, [&](std::span<const std::byte> datagram) {
    StreamTransport* const stream = find_stream(datagram);
    if (stream == nullptr) ++unrouted_count_;
    if (stream != nullptr && stream == run_stream) {
      run = {run.data(), run.size() + datagram.size()};
      return;
    }
    deliver_run();
    run_stream = stream;
    run = datagram;
  });
  deliver_run();
}

std::size_t PortMultiplexer::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  const std::scoped_lock lock(send_mutex_);
  return transport_.send(destination, batch);
}

void PortMultiplexer::add_stream(const StreamKey& key, StreamTransport& stream) {
  const std::scoped_lock lock(receive_mutex_);
  if (!streams_.emplace(key, &stream).second)
    throw std::logic_error("two streams have the same stream_id and partition");
}

void PortMultiplexer::remove_stream(const StreamKey& key) noexcept {
  const std::scoped_lock lock(receive_mutex_);
  streams_.erase(key);
}

}  // namespace furlong
