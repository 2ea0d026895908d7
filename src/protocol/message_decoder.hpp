#pragma once

#include <optional>
#include <vector>

#include "metrics/counters.hpp"
#include "os/page_population.hpp"
#include "protocol/cluster_config.hpp"
#include "wire/replay_filter.hpp"
#include "wire/wire.hpp"

namespace furlong {

// For a status other than kValid.
[[nodiscard]] Counter get_drop_counter(EnvelopeStatus status) noexcept;

// The only way from bytes to a Message. It counts and drops whatever is corrupt, of another stream, unauthenticated,
// replayed, or from a source whose configured role may not send it, so the state machines can trust sizes, ids and
// ranges.
class MessageDecoder {
 public:
  // host_index is that of the receiving host. Throws what the KeyStore throws.
  MessageDecoder(const ClusterConfig& config, std::uint32_t host_index, Counters& counters);

  [[nodiscard]] std::optional<Message> decode(std::span<const std::byte> datagram, const Endpoint& source) noexcept;

  template <typename OnMessage>
  void visit_messages(const DatagramBatch& batch, const Endpoint& source, OnMessage&& on_message) noexcept {
    visit_messages(batch, source, on_message, [](std::span<const std::byte>) { return false; });
  }
  // Leaves out, without decoding it, each datagram for which should_skip(datagram) holds.
  template <typename OnMessage, typename ShouldSkip>
  void visit_messages(const DatagramBatch& batch, const Endpoint& source, OnMessage&& on_message,
                      ShouldSkip&& should_skip) noexcept {
    visit_datagrams(batch, [&](std::span<const std::byte> datagram) {
      if (should_skip(datagram)) return;
      if (const std::optional<Message> message = decode(datagram, source)) on_message(*message);
    });
  }

 private:
  struct HostAddress {
    std::uint32_t address;
    std::uint32_t host_index;
  };

  void index_hosts();
  [[nodiscard]] bool is_permitted(MessageType type, const HostConfig& host, const Endpoint& source) const noexcept;
  // Counts the reason if it returns false.
  [[nodiscard]] bool verify_envelope(std::span<const std::byte> datagram, const Endpoint& source) noexcept;
  [[nodiscard]] bool is_replayed(const WireHeader& header, std::span<const std::byte> datagram,
                                 const HostConfig& source_host) noexcept;
  // False if it is malformed.
  [[nodiscard]] bool parse_body(const WireHeader& header, std::span<const std::byte> datagram) noexcept;
  [[nodiscard]] bool check_instrument_id(std::uint64_t instrument_id) const noexcept;
  [[nodiscard]] bool check_user_kinds(std::uint32_t user_kinds) const noexcept;
  [[nodiscard]] bool check_book_depth(std::uint32_t depth) const noexcept;
  [[nodiscard]] bool decode_data(std::span<const std::byte> datagram) noexcept;
  [[nodiscard]] bool is_valid_chunk(std::span<const std::byte> datagram) const noexcept;

  const ClusterConfig& config_;
  Counters& counters_;
  std::uint32_t own_address_;
  EnvelopeReader envelope_reader_;
  ReplayFilter replay_filter_;
  FrameDecoder frame_decoder_;
  std::uint64_t host_list_version_ = 0;
  std::vector<HostAddress> addresses_;                                                // Sorted.
  UninitializedArray<TimedUpdate> updates_{kMaxFrameUpdateCount + kFrameSlackCount};  // Of the last datagram.
  std::size_t update_count_ = 0;
};

}  // namespace furlong
