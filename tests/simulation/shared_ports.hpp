#pragma once

#include <stdexcept>

#include "core/stream_name.hpp"
#include "protocol/streams/stream_scheduler.hpp"
#include "simulation/transport.hpp"
#include "wire/envelope.hpp"

namespace furlong::simulation {

// A thread of a daemon with several streams: the real multiplexer and scheduler on the thread's sockets. The other
// stream is overloaded, and its datagrams are copies of the simulated stream's.
class SharedPorts final : public SocketPoller {
 public:
  SharedPorts(const ClusterConfig& config, SimulatedTransport& sockets, const TimeSource& clock, Port control_port)
      : sockets_(sockets),
        multiplexer_(sockets, control_port == Port::kWriter && config.transport == TransportKind::kUnicast),
        scheduler_(multiplexer_, *this, clock),
        other_transport_({.stream = kOtherStream, .socket_buffer_bytes = 1 << 16}, scheduler_, sockets),
        transport_(config, scheduler_, sockets) {
    scheduler_.add_task(other_task_);
    scheduler_.add_task(task_);
  }

  [[nodiscard]] Transport& get_transport() { return transport_; }

  // Coalesces each datagram of a shared channel with two copies: of the other stream, and of another partition.
  [[nodiscard]] Packet add_other_datagrams(Channel channel, Packet packet) const {
    if (!multiplexer_.has_channel(channel)) return packet;
    std::vector<std::byte> bytes;
    visit_datagrams(packet.get_batch(), [&](std::span<const std::byte> datagram) {
      for (const bool is_other_stream : {true, false}) {
        std::vector<std::byte> copy(datagram.begin(), datagram.end());
        copy.resize(packet.datagram_size);
        if (is_other_stream) write_unaligned(copy, offsetof(WireHeader, stream_id), get_stream_id(kOtherStream));
        if (!is_other_stream) write_unaligned(copy, offsetof(WireHeader, partition), std::uint16_t{1});
        write_checksum(copy);
        bytes.insert(bytes.end(), copy.begin(), copy.end());
      }
      bytes.insert(bytes.end(), datagram.begin(), datagram.end());
    });
    packet.bytes = std::make_shared<std::vector<std::byte>>(std::move(bytes));
    return packet;
  }

  // Runs rounds until the simulated stream has no work. run_pass is that stream's StreamTask::run_pass.
  void run_rounds(int max_round_count, const std::function<bool()>& run_pass) {
    bool has_work = true;
    task_.run_pass = [&] { return has_work = run_pass(); };
    for (int count = 0; count < max_round_count && std::exchange(has_work, false); ++count) scheduler_.run_round();
    task_.run_pass = nullptr;
  }

  bool find_readable_sockets() noexcept override {
    bool is_shared_socket_readable = false;
    for (std::uint8_t index = 0; index < StreamTransport::kChannelCount; ++index) {
      const Channel channel{index};
      if (!sockets_.has_datagrams(channel)) continue;
      (multiplexer_.has_channel(channel) ? is_shared_socket_readable : transport_.get_readable_flag(channel)) = true;
    }
    return is_shared_socket_readable;
  }
  void wait_for_sockets(std::int64_t /*timeout_ns*/) noexcept override {}
  void interrupt_wait() noexcept override {}

 private:
  static constexpr const char* kOtherStream = "other";

  // It reads so rarely that its inboxes overflow.
  bool run_other_pass() {
    if (++other_pass_count_ % 512 != 0) return true;
    for (const Channel channel : {Channel::kControl, Channel::kLive}) {
      for (const ReceivedBatch& received : other_transport_.receive(channel).batches) {
        bool is_foreign = false;
        visit_datagrams(received.batch, [&](std::span<const std::byte> datagram) {
          is_foreign = is_foreign || read_unaligned<WireHeader>(datagram).stream_id != get_stream_id(kOtherStream);
        });
        if (is_foreign) throw std::runtime_error("P1: a stream got a datagram of another stream");
      }
    }
    return true;
  }

  SimulatedTransport& sockets_;
  PortMultiplexer multiplexer_;
  StreamScheduler scheduler_;
  StreamTransport other_transport_;
  StreamTransport transport_;
  StreamTask other_task_{other_transport_, [this] { return run_other_pass(); }};
  StreamTask task_{transport_, nullptr};
  std::uint64_t other_pass_count_ = 0;
};

}  // namespace furlong::simulation
