#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "protocol/host_context.hpp"
#include "wire/wire.hpp"

namespace furlong {

// A loss that a handler states after its own restatement at the same feed sequence. A feed gap at that sequence may
// precede the restatement, so such a loss has a nonce, and each other publisher adds one more gap for each nonce.
class RepeatedLosses {
 public:
  explicit RepeatedLosses(std::uint64_t random_seed) noexcept : random_seed_(random_seed) {}

  void start_session() noexcept { restated_sequence_ = own_loss_sequence_ = own_nonce_ = requested_sequence_ = 0; }
  void record_restatement(std::uint64_t next_sequence) noexcept { restated_sequence_ = next_sequence; }
  [[nodiscard]] bool follows_restatement(std::uint64_t next_sequence) const noexcept {
    return restated_sequence_ == next_sequence;
  }
  void record_own_loss(std::uint64_t next_sequence, const StreamPosition& stream) noexcept {
    is_repeat_ =
        std::exchange(own_loss_sequence_, next_sequence) == next_sequence && !follows_restatement(next_sequence);
    if (std::exchange(restated_sequence_, 0) != next_sequence) return;
    own_nonce_ = make_nonce();
    stream_gap_sequence_ = stream.feed_gap.sequence;
  }
  // 0 once the stream has had another feed gap.
  [[nodiscard]] std::uint64_t get_pending_nonce(const StreamPosition& stream) const noexcept {
    return stream.feed_gap.sequence == stream_gap_sequence_ ? own_nonce_ : 0;
  }
  void announce_nonce(const HostContext& context, const StateTimes& times, const FeedPosition& loss,
                      const StreamPosition& stream) const noexcept {
    send_report(context, times, loss, get_pending_nonce(stream));
  }
  // Call it after record_own_loss. Does nothing unless its handler has stated this loss before.
  void announce_repeat(const HostContext& context, const StateTimes& times, const FeedPosition& loss) noexcept {
    if (is_repeat_) send_report(context, times, loss, make_nonce());
  }

  // `report` has StatusReason::kStatedLoss, and is of this publisher's session.
  void on_report(std::uint32_t host_index, const StatusMessage& report) noexcept {
    if (report.nonce != 0 && std::exchange(nonces_[host_index % nonces_.size()], report.nonce) != report.nonce)
      requested_sequence_ = report.loss_sequence;
  }
  // True once for a report, when the feed has reached it, unless the table has a later feed gap.
  [[nodiscard]] bool take_gap_request(std::uint64_t next_sequence, std::uint64_t complete_from) noexcept {
    return requested_sequence_ != 0 && next_sequence >= requested_sequence_ &&
           complete_from <= std::exchange(requested_sequence_, 0);
  }

 private:
  std::uint64_t make_nonce() noexcept { return derive_secret(random_seed_, kMaxSequence + ++loss_count_) | 1U; }
  static void send_report(const HostContext& context, const StateTimes& times, const FeedPosition& loss,
                          std::uint64_t nonce) noexcept {
    const StatusMessage report{.times = times,
                               .feed_position = loss,
                               .nonce = nonce,
                               .reason = StatusReason::kStatedLoss,
                               .loss_sequence = loss.next_sequence};
    for (std::uint32_t index = 0; nonce != 0 && index < context.config.hosts.size(); ++index) {
      if (context.config.hosts[index].is_publisher && index != context.host_index)
        context.send_message(index, Port::kWriter, report);
    }
  }

  std::uint64_t random_seed_;
  std::uint64_t loss_count_ = 0;
  std::uint64_t restated_sequence_ = 0;
  std::uint64_t own_loss_sequence_ = 0;
  bool is_repeat_ = false;  // Its last two losses had that sequence, and no restatement between them.
  std::uint64_t own_nonce_ = 0;
  std::uint64_t stream_gap_sequence_ = 0;  // When own_nonce_ was made.
  std::uint64_t requested_sequence_ = 0;
  std::array<std::uint64_t, ClusterConfig::kMaxHostCount> nonces_{};  // The last of each host.
};

}  // namespace furlong
