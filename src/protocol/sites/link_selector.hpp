#pragma once

#include <memory>
#include <vector>

#include "protocol/loop_context.hpp"
#include "protocol/membership/lease_table.hpp"
#include "protocol/receiver/receiver.hpp"
#include "protocol/sites/gateway_state.hpp"

namespace furlong {

// Decides where a remote gateway takes the stream from, by the announcements of the other gateways' link servers. The
// active gateway of a site takes it from link.copy_count gateways of the publishers' site. The others take it from the
// active one, so each can continue the stream without a gap. Each also probes the home gateways, since an announcement
// shows only one direction of the link.
//
// Invariant: of two active gateways that hear each other, the one with the higher address steps down. Until then both
// send the same updates, so a wrong decision costs only bandwidth.
class LinkSelector final : public ControlObserver {
 public:
  // A source that has made five announcements in vain, or is this far behind another, is replaced.
  static constexpr std::int64_t kSourceTimeoutNs = 100 * kMillisecondNs;

  // `context` has the view HostView::kLinkClient. on_change gets the selected sources.
  LinkSelector(const HostContext& context, const Receiver& receiver, GatewayState& state,
               LeaseTable::OnChange on_change);

  void observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept override;

 private:
  // The times are on clock_ns_.
  struct Source {
    std::uint32_t address = 0;
    bool is_local = false;
    bool is_selected = false;
    std::uint32_t cancellation_count = 0;  // Still to be sent.
    std::int64_t heard_ns = kNoTimeNs;
    std::int64_t current_ns = kNoTimeNs;  // When it last announced a state that no other source was far ahead of.
    std::int64_t return_ns = kNoTimeNs;   // Of its first announcement after a silence.
    std::int64_t failed_until_ns = kNoTimeNs;
    std::int64_t avoided_until_ns = kNoTimeNs;   // Unlike a failed one, it is selected if there is no other.
    std::int64_t reply_deadline_ns = kNoTimeNs;  // Of a home gateway: from then on it does not hear this one.
    std::int64_t round_trip_ns = 0;
    std::int64_t advance_ns = kNoTimeNs;  // When its origin time last changed.
    std::uint64_t ring_slots = 0;
    Epoch epoch;
    std::int64_t origin_time_ns = kNoTimeNs;
  };

  void index_sources();
  void on_announcement(Source& source, const StatusMessage& status) noexcept;
  void on_status(Source& source, const StatusMessage& status, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_usable(const Source& source) const noexcept;
  // Only if another source has the followed epoch, and a ring of min_ring_slots.
  void avoid_source(Source& source, std::uint64_t min_ring_slots) noexcept;
  void check_live_data() noexcept;
  void check_recovery() noexcept;
  void measure_staleness(std::int64_t now_ns) noexcept;
  // Returns whether this gateway is active.
  bool select_sources(bool was_active) noexcept;
  void set_selection(const std::vector<std::uint32_t>& addresses) noexcept;
  void send_subscriptions() noexcept;
  void send_probes(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t get_nonce() const noexcept { return derive_secret(~context_.random_seed, 1); }

  HostContext context_;
  const Receiver& receiver_;
  GatewayState& state_;
  LeaseTable::OnChange on_change_;
  ClusterConfig all_sources_;  // context_.config, in which every source is present.
  std::unique_ptr<Counters> decoder_counters_ = std::make_unique<Counters>();
  MessageDecoder decoder_;
  std::vector<Source> sources_;  // By ascending address.
  std::int64_t clock_ns_ = 0;    // Excludes the time in which this thread did not run.
  std::int64_t poll_ns_ = kNoTimeNs;
  std::int64_t next_selection_ns_ = kSourceTimeoutNs;  // It first listens for an active gateway of its site.
  std::int64_t live_arrival_ns_ = kNoTimeNs;           // The Receiver's, at the last selection.
  std::int64_t progress_ns_ = 0;                       // Of the last live data, or change of the selection.
  std::int64_t next_probe_ns_ = kNoTimeNs;
  // While the Receiver is not synchronized: when its transfer last had a block, and the bytes since then.
  std::int64_t recovery_progress_ns_ = 0;
  std::uint64_t recovery_size_ = 0;
  // Since the last change of the selection, the time in which this host was stale behind another source, less an eighth
  // of the rest.
  std::int64_t stale_ns_ = 0;
};

}  // namespace furlong
