#pragma once

#include <tuple>
#include <utility>

#include "protocol/host_context.hpp"
#include "protocol/sequencer/feed_admission.hpp"

namespace furlong {

// Gives a FeedAdmission the stated losses of other publishers and of any host's table, and announces one that its
// host's segment lacks (journal/stated-losses.md). From then on, the statuses of hosts carry it.
class StatedLossExchange {
 public:
  // `stream` is the state of the host's segment. All arguments must outlive this object.
  StatedLossExchange(const HostContext& context, const StreamState& stream, FeedAdmission& admission) noexcept
      : context_(context), stream_(stream), admission_(admission) {}

  // `status` can be of a session that the admission has yet to enter.
  void record_loss(const StatusMessage& status) noexcept {
    if (status.coverage.stated_loss == StatedLoss{}) return;
    const auto get_key = [](const StateVersion& entry) {
      return std::tie(entry.generation, entry.position.session_id, entry.stated_loss);
    };
    const StateVersion version = get_version(status);
    if (get_key(version) > get_key(highest_)) highest_ = version;
    adopt_loss(version, status.coverage);
  }
  // Call it after a change of the segment, or of the admission's session or generation.
  void adopt_losses() noexcept {
    adopt_loss(stream_.get_version(), stream_.coverage);
    adopt_loss(highest_, {.stated_loss = highest_.stated_loss});
  }

  // `coverage` is that of this publisher's table. It sends a new loss at once, and repeats it until the segment has it.
  // The same holds for a snapshot at the loss's sequence, after which any handler's report there is a new loss.
  void announce_loss(const FeedCoverage& coverage, std::int64_t now_ns) noexcept {
    if (coverage.stated_loss == StatedLoss{}) [[likely]] {
      announced_ = {};
      return;
    }
    const StateVersion own = admission_.get_version();
    const FeedCoverage& segment = stream_.coverage;
    if (stream_.is_in_session(own.position.session_id, own.generation) && segment.stated_loss >= coverage.stated_loss &&
        (!coverage.has_snapshot_at_loss() || segment <= coverage)) {
      announced_ = {};
      return;
    }
    if (coverage == announced_ && now_ns < next_announcement_ns_) return;
    if (std::exchange(announced_, coverage) == FeedCoverage{}) first_announcement_ns_ = now_ns;
    next_announcement_ns_ = now_ns + kAnnouncementIntervalNs;
    // Without an epoch, it describes no segment.
    const StatusMessage status{.feed_generation = own.generation, .feed_position = own.position, .coverage = coverage};
    record_loss(status);  // An earlier session can replace an empty one, which then returns.
    for (std::uint32_t host_index = 0; host_index < context_.config.hosts.size(); ++host_index) {
      if (host_index != context_.host_index && context_.config.hosts[host_index].is_publisher)
        context_.send_message(host_index, Port::kWriter, status);
    }
  }
  // For how long it has announced what the segment lacks, or 0.
  [[nodiscard]] std::int64_t get_announcement_age_ns(std::int64_t now_ns) const noexcept {
    return announced_ != FeedCoverage{} ? now_ns - first_announcement_ns_ : 0;
  }

 private:
  static constexpr std::int64_t kAnnouncementIntervalNs = 5 * kMillisecondNs;

  void adopt_loss(const StateVersion& version, const FeedCoverage& coverage) noexcept {
    if (coverage.stated_loss != StatedLoss{} && version.generation == admission_.get_version().generation &&
        version.position.session_id == admission_.get_position().session_id)
      admission_.adopt_coverage(coverage);
  }

  const HostContext& context_;
  const StreamState& stream_;
  FeedAdmission& admission_;
  StateVersion highest_;  // Of the latest session that is known to have had a stated loss.
  FeedCoverage announced_;
  std::int64_t first_announcement_ns_ = 0;
  std::int64_t next_announcement_ns_ = 0;
};

}  // namespace furlong
