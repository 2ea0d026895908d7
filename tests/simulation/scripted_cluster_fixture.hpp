#pragma once

#include <gtest/gtest.h>

#include "furlong/subscriber.hpp"
#include "simulation/host.hpp"

namespace furlong::simulation {

// Publishers with linked handlers whose every call the test makes, and one plain host with a reader.
class ScriptedClusterFixture : public testing::Test {
 protected:
  static constexpr std::uint32_t kPrimary = 0;
  static constexpr std::uint32_t kStandby = 1;
  static constexpr std::uint32_t kAllHosts = Impairment::kAll;
  static constexpr std::int64_t kNeverNs = 1000 * kSecondNs;
  static constexpr std::int64_t kStepNs = 100 * kMicrosecondNs;

  explicit ScriptedClusterFixture(std::uint32_t publisher_count = 2, std::int64_t max_age_ns = 20 * kMillisecondNs,
                                  std::int64_t takeover_timeout_ns = 20 * kMillisecondNs)
      : config_{.stream = "simulation", .max_instruments = 16, .max_age_ns = max_age_ns} {
    config_.feed_clock = FeedClock::kDeclared;
    config_.takeover_timeout_ns = takeover_timeout_ns;
    config_.reorder_window_updates = config_.retained_feed_updates = 1U << 14U;
    for (std::uint32_t index = 0; index <= publisher_count; ++index) {
      const bool is_publisher = index < publisher_count;
      config_.hosts.push_back({.address = 0x0A00'0001 + index,
                               .is_publisher = is_publisher,
                               .is_recovery = is_publisher,
                               .ring_slots = 1U << 14U});
    }
    for (std::uint32_t index = 0; index <= publisher_count; ++index)
      hosts_.emplace_back(std::make_unique<Host>(config_, index, network_, random_, 1))->step(0);
    reader_time_ns_ = hosts_.back()->read_time_ns();
    const SubscriberOptions options{
        .stream = "simulation", .symbols = {"IBM"}, .clock = []() noexcept { return reader_time_ns_; }};
    subscriber_ = std::make_unique<Subscriber>(options, hosts_.back()->make_provider());
  }

  [[nodiscard]] static Update make_bid(std::int64_t price) { return make_quote(0, 1, {price, price + 1, 1, 1}); }
  [[nodiscard]] static std::vector<Update> make_opening(std::int64_t bid_price) {
    return {make_definition(0, 1, Symbol::parse("IBM").value_or(Symbol{})), make_status(0, 1, TradingStatus::kTrading),
            make_bid(bid_price)};
  }

  void publish_to_hosts(auto message, std::uint32_t host_mask = kAllHosts) {
    for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
      if ((host_mask >> index & 1U) == 0 || !hosts_[index]->can_publish()) continue;
      message.arrival_time_ns = hosts_[index]->read_time_ns();
      hosts_[index]->publish(message);
    }
  }
  void send_message(const std::vector<Update>& updates, std::uint32_t host_mask = kAllHosts) {
    publish_to_hosts(FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_, 0, updates}, host_mask);
  }
  void send_heartbeat(std::uint32_t host_mask = kAllHosts, std::int64_t delay_ns = 0) {
    publish_to_hosts(FeedHeartbeat{kWallOriginNs, next_sequence_, kWallOriginNs + now_ns_ - delay_ns}, host_mask);
  }
  PublishResult load_snapshot(std::uint32_t host_index, const std::vector<Update>& updates) {
    return hosts_[host_index]->publish(FeedSnapshot{kWallOriginNs, next_sequence_, updates});
  }
  void send_heartbeats_for(std::int64_t duration_ns, std::uint32_t host_mask = kAllHosts) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      send_heartbeat(host_mask);
  }
  // Sends the opening once a millisecond, so that the bid is valid after any feed gap.
  void send_openings_for(std::int64_t duration_ns, std::int64_t bid_price) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      send_message(make_opening(bid_price));
  }
  // Sends `update` once a millisecond.
  void send_updates_for(std::int64_t duration_ns, const Update& update) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      send_message({update});
  }
  // Afterwards kPrimary is active, and the other publishers are ready.
  void open_session() {
    send_message(make_opening(100));
    send_updates_for(500 * kMillisecondNs, make_bid(100));
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_TRUE(get_publisher(kStandby).is_ready());
    ASSERT_EQ(get_fresh_bid(), 100);
    reader_.gap_count = 0;
  }

  void run_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns;) {
      now_ns_ += kStepNs;
      for (const auto& host : hosts_) host->set_time(now_ns_);
      for (const auto& host : hosts_) {
        network_.advance(now_ns_, [&](const Packet& packet) { hosts_[packet.host_index]->deliver(packet); });
        host->step(now_ns_);
      }
      if (reader_time_ns_ > hosts_.back()->read_time_ns()) continue;  // Its callbacks still run.
      reader_time_ns_ = hosts_.back()->read_time_ns();
      subscriber_->poll(reader_);
    }
  }
  void drop_datagrams(std::uint32_t source_mask, std::uint32_t destination_mask, std::int64_t duration_ns) {
    network_.impair({now_ns_ + duration_ns, source_mask, destination_mask, Impairment::kAll, 100});
  }
  void crash_host(std::uint32_t host_index) {
    hosts_[host_index]->crash_writer(kNeverNs);
    hosts_[host_index]->crash_server(kNeverNs);
  }

  [[nodiscard]] PublisherCore& get_publisher(std::uint32_t host_index) const {
    return *hosts_[host_index]->get_publisher();
  }
  // 0 if the reader has none.
  [[nodiscard]] std::int64_t get_fresh_bid() const {
    return subscriber_->get_fresh_quote(InstrumentHandle{0}).value_or(Quote{}).bid_price;
  }

  struct Reader {
    std::int64_t callback_duration_ns = 0;
    std::uint64_t gap_count = 0;
    std::function<void(const Update&, const Delivery&)> observe_update;

    void on_update(const Update& update, const Delivery& delivery) const {
      if (observe_update) observe_update(update, delivery);
      reader_time_ns_ += callback_duration_ns;
    }
    void on_gap(const Gap& /*gap*/) { ++gap_count; }
  };

  ClusterConfig config_;
  Random random_{1};
  Network network_{config_, random_};
  std::vector<std::unique_ptr<Host>> hosts_;
  std::unique_ptr<Subscriber> subscriber_;
  Reader reader_;
  std::int64_t now_ns_ = 0;
  std::uint64_t next_sequence_ = 1;

 private:
  static inline std::int64_t reader_time_ns_ = 0;
};

}  // namespace furlong::simulation
