#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/csv_options.hpp"
#include "transport/transport.hpp"

namespace furlong {

// The members are named as the keys of the [feed] table, where a duration has no _ns suffix.
struct GeneratorConfig {
  std::uint64_t seed = 1;
  std::uint32_t instrument_count = 40'000;
  std::vector<std::string> symbol_roots = {"SYM"};  // Instruments take them in turn, each followed by its id.
  std::int64_t duration_ns = 0;                     // 0: no limit.
  std::uint64_t update_count = 0;                   // 0: no limit.

  double rate = 2'000'000;              // Updates per second outside the burst intervals.
  double burst_rate = 0;                // Updates per second inside them. 0: no burst intervals.
  double min_opening_rate = 2'000'000;  // An option of `convert`, and no key.
  std::int64_t burst_period_ns = kSecondNs;
  std::int64_t burst_duration_ns = 100 * kMillisecondNs;  // The last part of each period.
  // 0 to 0.9. The spacing of updates varies by this fraction at each of three timescales. 0: evenly spaced.
  double burstiness = 0.3;
  std::uint32_t updates_per_instant = 1;  // This many consecutive updates share one scheduled time.

  double zipf_exponent = 1;
  std::int64_t hot_set_period_ns = 250 * kMillisecondNs;  // How often the popularity ranks move. 0: never.
  double dormant_fraction = 0.1;                          // Instruments with no update after their opening quote.
  double trade_fraction = 0.1;                            // Events that are a trade and the quote that it causes.
  double halts_per_second = 20;
  std::int64_t halt_duration_ns = 200 * kMillisecondNs;
  double listings_per_second = 10;  // Mid-day definitions, with ids from instrument_count up.
  std::uint32_t max_listing_count = 1000;
  std::uint32_t book_depth = 0;  // The stream's, which is a key outside this table.
};

// Of a live feed. It is no duration: RefreshCycle then derives the period from the number of instruments and the rate.
inline constexpr std::int64_t kDefaultRefreshCycleNs = -1;

enum class FeedSourceKind : std::uint8_t { kGenerator, kFile, kUdp };

// The [feed] table. With kUdp, the generator and file keys describe what `furlong feed` sends.
struct FeedConfig {
  FeedSourceKind source = FeedSourceKind::kGenerator;
  GeneratorConfig generator;
  bool has_generator_key = false;  // Synthetic prices are never a default.

  std::string path;                                // A binary feed file, feed CSV, DBN file or recording, or a pattern.
  std::uint32_t user_kind_count = 0;               // The stream's, which is a key outside this table.
  std::uint32_t book_depth = 0;                    // The same.
  std::vector<std::uint32_t> partition_id_limits;  // Each partition's max_instruments. Empty with one partition.
  CsvOptions csv = CsvOptions();
  double speed = 1;                     // Scheduled times are divided by this factor.
  std::int64_t replay_duration_ns = 0;  // Nonzero: replaces `speed`, so that the file takes this long.
  // The period in which every instrument is restated. 0: no refresh. Default: one second for kUdp, else no refresh.
  std::optional<std::int64_t> refresh_cycle_ns;
  std::int64_t start_time_ns = 0;  // The get_time_ns() of scheduled time 0. 0: when the source is started.

  // A multicast group, one publisher's address, or 0.0.0.0 for the address of each publisher host. Port 0: no line.
  Endpoint line_a;
  Endpoint line_b;
  std::string line_a_interface;  // Empty: the one that has the host's address.
  std::string line_b_interface;
  std::vector<std::uint32_t> sender_addresses;        // Datagrams from any other address are dropped.
  std::int64_t hold_timeout_ns = 2 * kMillisecondNs;  // How long a missing datagram may be late on both lines.
  std::optional<std::string> session_file;            // Where a sender keeps its last session start.
};

// Throw std::invalid_argument with the key, its value and the allowed range.
void validate_generator_config(const GeneratorConfig& config);
void validate_feed_config(const FeedConfig& config, std::uint32_t max_instruments);

}  // namespace furlong
