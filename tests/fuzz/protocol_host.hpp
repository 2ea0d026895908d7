#pragma once

#include <memory>
#include <vector>

#include "fuzz/fuzz_input.hpp"
#include "protocol/host_context.hpp"
#include "protocol/message_decoder.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

inline constexpr std::uint32_t kFuzzMaxInstruments = 12;

// Hosts 0 and 1 are publishers, host 2 is a recovery host, and host 3 has no role. All limits are tiny.
[[nodiscard]] inline ClusterConfig make_fuzz_cluster(TransportKind transport) {
  ClusterConfig config{.stream = "test",
                       .max_instruments = kFuzzMaxInstruments,
                       .transport = transport,
                       .mtu = 576,
                       .feed_clock = FeedClock::kDeclared};
  config.reorder_window_updates = 32;
  config.retained_feed_updates = 16;
  for (std::uint32_t index = 0; index < 4; ++index) {
    config.hosts.push_back({.name = std::to_string(index),
                            .address = 0x7F00'0001 + index,
                            .is_publisher = index < 2,
                            .is_recovery = index < 3});
  }
  return config;
}

// The segment, counters and transport that the state machines of one host share. Nothing reaches a socket.
class ProtocolHost final : public DatagramSink {
 public:
  ProtocolHost(const ClusterConfig& config, std::uint32_t host_index)
      : segment({.max_instruments = config.max_instruments, .ring_slots = 32, .max_age_ns = kSecondNs}),
        writer(segment.get_bytes()),
        context{config, host_index, *this, *counters, host_index} {}

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override {
    const ClusterConfig& config = context.config;
    require(destination.address == config.live_group || destination.address == config.repair_group ||
                std::ranges::count(config.hosts, destination.address, &HostConfig::address) == 1,
            "a destination is configured");
    require(!batch.bytes.empty() && batch.bytes.size() <= kMaxBytesPerSend &&
                batch.datagram_size <= config.get_max_datagram_size(),
            "a batch fits one send, and its datagrams fit the MTU");
    ++send_count;
    if (batch.bytes.size() >= sizeof(ProbeMessage) &&
        read_unaligned<WireHeader>(batch.bytes).type == MessageType::kProbe) {
      last_probe = read_unaligned<ProbeMessage>(batch.bytes);
    }
    return is_send_blocked ? 0 : batch.bytes.size();
  }

  [[nodiscard]] std::uint64_t get_drop_count() const {
    return (*counters)[Counter::kDatagramsMalformed].get() + (*counters)[Counter::kDatagramsForeign].get() +
           (*counters)[Counter::kDatagramsUnconfigured].get() + (*counters)[Counter::kDatagramsOtherWireFormat].get() +
           (*counters)[Counter::kSenderDatagramsDropped].get();
  }

  void require_monotonic_position() {
    const std::pair position(writer.get_state().epoch, writer.get_state().next_sequence);
    require(std::exchange(last_position_, position) <= position, "a segment never goes back");
  }

  MemorySegment segment;
  SegmentWriter writer;
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  HostContext context;
  bool is_send_blocked = false;
  std::uint64_t send_count = 0;
  ProbeMessage last_probe;

 private:
  std::pair<Epoch, std::uint64_t> last_position_;
};

}  // namespace furlong::test_support
