#pragma once

#include <optional>
#include <vector>

#include "protocol/relay/fragment.hpp"

namespace furlong {

// Decides which hosts forward. A sample is a fragment that passes through one host to a second, the reporter, which
// sends a receipt. It fails if that takes much longer than is typical in this cluster (journal/relay-rotation.md).
//
// A direct probe goes from the sender straight to its reporter. It shows that this host runs, and that the publisher's
// own link works, when samples do not.
//
// Invariant: the members can forward and are not silent, and are at least half of all such hosts. Faults are judged
// against the median host, and silence counts only while some host answers. So a fault of the publisher's own link
// neither concentrates the load on a few hosts nor starts the direct sends.
class Rotation {
 public:
  explicit Rotation(const HostContext& context);

  // Forgets all samples. Every host that can forward is a member until it fails.
  void reset(std::int64_t now_ns) noexcept;
  // Call it about once a millisecond. It also follows a reloaded host list.
  void review_hosts(std::int64_t now_ns) noexcept;
  void on_receipt(std::uint32_t forwarder_address, std::int64_t send_time_ns, std::int64_t now_ns) noexcept;
  // For every receipt, also that of a direct probe.
  void on_reporter(std::uint32_t reporter_address, std::int64_t now_ns) noexcept;

  // Host indexes. Empty if the sender should reach every host directly.
  [[nodiscard]] std::span<const std::uint32_t> get_members() const noexcept { return members_; }
  // The median host's last, from the sender through it and a reporter.
  [[nodiscard]] std::int64_t get_round_trip_ns() const noexcept { return round_trip_ns_; }
  // The next host that has had no sample for too long.
  [[nodiscard]] std::optional<std::uint32_t> find_host_to_probe(std::int64_t now_ns) noexcept;
  // The next host whose direct probe is due, which then counts as sent.
  [[nodiscard]] std::optional<std::uint32_t> begin_direct_probe(std::int64_t now_ns) noexcept;
  // For a fragment that host_index gets now: its reporter's address, or 0 if no sample is due.
  [[nodiscard]] std::uint32_t begin_sample(std::uint32_t host_index, std::int64_t now_ns) noexcept;

 private:
  struct HostState {
    std::uint32_t address = 0;              // 0 while it cannot forward.
    std::int64_t sample_ns = kNoTimeNs;     // When the last sample began.
    std::int64_t receipt_ns = kNoTimeNs;    // When the last receipt arrived, however late, on answer_clock_ns_.
    std::int64_t confirmed_ns = kNoTimeNs;  // When the newest sample with a receipt began.
    std::int64_t round_trip_ns = 0;         // Of that sample.
    std::uint64_t failure_bits = 0;         // Of the last 64 samples. Bit 0 is the newest.
    std::int64_t direct_probe_ns = kNoTimeNs;
    bool has_answered = false;  // In this epoch, as a forwarder or a reporter.
    bool is_awaited = false;
    bool is_silent = false;
    bool is_unreliable = false;

    void end_sample(bool has_failed) noexcept {
      failure_bits = failure_bits << 1U | (has_failed ? 1U : 0U);
      is_awaited = false;
    }
    [[nodiscard]] bool is_late() const noexcept { return (failure_bits & 1U) != 0; }
    [[nodiscard]] bool is_excluded() const noexcept { return is_silent || is_unreliable; }
  };

  void advance_answer_clock(std::int64_t now_ns) noexcept;
  void find_responsive_hosts(std::size_t min_host_count, std::int64_t now_ns) noexcept;
  void select_members() noexcept;
  void set_exclusion(std::uint32_t host_index, bool HostState::*reason, bool is_set) noexcept;
  // Over responsive_hosts_, or kNoTimeNs if that is empty.
  [[nodiscard]] std::int64_t compute_median(std::int64_t (*get_value)(const HostState&)) noexcept;
  [[nodiscard]] std::uint32_t select_reporter(std::uint32_t forwarder_index) noexcept;

  HostContext context_;
  std::vector<HostState> hosts_;                 // By host index.
  std::vector<std::uint32_t> candidates_;        // Those that can forward; empty if they are too few.
  std::vector<std::uint32_t> responsive_hosts_;  // The candidates that are not silent.
  std::vector<std::uint32_t> members_;
  std::vector<std::uint32_t> reporters_;  // The members that have answered.
  std::vector<std::int64_t> values_;      // Scratch space of compute_median.
  std::int64_t round_trip_ns_ = 0;
  std::int64_t sample_timeout_ns_ = 0;
  std::int64_t answer_clock_ns_ = 0;  // It stands still while no host answers.
  std::int64_t last_answer_ns_ = 0;
  std::int64_t last_receipt_ns_ = 0;  // Of a sample.
  std::size_t probe_cursor_ = 0;
  std::size_t direct_probe_cursor_ = 0;
  std::uint64_t draw_count_ = 0;
};

}  // namespace furlong
