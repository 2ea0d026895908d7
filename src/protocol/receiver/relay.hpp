#pragma once

#include <optional>
#include <vector>

#include "protocol/batch_encoder.hpp"
#include "protocol/host_context.hpp"

// Where there is no multicast, the publisher sends to the relays, and each relay forwards the live data to the
// hosts that hold a lease on it.
namespace furlong {

// One send costs about as much for one update as for a thousand, and a relay makes one for each lease. It therefore
// joins everything that arrived during its previous sends into one batch.
class Relay {
 public:
  explicit Relay(const HostContext& context)
      : context_(context), encoder_(context.config), lease_ends_ns_(context.config.hosts.size(), kNoTimeNs) {}

  void on_probe(const Message& message, std::int64_t now_ns) noexcept;
  void on_live(const DataMessage& data, std::int64_t now_ns) noexcept;
  // Forwards what is pending.
  void flush(std::int64_t now_ns) noexcept;
  // Forwards what has been pending for too long.
  void poll(std::int64_t now_ns) noexcept;

 private:
  void send_batch(std::int64_t now_ns) noexcept;

  HostContext context_;
  BatchEncoder encoder_;
  Epoch epoch_;                          // Of the pending updates.
  std::uint64_t next_sequence_ = 0;      // After the pending updates.
  std::array<RecordLine, 64> records_;   // Scratch space of on_live.
  std::optional<DataHeader> heartbeat_;  // It follows the pending updates.
  std::int64_t batch_begin_ns_ = kNoTimeNs;
  std::vector<std::int64_t> lease_ends_ns_;  // By host index.
};

}  // namespace furlong
