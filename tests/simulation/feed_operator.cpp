#include "simulation/feed_operator.hpp"

#include <fmt/format.h>

#include "simulation/world.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kResetEffectNs = 300 * kMillisecondNs;  // How long the operator waits for a reset to work.
// A heartbeat without a feed time hides a standby's delay until its next message.
constexpr std::int64_t kLateMemoryNs = 8 * kMillisecondNs;
constexpr FaultKinds kResetKinds{FaultKind::kReusedSession, FaultKind::kEarlierSession, FaultKind::kWrongSession};

bool has_conflict(const World& world) {
  return std::ranges::any_of(world.hosts, [](const auto& host) {
    return host->get_publisher() != nullptr && host->get_publisher()->get_admission().has_conflict();
  });
}

// A publisher that did not see a step back of the source's clock must take it for a delay.
bool has_unexplained_delay(const World& world) {
  if (!world.last_clock_step_end_ns || world.now_ns < *world.last_clock_step_end_ns) return false;
  const std::int64_t min_delay_ns =
      std::ranges::min_element(world.feed_lines, {}, &FeedLine::base_delay_ns)->base_delay_ns;
  for (std::size_t index = 0; index < world.feed_lines.size(); ++index) {
    const FeedLine& line = world.feed_lines[index];
    if (!world.hosts[index]->can_publish() || world.now_ns < line.delay_end_ns + line.delay_ns) continue;
    const std::int64_t excess_ns = line.base_delay_ns - min_delay_ns - world.config.max_feed_delay_ns + kMillisecondNs;
    if (world.hosts[index]->get_publisher()->get_admission().get_excess_delay_ns() >
        std::max<std::int64_t>(excess_ns, 0) + line.links.back().skew_ns)
      return true;
  }
  return false;
}

bool has_wrong_session(const World& world) {
  const std::int64_t session_start_ns = world.feed.get_run().get_session_start_ns();
  const auto is_wrong = [&](const FeedPosition& position) {
    return static_cast<std::int64_t>(position.session_id) > session_start_ns && position.next_sequence != 1;
  };
  const auto is_host_wrong = [&](const auto& host) {
    return is_wrong(host->get_position().get_feed_position()) ||
           (host->get_publisher() != nullptr && is_wrong(host->get_publisher()->get_admission().get_position()));
  };
  return std::ranges::any_of(world.hosts, is_host_wrong) || std::ranges::any_of(world.readers, [&](const auto& reader) {
           return reader->follows_wrong_run() ||
                  (world.kinds.contains_any(kResetKinds) && !reader->is_live() &&
                   reader->describe_staleness().find("reset-feed`") != std::string::npos);
         });
}

}  // namespace

void FeedOperator::step(World& world) {
  const bool is_conflict = has_conflict(world);
  if (is_conflict && !world.feed.has_reused_session()) {
    world.truth.report_liveness_violation("a feed conflict without a reused session start");
  }
  if (has_unexplained_delay(world)) late_until_ns_ = world.now_ns + kLateMemoryNs;
  const bool needs_feed_reset = is_conflict || (world.feed.get_run_count() != 1 && has_wrong_session(world));
  if (!needs_feed_reset && world.now_ns >= late_until_ns_) {
    reset_due_ns_.reset();
  } else if (!reset_due_ns_) {
    reset_due_ns_ = world.now_ns + world.random.draw(10 * kMillisecondNs, 200 * kMillisecondNs);
  } else if (world.now_ns >= std::max(*reset_due_ns_, suspended_until_ns_)) {
    needs_feed_reset ? reset_feed(world) : reset_clock(world);
  }
}

void FeedOperator::reset_feed(World& world) {
  const std::uint32_t host_index = world.random.draw_index(world.feed_lines.size());
  Host& host = *world.hosts[host_index];
  if (!host.can_publish()) return;
  world.write_log(fmt::format("host={} the operator resets the feed", host_index));
  if (!world.kinds.contains_any(kResetKinds) && !world.feed.has_reused_session())
    world.truth.report_liveness_violation("P4: a reset without a cause");
  host.reset_feed();
  world.truth.reset_serials[host.get_reset_time_ms()] = reset_count_ + 1;
  world.truth.allows_feed_gaps = true;
  world.truth.stated_losses.clear();
  for (FeedLine& line : world.feed_lines) line.forget_feed();
  ++reset_count_;
  finish_command(world.now_ns);
}

void FeedOperator::reset_clock(World& world) {
  Host& host = **std::ranges::max_element(world.hosts, {}, [](const auto& other) { return other->get_active_epoch(); });
  if (host.get_active_epoch() == Epoch{} || !host.can_publish()) return;
  world.write_log("the operator resets the clock");
  host.get_publisher()->get_admission().forget_best_delay();
  for (std::uint32_t index = 0; index < world.feed_lines.size(); ++index) {
    if (world.hosts[index].get() == &host) {
      world.truth.ages.forget_best_delay(index);
    } else {
      world.truth.clock_reset_hosts.insert(index);
    }
  }
  ++clock_reset_count_;
  finish_command(world.now_ns);
}

void FeedOperator::finish_command(std::int64_t now_ns) {
  last_reset_ns_ = now_ns;
  reset_due_ns_.reset();
  suspend_until(now_ns + kResetEffectNs);
}

}  // namespace furlong::simulation
