#pragma once

#include <vector>

#include "protocol/host_context.hpp"

// Where there is no multicast, the publisher sends to the relays, and each relay forwards the same datagrams to the
// hosts that hold a lease on it.
namespace furlong {

class Relay {
 public:
  explicit Relay(const HostContext& context)
      : context_(context), lease_ends_ns_(context.config.hosts.size(), kNoTimeNs) {}

  void on_probe(const Message& message, std::int64_t now_ns) noexcept;
  void forward(const DatagramBatch& batch, std::int64_t now_ns) noexcept;

 private:
  HostContext context_;
  std::vector<std::int64_t> lease_ends_ns_;  // By host index.
};

// Holds a lease on one relay, and moves to the next when the stream stops. Does nothing on a host that needs no relay.
class RelayLease {
 public:
  explicit RelayLease(const HostContext& context);

  void on_live_data(std::int64_t now_ns) noexcept { last_activity_ns_ = now_ns; }
  void on_unverified(std::uint32_t host_index, std::uint64_t cookie) noexcept;
  void poll(std::int64_t request_timeout_ns, std::int64_t now_ns) noexcept;

 private:
  struct Candidate {
    std::uint32_t host_index = 0;
    std::uint64_t cookie = 0;
  };

  void send(ProbePurpose purpose) noexcept;

  HostContext context_;
  std::vector<Candidate> relays_;
  std::size_t current_index_ = 0;
  std::int64_t last_activity_ns_ = kNoTimeNs;
  std::int64_t next_renewal_ns_ = kNoTimeNs;
};

}  // namespace furlong
