// How long a change of prefix keeps a subscriber from reading, in a large universe. The writer and the subscriber run
// in turn on one thread.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "furlong/subscriber.hpp"
#include "market.hpp"

namespace furlong::bench {
namespace {

constexpr std::int64_t kUpdateIntervalNs = 500;

class PrefixChanger {
 public:
  PrefixChanger(std::uint32_t instrument_count, std::uint32_t partition_count)
      : market_(instrument_count, partition_count, kMillisecondNs) {}

  void change_prefix(const std::string& removed_prefix, const std::string& added_prefix) {
    while (subscriber_.get_status() != Status::kLive || status_ != Status::kLive) poll();
    stale_count_ = added_count_ = 0;
    const std::int64_t start_ns = get_time_ns();
    if (!removed_prefix.empty()) subscriber_.unsubscribe_prefix(removed_prefix);
    const std::int64_t removed_ns = get_time_ns();
    subscriber_.subscribe_prefix(added_prefix);
    std::int64_t longest_poll_ns = get_time_ns() - removed_ns;
    while (subscriber_.has_pending_additions()) longest_poll_ns = std::max(longest_poll_ns, poll());
    const std::int64_t end_ns = get_time_ns();
    poll();
    fmt::print(
        "prefix={:3} added_count={:<6} removal_us={:<5} addition_us={:<6} longest_poll_us={:<6} stale_count={}\n",
        added_prefix, added_count_, (removed_ns - start_ns) / kMicrosecondNs, (end_ns - removed_ns) / kMicrosecondNs,
        longest_poll_ns / kMicrosecondNs, stale_count_);
  }
  void on_snapshot(const Snapshot& snapshot) noexcept { added_count_ += snapshot.changed_instruments.size(); }
  void on_status(Status status) noexcept {
    status_ = status;
    stale_count_ += status != Status::kLive ? 1 : 0;
  }

 private:
  // Writes the updates that are due, and returns the duration of one poll.
  std::int64_t poll() {
    const std::int64_t now_ns = get_time_ns();
    for (origin_time_ns_ = std::max(origin_time_ns_, now_ns - 10 * kMillisecondNs); origin_time_ns_ < now_ns;
         origin_time_ns_ += kUpdateIntervalNs) {
      market_.append_quote(origin_time_ns_);
    }
    market_.commit();
    const std::int64_t start_ns = get_time_ns();
    subscriber_.poll(*this);
    return get_time_ns() - start_ns;
  }

  Market market_;
  Subscriber subscriber_{{.stream = "bench", .directory = market_.get_directory(), .prefixes = {"ZZZ0"}}};
  std::int64_t origin_time_ns_ = 0;
  Status status_ = Status::kStale;
  std::size_t added_count_ = 0;
  std::size_t stale_count_ = 0;
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  CLI::App app("Replaces a subscriber's prefix by each of the given ones in turn, at 2M updates/s");
  std::uint32_t instrument_count = 1'500'000;
  std::uint32_t partition_count = 1;
  std::vector<std::string> prefixes{"SPX", "QQ", "A", "B", "C", "A", "IBM"};
  app.option_defaults()->always_capture_default();
  app.add_option("prefixes", prefixes, "One to three capital letters each. Three and a 0 need one partition");
  app.add_option("--partitions", partition_count);
  app.add_option("--instruments", instrument_count)->check(CLI::Range(1U, furlong::kMaxInstrumentLimit));
  CLI11_PARSE(app, argument_count, arguments);
  furlong::bench::PrefixChanger changer(instrument_count, partition_count);
  for (std::string previous; const std::string& prefix : prefixes)
    changer.change_prefix(std::exchange(previous, prefix), prefix);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", arguments[0], error.what());
  return 1;
}
