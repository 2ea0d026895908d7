#include "protocol/receiver/clock_prober.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <optional>
#include <utility>
#include "support/message_edits.hpp"

namespace furlong {
namespace {

// The only server has the same clock as the publisher and this host, and answers without delay.
class ClockProberTest : public testing::Test, public DatagramSink {
 protected:
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    std::memcpy(static_cast<void*>(&last_probe.emplace()), batch.bytes.data(), sizeof(ProbeMessage));
    return batch.bytes.size();
  }

  // Polls every millisecond, and returns the number of probes.
  int count_probes(std::int64_t duration_ns, std::int64_t data_age_ns, bool is_answered = true) {
    int probe_count = 0;
    for (const std::int64_t end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += kMillisecondNs) {
      prober.poll(epoch, true, now_ns - data_age_ns, now_ns);
      const std::optional<ProbeMessage> probe = std::exchange(last_probe, std::nullopt);
      if (probe) ++probe_count;
      if (probe && is_answered) answer_probe(*probe);
    }
    return probe_count;
  }

  void answer_probe(const ProbeMessage& probe) {
    StatusMessage status;
    status.header.epoch = epoch;
    status.nonce = probe.nonce;
    status.probe_time_ns = status.publisher_time_ns = probe.send_time_ns;
    status.bound_age_ns = server_bound_age_ns;
    EXPECT_TRUE(prober.on_reply({.host_index = 1, .bytes = encode_unsealed(status)}, epoch, now_ns));
  }

  void SetUp() override { count_probes(kSecondNs, 0); }

  ClusterConfig config{.stream = "prober", .hosts = {{.address = 1}, {.address = 2, .is_recovery = true}}};
  Counters counters{};
  HostContext context{config, 0, *this, counters, 1};
  ServerDirectory servers{context};
  ClockProber prober{context, servers};
  Epoch epoch{1, 1};
  std::int64_t now_ns = kSecondNs;
  std::int64_t server_bound_age_ns = 0;
  std::optional<ProbeMessage> last_probe;
};

TEST_F(ClockProberTest, SendsAPairEvery100MsWhileDataIsFresh) { EXPECT_EQ(count_probes(kSecondNs, 0), 20); }

// A host that has joined from a subnet has no site in the host list, and can take the index of a removed server.
TEST_F(ClockProberTest, AppliesMinLinkDelayToNoReplyFromItsOwnSite) {
  config.view = HostView::kSite;
  config.hosts[0].site = "remote";
  config.link.min_delay_ns = 7 * kMillisecondNs;
  prober.accelerate();
  prober.poll(epoch, true, now_ns, now_ns);
  now_ns += 3 * config.link.min_delay_ns;  // This host's thread pauses before it reads the reply.
  answer_probe(last_probe.value_or(ProbeMessage{}));
  EXPECT_LE(prober.get_estimator().get_bound(now_ns).offset_ns, 0);
}

TEST_F(ClockProberTest, SendsNoPairsIfMaxAgeIsLarge) {
  config.max_age_ns = 50 * kMillisecondNs;
  count_probes(kSecondNs, 0);
  EXPECT_EQ(count_probes(kSecondNs, 0), 10);
}

TEST_F(ClockProberTest, ProbesEvery25MsWhileTheServersOwnBoundIsOld) {
  config.max_age_ns = 50 * kMillisecondNs;
  server_bound_age_ns = 200 * kMillisecondNs;
  count_probes(kSecondNs, 0);
  EXPECT_EQ(count_probes(kSecondNs, 0), 40);
}

TEST_F(ClockProberTest, ProbesEvery25MsWhileDataLooksHalfOfMaxAgeOld) {
  EXPECT_EQ(count_probes(kSecondNs, config.max_age_ns / 2), 40 + 10);
}

TEST_F(ClockProberTest, ProbesEvery25MsAfterSilenceThatIsShorterThanMaxAge) {
  config.max_age_ns = kSecondNs;
  EXPECT_EQ(count_probes(kSecondNs, 15 * kMillisecondNs), 40);
}

TEST_F(ClockProberTest, SendsAPairEvery25MsIfDriftIsLargeAgainstMaxAge) {
  config.max_age_ns = 200 * kMicrosecondNs;
  count_probes(kSecondNs, 0);
  EXPECT_EQ(count_probes(kSecondNs, 0), 2 * 40);
}

TEST_F(ClockProberTest, RepeatsAnUnansweredProbeAfter25Ms) {
  while (count_probes(kMillisecondNs, 0, false) == 0) continue;
  EXPECT_EQ(count_probes(kMillisecondNs, 0, false), 1);
  EXPECT_EQ(count_probes(25 * kMillisecondNs, 0), 1);
}

TEST_F(ClockProberTest, ProbesAtOnceAfterAcceleration) {
  prober.accelerate();
  EXPECT_GE(count_probes(10 * kMillisecondNs, 0), 4);
}

}  // namespace
}  // namespace furlong
