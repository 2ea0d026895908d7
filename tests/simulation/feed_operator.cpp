#include "simulation/feed_operator.hpp"

#include <fmt/format.h>

#include "simulation/world.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kResetEffectNs = 300 * kMillisecondNs;  // How long the operator waits for a reset to work.
constexpr FaultKinds kResetKinds{FaultKind::kReusedSession, FaultKind::kEarlierSession, FaultKind::kWrongSession,
                                 FaultKind::kReplay};

bool asks_for_reset(const std::unique_ptr<ReaderChecker>& reader) {
  return !reader->is_live() && reader->describe_staleness().find("reset-feed`") != std::string::npos;
}

bool has_conflict(const World& world) {
  return std::ranges::any_of(world.hosts, [](const auto& host) {
    return host->get_publisher() != nullptr && host->get_publisher()->get_admission().has_conflict();
  });
}

// As the publisher's readiness or a reader's diagnosis states it.
bool has_interrupted_replay(const World& world) {
  const PublisherCore* const publisher = world.hosts.front()->get_publisher();
  return (publisher != nullptr && publisher->get_readiness() == StandbyReadiness::kReplayInterrupted) ||
         std::ranges::any_of(world.readers, asks_for_reset);
}

bool has_wrong_session(const World& world) {
  if (world.kinds.contains(FaultKind::kReplay)) return has_interrupted_replay(world);
  const std::int64_t session_start_ns = world.feed.get_run().get_session_start_ns();
  const auto is_wrong = [&](const FeedPosition& position) {
    return static_cast<std::int64_t>(position.session_id) > session_start_ns && position.next_sequence != 1;
  };
  const auto is_host_wrong = [&](const auto& host) {
    return is_wrong(host->get_position().get_feed_position()) ||
           (host->get_publisher() != nullptr && is_wrong(host->get_publisher()->get_admission().get_position()));
  };
  return std::ranges::any_of(world.hosts, is_host_wrong) || std::ranges::any_of(world.readers, [&](const auto& reader) {
           return reader->follows_wrong_run() || (world.kinds.contains_any(kResetKinds) && asks_for_reset(reader));
         });
}

}  // namespace

bool FeedOperator::has_forgotten_loss(const World& world) {
  const auto get_key = [](const StateVersion& version) {
    return std::tie(version.generation, version.position.session_id, version.stated_loss);
  };
  bool is_known = false;
  for (const auto& host : world.hosts) {
    const StateVersion version = host->get_position().get_version();
    if (get_key(version) < get_key(last_loss_)) continue;
    last_loss_ = version;
    is_known = true;
  }
  const auto precedes_loss = [&](const auto& host) {
    const StreamPosition& position = host->get_position();
    return position.get_version().lacks_loss_of(last_loss_) && !position.coverage.has_gap_after(last_loss_.stated_loss);
  };
  return !is_known && std::ranges::any_of(world.hosts, precedes_loss) &&
         std::ranges::any_of(world.readers, asks_for_reset);
}

void FeedOperator::step(World& world) {
  const bool is_loss_forgotten = has_forgotten_loss(world);
  const bool is_conflict = has_conflict(world);
  if (is_conflict && !world.feed.has_reused_session()) {
    world.truth.report_liveness_violation("a feed conflict without a reused session start");
  }
  if (!is_conflict && !is_loss_forgotten && (world.feed.get_run_count() == 1 || !has_wrong_session(world))) {
    reset_due_ns_.reset();
  } else if (!reset_due_ns_) {
    reset_due_ns_ = world.now_ns + world.random.draw(10 * kMillisecondNs, 200 * kMillisecondNs);
  } else if (world.now_ns >= std::max(*reset_due_ns_, suspended_until_ns_)) {
    const std::uint32_t host_index = world.random.draw_index(world.feed_lines.size());
    if (!world.hosts[host_index]->can_publish()) return;
    if (!world.kinds.contains_any(kResetKinds) && !world.feed.has_reused_session() && !is_loss_forgotten)
      world.truth.report_liveness_violation("P4: a reset without a cause");
    reset_feed(world, host_index);
  }
}

void FeedOperator::reset_feed(World& world, std::uint32_t host_index) {
  Host& host = *world.hosts[host_index];
  world.write_log(fmt::format("host={} the operator resets the feed", host_index));
  host.reset_feed();
  world.truth.allows_feed_gaps = true;
  // With a wrong wall clock and lost segments, it can be numbered below an earlier epoch, and may have to be repeated.
  if (!world.has_stepped_wall_clock || world.truth.epochs.empty() ||
      host.get_position().feed_generation > world.truth.epochs.rbegin()->first.counter) {
    ++reset_count_;
  }
  last_reset_ns_ = world.now_ns;
  reset_due_ns_.reset();
  suspend_until(world.now_ns + kResetEffectNs);
}

}  // namespace furlong::simulation
