// A sender's SessionClock and a publisher's SourceClock, on machines whose clocks step, slew, drift and reboot.
// No computed age is below the true one, and a timely feed is fresh again soon after each episode of faults.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>

#include "feed/live/clock_probe.hpp"
#include "feed/live/session_clock.hpp"
#include "feed/trace_helpers.hpp"
#include "protocol/sequencer/source_clock.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kHourNs = 3600 * kSecondNs;
constexpr std::int64_t kWallOriginNs = 1'800'000'000 * kSecondNs;
constexpr std::int64_t kTickNs = 1'000'003;  // Of the true time.
constexpr std::int64_t kMaxClockErrorNs = 100 * kMicrosecondNs;

class ClockWorld {
 public:
  ClockWorld(FeedClock feed_clock, std::uint64_t seed) : random_(seed) {
    config_.feed_clock = feed_clock;
    config_.max_clock_error_ns = kMaxClockErrorNs;
    publisher_drift_ppm_ = draw(-100, 100);
    sender_drift_ppm_ = publisher_drift_ppm_ + choose({-199, -20, 0, 20, 199});
    if (is_probed()) resolution_ns_ = choose({1, 1, kMicrosecondNs, kMillisecondNs, 20 * kMillisecondNs});
    sender_wall_error_ns_ = is_probed() ? 0 : choose({0, kMaxClockErrorNs});
    restart_sender(true);
  }

  void run_episode() {
    backlog_ns_ = draw_delay_ns();
    line_delay_ns_ = draw_delay_ns();
    probe_delay_ns_ = draw_delay_ns();
    are_probes_lost_ = draw(0, 2) == 0;
    slew_ppm_ = choose({0, 0, -500, 500, -83'333, 83'333});
    run_ticks(draw(0, 2500));
    const std::int64_t publisher_step_ns = step_wall_clocks();
    run_ticks(draw(0, 1500));
    if (draw(0, 3) == 0) restart_sender(draw(0, 1) == 0);
    run_ticks(draw(0, 1500));

    publisher_wall_error_ns_ -= publisher_step_ns;
    backlog_ns_ = line_delay_ns_ = probe_delay_ns_ = slew_ppm_ = 0;
    are_probes_lost_ = false;
    if (!line_.empty()) run_ticks((line_.back().due_ns - true_ns_) / kTickNs);
    run_ticks(1010);  // A step back of 1 s repeats a second.
    for (int count = 0; count < 100; ++count) {
      run_ticks(1);
      ASSERT_LE(age_ns_, 2 * resolution_ns_ + 5 * kMillisecondNs) << "true_ns=" << true_ns_;
    }
  }

 private:
  struct Message {
    std::int64_t due_ns = 0;
    std::int64_t input_ns = 0;  // The true time at which the sender had it.
    std::int64_t session_start_ns = 0;
    std::int64_t feed_time_ns = 0;
  };

  [[nodiscard]] bool is_probed() const { return config_.feed_clock == FeedClock::kProbed; }
  std::int64_t draw(std::int64_t min, std::int64_t max) {
    return min + static_cast<std::int64_t>(random_() % static_cast<std::uint64_t>(max - min + 1));
  }
  std::int64_t choose(std::initializer_list<std::int64_t> values) {
    return *(values.begin() + draw(0, std::ssize(values) - 1));
  }
  std::int64_t draw_delay_ns() { return choose({0, 0, draw(0, 50 * kMillisecondNs), draw(0, 1500 * kMillisecondNs)}); }
  [[nodiscard]] std::int64_t get_publisher_time_ns(std::int64_t true_ns) const {
    return true_ns + true_ns * publisher_drift_ppm_ / 1'000'000;
  }
  [[nodiscard]] std::int64_t get_sender_time_ns(std::int64_t true_ns) const {
    return sender_uptime_offset_ns_ + true_ns + true_ns * sender_drift_ppm_ / 1'000'000;
  }
  [[nodiscard]] std::int64_t get_wall_time_ns() const { return kWallOriginNs + true_ns_ + common_wall_error_ns_; }
  [[nodiscard]] std::int64_t round_down(std::int64_t time_ns) const { return time_ns - time_ns % resolution_ns_; }

  // Returns the step of the publisher's clock alone.
  std::int64_t step_wall_clocks() {
    const std::int64_t size_ns = choose({draw(kMillisecondNs, 100 * kMillisecondNs), kSecondNs, kSecondNs, kHourNs});
    const std::int64_t step_ns = size_ns * choose({-1, 1});
    if (is_probed()) {
      sender_wall_error_ns_ += step_ns;
    } else if (draw(0, 3) != 0) {
      common_wall_error_ns_ += std::max(step_ns, -kSecondNs);
      return 0;
    }
    const std::int64_t publisher_step_ns = is_probed() ? choose({-kHourNs, kHourNs}) : size_ns;
    publisher_wall_error_ns_ += publisher_step_ns;
    return publisher_step_ns;
  }

  void restart_sender(bool is_reboot) {
    if (is_reboot) sender_uptime_offset_ns_ = choose({kHourNs, 240 * kHourNs}) - true_ns_;
    sender_clock_ = std::make_unique<SessionClock>(directory_.get_path("session"), config_.feed_clock, [this] {
      return get_wall_time_ns() + sender_wall_error_ns_ - get_sender_time_ns(true_ns_);
    });
    const std::int64_t previous_start_ns = session_start_ns_;
    session_start_ns_ = sender_clock_->start_session(get_sender_time_ns(true_ns_));
    EXPECT_GT(session_start_ns_, previous_start_ns);
  }

  void run_ticks(std::int64_t tick_count) {
    for (; tick_count > 0 && !testing::Test::HasFailure(); --tick_count) {
      true_ns_ += kTickNs;
      common_wall_error_ns_ += kTickNs * slew_ppm_ / 1'000'000;
      input_ns_ = std::max(input_ns_, true_ns_ - backlog_ns_);
      const std::int64_t due_ns = std::max(true_ns_ + line_delay_ns_, line_.empty() ? 0 : line_.back().due_ns);
      line_.push_back({due_ns, input_ns_, session_start_ns_,
                       round_down(sender_clock_->get_feed_time_ns(get_sender_time_ns(input_ns_)))});
      exchange_probes();
      receive_messages();
    }
  }

  void exchange_probes() {
    const std::optional<std::int64_t> offset_ns = sender_clock_->get_constant_offset_ns();
    ASSERT_EQ(offset_ns.has_value(), is_probed());
    if (offset_ns && !are_probes_lost_ && true_ns_ >= next_probe_ns_) {
      next_probe_ns_ = true_ns_ + draw(10, 11) * kTickNs;
      const ClockMessage reply{
          .probe_time_ns = get_publisher_time_ns(true_ns_ - kMicrosecondNs - choose({0, probe_delay_ns_})),
          .session_start_ns = session_start_ns_,
          .source_time_ns = round_down(get_sender_time_ns(true_ns_) + *offset_ns)};
      replies_.emplace(true_ns_ + draw(0, probe_delay_ns_), make_clock_sample(reply));
    }
    while (!replies_.empty() && replies_.begin()->first <= true_ns_)
      source_clock_.add_sample(replies_.extract(replies_.begin()).mapped());
  }

  void receive_messages() {
    const std::int64_t now_ns = get_publisher_time_ns(true_ns_);
    source_clock_.poll_wall_clock(now_ns);
    for (; !line_.empty() && line_.front().due_ns <= true_ns_; line_.pop_front()) {
      const Message& message = line_.front();
      const auto session_id = static_cast<std::uint64_t>(message.session_start_ns);
      const std::int64_t true_age_ns = now_ns - get_publisher_time_ns(message.input_ns);
      age_ns_ = now_ns - source_clock_.get_earliest_arrival_ns(session_id, message.feed_time_ns, now_ns);
      ASSERT_GE(age_ns_, true_age_ns) << "true_ns=" << true_ns_;
      if (const SourceClock::Bound bound = source_clock_.get_bound(); bound.session_id == session_id) {
        ASSERT_GE(now_ns - SourceClock::convert_feed_time(config_, bound, message.feed_time_ns), true_age_ns);
      }
    }
  }

  std::mt19937_64 random_;
  TemporaryDirectory directory_;
  ClusterConfig config_;
  std::int64_t true_ns_ = 10 * kSecondNs;
  std::int64_t publisher_drift_ppm_ = 0;
  std::int64_t sender_drift_ppm_ = 0;
  std::int64_t sender_uptime_offset_ns_ = 0;
  std::int64_t common_wall_error_ns_ = 0;
  std::int64_t publisher_wall_error_ns_ = 0;
  std::int64_t sender_wall_error_ns_ = 0;
  std::int64_t slew_ppm_ = 0;
  std::int64_t resolution_ns_ = 1;
  std::int64_t backlog_ns_ = 0;
  std::int64_t line_delay_ns_ = 0;
  std::int64_t probe_delay_ns_ = 0;
  bool are_probes_lost_ = false;

  std::unique_ptr<SessionClock> sender_clock_;
  std::int64_t session_start_ns_ = 0;
  std::int64_t input_ns_ = 0;
  std::deque<Message> line_;
  std::int64_t next_probe_ns_ = 0;
  std::multimap<std::int64_t, SourceClockSample> replies_;  // By the true time of their arrival.

  PublisherClocks clocks_{[this] { return get_publisher_time_ns(true_ns_); },
                          [this] { return get_wall_time_ns() + publisher_wall_error_ns_; }};
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  SourceClock source_clock_{config_, clocks_, *counters_};
  std::int64_t age_ns_ = 0;  // Of the last message.
};

using ClockProperty = testing::TestWithParam<FeedClock>;

TEST_P(ClockProperty, NoAgeIsTooLowAndATimelyFeedRecovers) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ClockWorld world(GetParam(), seed);
    for (int count = 0; count < 8 && !HasFailure(); ++count) world.run_episode();
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, ClockProperty, testing::Values(FeedClock::kProbed, FeedClock::kDeclared),
                         [](const auto& test) { return test.param == FeedClock::kProbed ? "probed" : "declared"; });

}  // namespace
}  // namespace furlong
