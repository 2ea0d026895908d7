#include "config/config_feed.hpp"

#include <limits>
#include <stdexcept>

#include "config/config.hpp"

namespace furlong {
namespace {

// These only keep a value within its type. validate_feed_config has the limits.
constexpr IntegerRange kAnyCount{0, std::numeric_limits<std::uint32_t>::max()};
constexpr IntegerRange kAnyInteger{0, std::numeric_limits<std::int64_t>::max()};
constexpr IntegerRange kAnyDuration{0, 1'000'000'000 * kSecondNs};
constexpr ValueRange<double> kAnyNumber{0, 1e12};

void read_generator(ConfigTable& table, GeneratorConfig& generator) {
  table.read_integer("seed", generator.seed, kAnyInteger);
  table.read_integer("instrument_count", generator.instrument_count, kAnyCount);
  table.read_strings("symbol_roots", generator.symbol_roots);
  table.read_duration("duration", generator.duration_ns, kAnyDuration);
  table.read_integer("update_count", generator.update_count, kAnyInteger);
  table.read_number("rate", generator.rate, kAnyNumber);
  table.read_number("burst_rate", generator.burst_rate, kAnyNumber);
  table.read_duration("burst_period", generator.burst_period_ns, kAnyDuration);
  table.read_duration("burst_duration", generator.burst_duration_ns, kAnyDuration);
  table.read_number("burstiness", generator.burstiness, kAnyNumber);
  table.read_integer("updates_per_instant", generator.updates_per_instant, kAnyCount);
  table.read_number("zipf_exponent", generator.zipf_exponent, kAnyNumber);
  table.read_duration("hot_set_period", generator.hot_set_period_ns, kAnyDuration);
  table.read_number("dormant_fraction", generator.dormant_fraction, kAnyNumber);
  table.read_number("trade_fraction", generator.trade_fraction, kAnyNumber);
  table.read_number("halts_per_second", generator.halts_per_second, kAnyNumber);
  table.read_duration("halt_duration", generator.halt_duration_ns, kAnyDuration);
  table.read_number("listings_per_second", generator.listings_per_second, kAnyNumber);
  table.read_integer("max_listing_count", generator.max_listing_count, kAnyCount);
}

void read_replay(ConfigTable& table, FeedConfig& feed) {
  table.read_path("path", feed.path);
  table.read_number("size_scale", feed.csv.size_scale, {0, 1e18});
  table.read_string("symbol", feed.csv.symbol);
  table.read_boolean("keep_row_order", feed.csv.keep_row_order);
  table.read_number("speed", feed.speed, kAnyNumber);
  table.read_duration("replay_duration", feed.replay_duration_ns, kAnyDuration);
  std::int64_t refresh_cycle_ns = 0;
  table.read_duration("refresh_cycle", refresh_cycle_ns, kAnyDuration);
  if (table.has_key("refresh_cycle")) feed.refresh_cycle_ns = refresh_cycle_ns;
  table.read_duration("start_time", feed.start_time_ns, kAnyDuration);
}

void read_lines(ConfigTable& table, FeedConfig& feed) {
  table.read_endpoint("line_a", feed.line_a);
  table.read_endpoint("line_b", feed.line_b);
  table.read_string("line_a_interface", feed.line_a_interface);
  table.read_string("line_b_interface", feed.line_b_interface);
  table.read_addresses("sender_addresses", feed.sender_addresses);
  table.read_duration("hold_timeout", feed.hold_timeout_ns, kAnyDuration);
  if (table.has_key("session_file")) table.read_path("session_file", feed.session_file.emplace());
}

}  // namespace

bool is_linked_feed(ConfigTable table) {
  bool is_linked = false;
  table.read_choice("source", is_linked, {{"udp", false}, {"file", false}, {"generator", false}, {"linked", true}});
  if (is_linked) table.reject_unknown_own_keys();
  return is_linked;
}

FeedConfig read_feed(ConfigTable table, std::uint32_t max_instruments) {
  using enum FeedSourceKind;
  FeedConfig feed;
  table.read_choice("source", feed.source, {{"generator", kGenerator}, {"file", kFile}, {"udp", kUdp}});
  const auto read_keys = [&table](auto read_function, auto& values) {
    const std::size_t key_count = table.count_read_keys();
    read_function(table, values);
    return table.count_read_keys() > key_count;
  };
  const bool has_line_key = read_keys(read_lines, feed);
  read_replay(table, feed);
  feed.has_generator_key = read_keys(read_generator, feed.generator);
  table.reject_unknown_keys();
  if (feed.source != kUdp && table.has_key("line_a")) table.reject_value("line_a", R"(requires source = "udp")");
  // Synthetic prices are never a default: the table selects them by `source` or by the generator's own keys.
  if (has_line_key || !feed.has_generator_key)
    table.require_key("source", R"(expected "udp", "file", "generator" or "linked")");
  try {
    validate_feed_config(feed, max_instruments);
  } catch (const std::invalid_argument& error) {
    const std::string_view message = error.what();  // It starts with "feed.KEY ".
    const std::string_view qualified_key = message.substr(0, message.find(' '));
    throw ConfigError(
        fmt::format("{}: {}", table.get_location(qualified_key.substr(qualified_key.find('.') + 1)), message));
  }
  return feed;
}

}  // namespace furlong
