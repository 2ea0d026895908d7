#pragma once

#include <optional>
#include <vector>

#include "protocol/host_context.hpp"

namespace furlong {

// A receiver's knowledge of the other hosts' recovery servers: which one to ask, with what cookie and timeout.
//
// A recovery host prefers the server of the active publisher's host (the root). Every other host asks the root last,
// so that a shared loss costs the publisher's host a few requests however many hosts there are.
class ServerDirectory {
 public:
  explicit ServerDirectory(const HostContext& context);

  // Host indexes.
  [[nodiscard]] const std::vector<std::uint32_t>& get_servers() const noexcept { return servers_; }
  [[nodiscard]] std::optional<std::uint32_t> get_root() const noexcept { return root_; }
  void set_root(std::uint32_t host_index, std::int64_t now_ns) noexcept;

  // The most preferred server that has not failed recently. There must be a server.
  [[nodiscard]] std::uint32_t select_server(std::int64_t now_ns) const noexcept;
  void report_failure(std::uint32_t host_index, std::int64_t now_ns) noexcept;

  void on_probe_sent(std::uint32_t host_index, std::int64_t now_ns) noexcept;
  void on_round_trip(std::int64_t round_trip_ns) noexcept;
  void on_reply(std::uint32_t host_index, std::uint64_t cookie) noexcept;

  [[nodiscard]] std::uint64_t get_cookie(std::uint32_t host_index) const noexcept { return peers_[host_index].cookie; }
  [[nodiscard]] std::int64_t get_timeout_ns() const noexcept { return std::max(min_timeout_ns_, 3 * round_trip_ns_); }

 private:
  struct Peer {
    std::uint64_t cookie = 0;
    std::optional<std::int64_t> unanswered_since_ns;
    std::int64_t failure_time_ns = kNoTimeNs;
  };

  bool prefers_root_;
  std::int64_t min_timeout_ns_;
  std::vector<std::uint32_t> servers_;
  std::vector<Peer> peers_;  // By host index.
  std::optional<std::uint32_t> root_;
  std::int64_t round_trip_ns_ = 0;  // Smoothed.
};

}  // namespace furlong
