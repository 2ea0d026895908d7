#pragma once

#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {

inline void keep_config(ClusterConfig& /*config*/) {}

// The feed has no refresh cycle, so state that a failover loses stays lost.
template <void (*EditConfig)(ClusterConfig&) = keep_config, FaultKind... Kinds>
class FailoverFixture : public ClusterFixture {
 protected:
  static constexpr std::int64_t kNeverNs = 1000 * kSecondNs;

  FailoverFixture() : ClusterFixture(make_edited_config(), {FaultKind::kNoRefresh, Kinds...}) {}

  [[nodiscard]] auto get_plain_readers() const {
    return std::span(world_.readers).subspan(std::size_t{kFirstPlainHost} * World::kReadersPerHost);
  }
  [[nodiscard]] std::uint64_t count_gaps() const {
    std::uint64_t gap_count = 0;
    for (const auto& reader : get_plain_readers()) gap_count += reader->get_gap_count();
    return gap_count;
  }
  [[nodiscard]] bool are_plain_readers_live(const Epoch& minimum_epoch) const {
    return std::ranges::all_of(get_plain_readers(), [&](const auto& reader) {
      return reader->get_status() == Status::kLive && reader->get_epoch() >= minimum_epoch;
    });
  }
  // Returns the time that it took.
  std::int64_t wait_until_live(const Epoch& minimum_epoch) {
    const std::int64_t start_ns = world_.now_ns;
    while (!are_plain_readers_live(minimum_epoch) && world_.now_ns - start_ns < kSecondNs) world_.step();
    return world_.now_ns - start_ns;
  }

  void expect_settled_on(std::uint32_t host_index) const {
    EXPECT_EQ(world_.find_settled_epoch(), world_.hosts[host_index]->get_active_epoch()) << world_.log;
  }
  // It starts after max_age.
  void expect_nothing_fresh_for(std::int64_t duration_ns) {
    world_.run_for(world_.config.max_age_ns + kMillisecondNs);
    const std::uint64_t fresh_answer_count = world_.truth.fresh_answer_count;
    world_.run_for(duration_ns);
    EXPECT_EQ(world_.truth.fresh_answer_count, fresh_answer_count) << world_.log;
  }
  void expect_complete_state() const {
    for (const auto& reader : world_.readers) reader->check_completeness(0, "a field is invalid");
  }

  void request_handover(std::uint32_t host_index) {
    Host& host = *world_.hosts[host_index];
    host.get_publisher()->request_handover(host.get_local_time_ns(world_.now_ns));
  }
  void isolate_host(std::uint32_t host_index, std::int64_t duration_ns) {
    const std::uint32_t mask = 1U << host_index;
    world_.network.impair({world_.now_ns + duration_ns, mask, ~mask, Impairment::kAll, 100});
    world_.network.impair({world_.now_ns + duration_ns, ~mask, mask, Impairment::kAll, 100});
  }
  void delay_feed(std::uint32_t host_index, std::int64_t delay_ns) {
    world_.feed_lines[host_index].base_delay_ns = delay_ns;
  }
  void lose_feed_messages(std::uint32_t host_index) {
    world_.burst_size = 5;
    world_.burst_end_ns = world_.feed_lines[host_index].loss_end_ns = world_.now_ns + kMillisecondNs;
    world_.feed_lines[host_index].loss_percent = 100;
  }

 private:
  static ClusterConfig make_edited_config() {
    ClusterConfig config = make_config();
    EditConfig(config);
    return config;
  }
};

}  // namespace furlong::simulation
