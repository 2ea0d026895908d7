#pragma once

#include <optional>
#include <vector>

#include "protocol/host_context.hpp"

namespace furlong {

// Chooses the server for each block of a unicast transfer, by the service that it has measured.
//
// A host's own loss comes from any of its peers. A loss that they share descends a tree: the publishers' hosts are
// level 0, and each further level has kFanOut times as many hosts as the one above. A host waits only at servers of
// higher levels, so no wait is circular, and each server sends a shared loss about kFanOut times.
//
// Invariant: no server has over kMaxBlocksPerSource blocks outstanding, and no publisher's host over
// kMaxIndirectBlocks, unless this host is at level 1.
class SourceSelector {
 public:
  // What a server must have.
  struct Need {
    std::uint64_t sequence = 0;
    std::uint64_t ring_slots = 0;  // A smaller ring has overwritten `sequence`.
  };

  explicit SourceSelector(const HostContext& context) : context_(context) { index_sources(); }

  // Follows a reload of the hosts. Returns whether there was one, which ends all outstanding requests.
  bool update_hosts();
  // For another epoch.
  void forget_sequences() noexcept;
  [[nodiscard]] std::uint32_t get_level() const noexcept { return level_; }

  // A host that is no publisher, and is expected to answer at once. With needs_evidence, one that has shown the
  // sequence.
  [[nodiscard]] std::optional<std::uint32_t> select_peer(const Need& need, bool needs_evidence,
                                                         std::int64_t now_ns) const noexcept;
  // Empty while the best such server has its share of blocks. With is_searching, the root has every second turn, and
  // the others take theirs from the top of the tree, whether or not their failures have expired.
  [[nodiscard]] std::optional<std::uint32_t> select_upstream(const Need& need, bool is_searching,
                                                             std::int64_t now_ns) const noexcept;
  // Whether a server lacks the sequence, and all that may have it have failed or it has been missing for too long.
  [[nodiscard]] bool is_unavailable(const Need& need, std::int64_t missing_ns, std::int64_t now_ns) const noexcept;

  void add_outstanding(std::uint32_t host_index, std::uint64_t size) noexcept;
  void remove_outstanding(std::uint32_t host_index, std::uint64_t size) noexcept;
  // It sent the first requested data after service_ns, and had reached `sequence`.
  void on_service(std::uint32_t host_index, std::uint64_t sequence, std::int64_t service_ns,
                  std::int64_t now_ns) noexcept;
  // It sent nothing for the request of sent_ns.
  void on_timeout(std::uint32_t host_index, std::int64_t sent_ns, std::int64_t now_ns) noexcept;
  // Whether its answers may wait in a queue, so that it gets only a probe or a small request.
  [[nodiscard]] bool needs_probe(std::uint32_t host_index) const noexcept;
  void set_needs_probe(std::uint32_t host_index, bool needs_probe) noexcept;
  // It lacks next_sequence, and is not asked for that as a peer before until_ns.
  void on_behind(std::uint32_t host_index, std::uint64_t next_sequence, std::int64_t until_ns) noexcept;
  // Its ring no longer has `sequence`.
  void on_refusal(std::uint32_t host_index, std::uint64_t sequence) noexcept;
  // What a server is expected to need if nothing else is known.
  void set_base_service(std::int64_t service_ns) noexcept { base_service_ns_ = service_ns; }
  void set_root(std::optional<std::uint32_t> host_index) noexcept { root_ = host_index; }

 private:
  struct Source {
    std::uint32_t host_index = 0;
    std::uint32_t level = 0;
    std::uint64_t max_ring_slots = 0;  // Unlimited for a dedicated server, which also keeps a history.
    std::uint64_t outstanding_size = 0;
    std::uint64_t refused_end = 0;
    std::uint64_t known_end = 0;  // It had reached this sequence, and has not timed out since.
    std::int64_t service_ns = 0;
    std::int64_t measured_ns = kNoTimeNs;
    std::int64_t behind_until_ns = kNoTimeNs;
    std::int64_t timeout_ns = kNoTimeNs;  // The last one.
    std::int64_t failed_until_ns = kNoTimeNs;
    bool has_timed_out = false;  // Since its last data.
    bool needs_probe = false;

    [[nodiscard]] bool may_have(const Need& need) const noexcept {
      return need.sequence >= refused_end && need.ring_slots <= max_ring_slots;
    }
  };

  void index_sources();
  template <typename Change>
  void update_source(std::uint32_t host_index, Change change) noexcept;
  [[nodiscard]] bool is_full(const Source& source) const noexcept;
  [[nodiscard]] double get_service_ns(const Source& source, std::int64_t now_ns) const noexcept;
  [[nodiscard]] double get_cost(const Source& source, std::int64_t now_ns) const noexcept;

  HostContext context_;
  std::uint64_t host_list_version_ = 0;
  std::uint32_t level_ = 1;
  std::vector<Source> sources_;  // A subset of the servers, whose size grows with the number of levels.
  std::int64_t base_service_ns_ = kMillisecondNs;
  std::optional<std::uint32_t> root_;
};

}  // namespace furlong
