#include "feed/feed_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string_view>

#include "feed/files/csv_file.hpp"
#include "feed/trace.hpp"

namespace furlong {
namespace {

constexpr double kMaxRate = 1e9;
constexpr std::int64_t kMaxPeriodNs = 86'400 * kSecondNs;

template <typename Value>
void require_range(std::string_view key, Value value, std::type_identity_t<Value> minimum,
                   std::type_identity_t<Value> maximum, std::string_view unit = "") {
  if (value >= minimum && value <= maximum) return;
  throw std::invalid_argument(fmt::format("feed.{0} = {1}{4} is out of range: it must be {2}{4} to {3}{4}", key, value,
                                          minimum, maximum, unit));
}

void validate_schedule(const GeneratorConfig& config) {
  require_range("duration", config.duration_ns, 0, kMaxScheduledTimeNs, "ns");
  require_range("rate", config.rate, 1, kMaxRate);
  require_range("min_opening_rate", config.min_opening_rate, 1, kMaxRate);
  require_range("burstiness", config.burstiness, 0, 0.9);
  require_range("updates_per_instant", config.updates_per_instant, 1, 1U << 20U);
  if (config.burst_rate == 0) return;
  require_range("burst_rate", config.burst_rate, 1, kMaxRate);
  require_range("burst_period", config.burst_period_ns, 100 * kMicrosecondNs, kMaxPeriodNs, "ns");
  require_range("burst_duration", config.burst_duration_ns, 1, config.burst_period_ns - 1, "ns");
}

void validate_lines(const FeedConfig& config) {
  if (config.line_a.port == 0) {
    throw std::invalid_argument(R"(feed.line_a is missing: source = "udp" needs line_a = "ADDRESS:PORT")");
  }
  if (config.line_a == config.line_b) {
    throw std::invalid_argument("feed.line_b equals feed.line_a: give it another address or port, or remove it");
  }
  if (config.sender_addresses.empty()) {
    throw std::invalid_argument(
        R"(feed.sender_addresses is empty: source = "udp" needs the addresses from which the feed is sent)");
  }
  require_range("hold_timeout", config.hold_timeout_ns, 0, kSecondNs, "ns");
}

}  // namespace

void validate_generator_config(const GeneratorConfig& config) {
  validate_schedule(config);
  require_range("instrument_count", config.instrument_count, 1, kMaxFeedInstruments);
  const auto is_valid_root = [](const std::string& root) {
    return root.size() <= 16 && root.find_last_not_of("0123456789") + 1 == root.size();
  };
  if (config.symbol_roots.empty() || !std::ranges::all_of(config.symbol_roots, is_valid_root))
    throw std::invalid_argument("feed.symbol_roots must be one or more texts of up to 16 bytes that end in no digit");
  require_range("max_listing_count", config.max_listing_count, 0, kMaxFeedInstruments);
  require_range("book_depth", config.book_depth, 0, kMaxBookDepth);
  require_range("zipf_exponent", config.zipf_exponent, 0, 4);
  if (config.hot_set_period_ns != 0) {
    require_range("hot_set_period", config.hot_set_period_ns, kMillisecondNs, kMaxPeriodNs, "ns");
  }
  require_range("dormant_fraction", config.dormant_fraction, 0, 0.99);
  require_range("trade_fraction", config.trade_fraction, 0, 1);
  require_range("halts_per_second", config.halts_per_second, 0, 1e5);
  require_range("halt_duration", config.halt_duration_ns, 1, kMaxPeriodNs, "ns");
  require_range("listings_per_second", config.listings_per_second, 0, 1e5);
}

void validate_feed_config(const FeedConfig& config, std::uint32_t max_instruments) {
  if (config.source == FeedSourceKind::kUdp) validate_lines(config);
  if (config.source == FeedSourceKind::kFile && config.path.empty()) {
    throw std::invalid_argument(R"(feed.path is missing: source = "file" needs the path of a feed file)");
  }
  if (config.source == FeedSourceKind::kGenerator && !config.path.empty()) {
    throw std::invalid_argument(R"(feed.path is set, but the source is the generator: add source = "file")");
  }
  static_cast<void>(get_size_scale_digits(config.csv.size_scale, "feed.size_scale"));
  require_range("speed", config.speed, 1e-6, 1e9);
  require_range("replay_duration", config.replay_duration_ns, 0, kMaxScheduledTimeNs, "ns");
  require_range("start_time", config.start_time_ns, 0, kMaxScheduledTimeNs, "ns");
  if (config.refresh_cycle_ns.value_or(0) != 0) {
    require_range("refresh_cycle", config.refresh_cycle_ns.value_or(0), kMillisecondNs, kMaxPeriodNs, "ns");
  }
  if (config.replay_duration_ns != 0 && (config.speed != 1 || config.path.empty())) {
    throw std::invalid_argument("feed.replay_duration needs feed.path and excludes feed.speed");
  }
  validate_generator_config(config.generator);
  if (config.source == FeedSourceKind::kGenerator && config.generator.instrument_count > max_instruments) {
    throw std::invalid_argument(fmt::format("feed.instrument_count = {} exceeds max_instruments = {}",
                                            config.generator.instrument_count, max_instruments));
  }
}

}  // namespace furlong
