#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"
#include "os/mapping.hpp"
#include "protocol/sequencer/source_clock.hpp"
#include "transport/transport.hpp"
#include "wire/message_layout.hpp"

// A round trip to the live feed's sender, which bounds its clock without any wall clock. docs/feeds.md has the format.
namespace furlong {

// A probe has only probe_time_ns and the nonce. Its reply repeats those, and adds the other fields.
struct ClockMessage {
  WireHeader header{.type = MessageType::kClockProbe};
  std::uint64_t nonce = 0;  // Random for each prober, so that no reply to another one bounds its clock.
  std::int64_t probe_time_ns = 0;
  std::int64_t session_start_ns = 0;
  std::int64_t source_time_ns = 0;
};

// A sender's clock may tick in any fraction of a second, of which each of its values is then a multiple.
[[nodiscard]] inline SourceClockSample make_clock_sample(const ClockMessage& reply) noexcept {
  return {reply.session_start_ns, reply.probe_time_ns, reply.source_time_ns,
          std::gcd(reply.source_time_ns, kSecondNs) - 1};
}

class ClockCodec {
 public:
  // Throws what the KeyStore throws.
  explicit ClockCodec(const EnvelopeOptions& options) : envelope_writer_(options), envelope_reader_(options) {}

  [[nodiscard]] FixedPart<ClockMessage> encode_message(const ClockMessage& message) noexcept;
  // Empty unless `bytes` is an intact message of this stream and type. A probe is as long as its reply.
  [[nodiscard]] std::optional<ClockMessage> decode_message(std::span<const std::byte> bytes, MessageType type) noexcept;

 private:
  EnvelopeWriter envelope_writer_;
  EnvelopeReader envelope_reader_;
};

// The publisher's side. A thread of its own probes every endpoint that has sent recently, of any line and session. The
// polling thread makes a system call only when an endpoint or its session is new.
class SenderClockProber {
 public:
  // The thread inherits the caller's affinity. Throws std::system_error.
  explicit SenderClockProber(const EnvelopeOptions& options);
  SenderClockProber(const SenderClockProber&) = delete;
  SenderClockProber& operator=(const SenderClockProber&) = delete;
  ~SenderClockProber();

  // The polling thread calls these two, the first for each verified datagram.
  void record_datagram(const Endpoint& source, std::int64_t session_start_ns, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::optional<SourceClockSample> take_sample() noexcept {
    if (!has_sample_.load(std::memory_order_acquire)) [[likely]]  // Pairs with the store in run_thread.
      return std::nullopt;
    const SourceClockSample sample = sample_;
    has_sample_.store(false, std::memory_order_release);  // Pairs with the load in run_thread.
    return sample;
  }

 private:
  static constexpr std::size_t kMaxSenderCount = 16;

  // Only the polling thread writes it.
  struct Sender {
    std::atomic<std::uint64_t> endpoint = 0;  // The address and the port, or 0.
    std::atomic<std::int64_t> datagram_time_ns = kNoTimeNs;
    std::int64_t session_start_ns = 0;
  };

  void run_thread(const std::stop_token& stop_token) noexcept;
  // A failure is the same as a lost probe. False if no line has had a sender.
  bool send_probes() noexcept;
  // Adds the waiting replies to `samples`, which keeps the tightest of each session.
  void receive_replies(std::vector<SourceClockSample>& samples) noexcept;

  ClockCodec codec_;  // Of its thread.
  std::uint64_t nonce_ = generate_run_id();
  std::array<Sender, kMaxSenderCount> senders_;
  std::int64_t next_wake_ns_ = kNoTimeNs;
  std::atomic<bool> has_sample_ = false;  // While it is true, only the polling thread uses sample_.
  SourceClockSample sample_;
  FileDescriptor socket_;
  FileDescriptor event_;  // Wakes the thread.
  std::jthread thread_;   // Last, so that it stops first.
};

}  // namespace furlong
