// Measures FeedAdmission alone, in nanoseconds an update, with a sink that only counts. The updates are in the cache,
// as those of a received datagram are.

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <vector>

#include "protocol/sequencer/feed_admission.hpp"
#include "scenario/records/process.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSessionStartNs = 1'700'000'000 * kSecondNs;
constexpr std::int64_t kUpdateIntervalNs = 100;
constexpr std::uint64_t kUpdateCount = 20'000'000;
constexpr std::size_t kBufferSize = 2304;  // A multiple of each batch size.

struct CountingSink final : FeedSink {
  void start_session(std::int64_t /*now_ns*/) noexcept override {}
  void apply_gap(std::uint64_t /*next_sequence*/, bool /*is_local*/, std::int64_t /*now_ns*/) noexcept override {
    ++gap_count;
  }
  void apply_updates(const UpdateRun& run, std::int64_t /*origin_time_ns*/) noexcept override {
    update_count += run.updates.size();
  }
  [[nodiscard]] bool needs_snapshot() const noexcept override { return false; }
  void load_snapshot(std::span<const Update> /*updates*/, std::int64_t /*now_ns*/) noexcept override {}
  void confirm_position(std::uint64_t /*next_sequence*/, const FeedTimes& /*times*/) noexcept override {}

  std::uint64_t update_count = 0;
  std::uint64_t gap_count = 0;
};

std::vector<Update> generate_updates() {
  std::mt19937 random(1);
  std::vector<Update> updates(kBufferSize);
  for (Update& update : updates) {
    const auto id = static_cast<std::uint32_t>(random() % 40'000);
    update = random() % 10 == 0 ? make_trade(id, 0, {kPriceScale, 100}) : make_quote(id, 0, {1, 2, 100, 100});
  }
  return updates;
}

double measure_cost_ns(std::span<const Update> updates, std::size_t batch_size) {
  const ClusterConfig config{.feed_clock = FeedClock::kDeclared};
  std::int64_t now_ns = kSecondNs;
  const PublisherClocks clocks{[&] { return now_ns; }, [&] { return kSessionStartNs + now_ns; }};
  StreamState stream;
  Counters counters;
  CountingSink sink;
  FeedAdmission admission(config, clocks, stream, counters, sink);
  std::uint64_t sequence = 1;
  bool is_accepted = true;
  const std::int64_t start_ns = get_time_ns();
  while (sequence <= kUpdateCount) {
    for (std::size_t index = 0; index < updates.size(); index += batch_size, sequence += batch_size) {
      now_ns += static_cast<std::int64_t>(batch_size) * kUpdateIntervalNs;
      const FeedBatch batch{kSessionStartNs, sequence, kSessionStartNs + now_ns, now_ns,
                            updates.subspan(index, batch_size)};
      is_accepted &= admission.admit_batch(batch, now_ns) == PublishResult::kAccepted;
    }
    // As in a running publisher, each call is also checked against the stream's mark.
    stream.feed_session_id = kSessionStartNs;
    stream.feed_mark = admission.make_mark();
  }
  const std::int64_t elapsed_ns = get_time_ns() - start_ns;
  if (!is_accepted || sink.gap_count != 0 || sink.update_count != sequence - 1) {
    throw std::runtime_error(fmt::format("admission failed: admitted_count={} expected_count={} gap_count={}",
                                         sink.update_count, sequence - 1, sink.gap_count));
  }
  return static_cast<double>(elapsed_ns) / static_cast<double>(sink.update_count);
}

int run_benchmark(int /*argument_count*/, char** /*arguments*/) {
  const std::vector<Update> updates = generate_updates();
  for (const std::size_t batch_size : {1, 8, 36, 256}) {
    std::array<double, 5> costs_ns{};
    for (double& cost_ns : costs_ns) cost_ns = measure_cost_ns(updates, batch_size);
    std::ranges::sort(costs_ns);
    fmt::print("batch_size={} median_ns={:.2f} worst_ns={:.2f}\n", batch_size, costs_ns[costs_ns.size() / 2],
               costs_ns.back());
  }
  return 0;
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::run_benchmark, argc, argv); }
