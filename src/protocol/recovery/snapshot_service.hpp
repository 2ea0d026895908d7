#pragma once

#include "protocol/recovery/recovery_output.hpp"
#include "protocol/recovery/table_slice.hpp"

namespace furlong {

// Serves the entries of the host's table. Each send has those of one moment, and a host brings them to a common
// position itself, so the server builds and keeps no snapshot (journal/snapshot-slices.md).
class SnapshotService {
 public:
  SnapshotService(const HostContext& context, RecoveryOutput& output);

  void set_host_count(std::size_t host_count) {
    scheduler_.set_host_count(host_count);
    base_sequences_.resize(host_count);
  }
  void clear() noexcept { scheduler_.clear(); }
  // `head` has reached request.minimum_sequence.
  void on_request(const StreamState& head, std::uint32_t host_index, const RequestMessage& request,
                  std::int64_t now_ns) noexcept;
  // Returns whether any request remains.
  bool expire_requests(std::int64_t now_ns) noexcept { return scheduler_.expire_requests(now_ns); }
  // Sends at most one batch. Returns whether it did.
  bool send_chunks(const SegmentView& view, const Epoch& epoch, std::int64_t now_ns) noexcept;

 private:
  Counters& counters_;
  RecoveryOutput& output_;
  SendScheduler scheduler_;
  TableSlice slice_;
  std::uint64_t slice_size_;  // A little more than the entries that one batch has lately settled.
  // Which entries a host needs: by host index, and the lowest of the waiting hosts, for multicast.
  std::vector<std::uint64_t> base_sequences_;
  std::uint64_t shared_base_sequence_ = kMaxSequence;
};

}  // namespace furlong
