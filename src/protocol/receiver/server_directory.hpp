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

  // Follows a reload of the hosts.
  void update_hosts(const HostContext& context) {
    if (host_list_version_ != context.config.host_list_version) [[unlikely]]
      index_servers(context);
  }
  // Host indexes.
  [[nodiscard]] const std::vector<std::uint32_t>& get_servers() const noexcept { return servers_; }
  [[nodiscard]] std::uint64_t get_max_ring_slots() const noexcept { return max_ring_slots_; }
  [[nodiscard]] std::optional<std::uint32_t> get_root() const noexcept { return root_; }
  void set_root(std::uint32_t host_index, std::int64_t now_ns) noexcept;

  // The most preferred server that has not failed recently and is neither slow nor lossy. There must be a server.
  [[nodiscard]] std::uint32_t select_server(std::int64_t now_ns,
                                            std::optional<std::uint32_t> excluded_index = {}) const noexcept;
  // The server for a hedged request, if a healthy one remains: the root, which lacks nothing, or else the next best.
  [[nodiscard]] std::optional<std::uint32_t> select_second_server(std::uint32_t first_index,
                                                                  std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool are_all_silent(std::int64_t now_ns) const noexcept;
  void report_failure(std::uint32_t host_index, std::int64_t now_ns) noexcept;
  void prolong_failure(std::uint32_t host_index, std::int64_t now_ns) noexcept {
    if (has_failed(host_index, now_ns)) report_failure(host_index, now_ns);
  }

  // A root that was only preempted answers late. The other servers may lack the updates, and wait for each other.
  void on_repair(std::uint32_t host_index) noexcept {
    if (host_index == root_) peers_[host_index].failure_time_ns = kNoTimeNs;
  }

  void on_probe_sent(std::uint32_t host_index, std::int64_t now_ns) noexcept;
  // Counts the outcome of a request's first attempt. A server that leaves most of them unanswered is lossy.
  void on_first_attempt(std::uint32_t host_index, bool is_answered, std::int64_t now_ns) noexcept;
  void on_round_trip(std::uint32_t host_index, std::int64_t round_trip_ns) noexcept;
  void on_reply(std::uint32_t host_index, std::uint64_t cookie) noexcept;

  [[nodiscard]] std::uint64_t get_cookie(std::uint32_t host_index) const noexcept { return peers_[host_index].cookie; }
  [[nodiscard]] std::int64_t get_round_trip_ns(std::uint32_t host_index) const noexcept {
    return peers_[host_index].round_trip_ns.value_or(min_timeout_ns_ / 3);
  }
  // The lowest of the measured servers.
  [[nodiscard]] std::int64_t get_min_round_trip_ns() const noexcept;
  // The lowest sample so far, which no queue has lengthened.
  [[nodiscard]] std::int64_t get_idle_round_trip_ns() const noexcept {
    return idle_round_trip_ns_.value_or(min_timeout_ns_ / 3);
  }
  // After this long without an answer, a server may have failed.
  [[nodiscard]] std::int64_t get_timeout_ns(std::uint32_t host_index) const noexcept {
    return std::max(min_timeout_ns_, 3 * get_round_trip_ns(host_index));
  }
  // The same for the server that was measured last.
  [[nodiscard]] std::int64_t get_timeout_ns() const noexcept { return get_timeout_ns(last_measured_index_); }

 private:
  struct Peer {
    std::uint64_t cookie = 0;
    std::optional<std::int64_t> unanswered_since_ns;
    std::int64_t failure_time_ns = kNoTimeNs;
    std::optional<std::int64_t> round_trip_ns;  // Smoothed.
    std::int64_t lossy_until_ns = kNoTimeNs;
    std::int64_t last_sample_ns = 0;
    std::int64_t recent_min_ns = 0;  // Of the last two samples.
    double timeout_fraction = 0;     // Of first attempts, smoothed.
  };

  void index_servers(const HostContext& context);
  [[nodiscard]] bool is_silent(std::uint32_t host_index, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool has_failed(std::uint32_t host_index, std::int64_t now_ns) const noexcept;

  std::uint64_t host_list_version_ = 0;
  bool prefers_root_;
  std::int64_t min_timeout_ns_;
  std::int64_t tolerated_delay_ns_;
  std::vector<std::uint32_t> servers_;
  std::uint64_t max_ring_slots_ = 0;  // Of servers_.
  std::vector<Peer> peers_;           // By host index.
  std::optional<std::uint32_t> root_;
  std::optional<std::int64_t> idle_round_trip_ns_;
  std::uint32_t last_measured_index_ = 0;
};

}  // namespace furlong
