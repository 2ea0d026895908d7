#pragma once

#include <optional>

#include "protocol/batch_encoder.hpp"
#include "protocol/host_context.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// The last updates of a failed publisher may have reached only hosts without a recovery server. A standby gets them
// from a witness before it takes over. Its own feed lacks that publisher's restatements, so its epoch would otherwise
// give their sequences other updates, and those hosts could not enter it.
class WitnessRepair {
 public:
  WitnessRepair(const HostContext& context, const SegmentWriter& writer)
      : context_(context), writer_(writer), encoder_(context.config) {}

  // As a witness: answers with at most one batch from its ring, and only if the range has a restatement.
  void on_request(const Message& message) noexcept;

  // As a standby. `message` is a status of the followed epoch.
  void on_status(const Message& message, std::int64_t now_ns) noexcept;
  void on_repair() noexcept { has_progress_ = true; }
  // Call it only while the segment is in the followed epoch. Returns the host that it has just asked, if any.
  [[nodiscard]] std::optional<std::uint32_t> poll(std::int64_t now_ns) noexcept;

 private:
  // The most advanced witness.
  struct Witness {
    Epoch epoch;
    std::uint64_t next_sequence = 0;
    std::uint32_t host_index = 0;
    std::uint64_t cookie = 0;
  };

  HostContext context_;
  const SegmentWriter& writer_;
  BatchEncoder encoder_;
  Witness witness_;
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::uint64_t requested_sequence_ = 0;
  std::uint32_t attempt_count_ = 0;  // For requested_sequence_.
  bool has_progress_ = false;
};

}  // namespace furlong
