#include "feed/feed_factory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <system_error>

#include "feed/expiring_trace.hpp"
#include "feed/files/event_ends.hpp"
#include "feed/files/read_ahead_trace.hpp"
#include "feed/files/trace_filters.hpp"
#include "feed/generator/generator.hpp"
#include "feed/live/udp_source.hpp"
#include "feed/partition_router.hpp"
#include "feed/refreshing_trace.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::size_t kReadAheadBlockCount = 384;      // 1.5M updates, or 72 MiB.
constexpr std::size_t kMaxLookaheadCount = 1U << 21U;  // 96 MiB.

struct MeasuredTrace {
  std::unique_ptr<Trace> trace;
  std::int64_t duration_ns = 0;
  std::uint32_t instrument_count = 0;
  bool may_be_stale = false;
};

// A replay decodes the files twice, so that no bad row interrupts it. So does a conversion that needs their duration.
MeasuredTrace measure_files(const FeedConfig& config, std::span<const InputFile> files, FileOptions options,
                            TraceUse use) {
  MeasuredTrace result;
  const auto pipe = std::ranges::find_if_not(files, &InputFile::can_reopen);
  if (pipe != files.end() && config.replay_duration_ns != 0) {
    pipe->throw_error("replay_duration needs the input's duration, which a pipe does not tell; use speed");
  }
  result.may_be_stale = pipe != files.end();
  if (pipe == files.end() && (use != TraceUse::kConversion || config.replay_duration_ns != 0)) {
    visit_trace(*open_files(files, options), [&](std::int64_t time_ns, const Update& update) {
      result.duration_ns = time_ns;
      result.may_be_stale |= update.kind == kStaleMarker;
      if (update.instrument_id < options.max_instruments)
        result.instrument_count = std::max(result.instrument_count, update.instrument_id + 1);
    });
    options.report_warning = FileOptions{}.report_warning;
  }
  result.trace = open_files(files, options);
  return result;
}

MeasuredTrace make_generator(GeneratorConfig config, std::uint32_t max_instruments) {
  if (config.instrument_count > max_instruments) {
    throw std::invalid_argument(fmt::format("feed.instrument_count = {} exceeds max_instruments = {}",
                                            config.instrument_count, max_instruments));
  }
  config.max_listing_count = std::min(config.max_listing_count, max_instruments - config.instrument_count);
  return {std::make_unique<Generator>(config), config.duration_ns, config.instrument_count + config.max_listing_count};
}

std::int64_t get_refresh_cycle_ns(const FeedConfig& config) {
  return config.refresh_cycle_ns.value_or(config.source == FeedSourceKind::kUdp ? kDefaultRefreshCycleNs : 0);
}

MeasuredTrace apply_speed(MeasuredTrace input, const FeedConfig& config) {
  double speed = config.speed;
  if (config.replay_duration_ns != 0 && input.duration_ns != 0) {
    speed = static_cast<double>(input.duration_ns) / static_cast<double>(config.replay_duration_ns);
  }
  input.trace = scale_trace(std::move(input.trace), speed);
  return input;
}

MeasuredTrace add_refresh_cycle(MeasuredTrace input, const FeedConfig& config, TraceUse use) {
  if (get_refresh_cycle_ns(config) == 0) return input;
  input.trace = std::make_unique<RefreshingTrace>(std::move(input.trace), get_refresh_cycle_ns(config),
                                                  input.instrument_count, use == TraceUse::kEndlessReplay);
  return input;
}

MeasuredTrace open_file_input(const FeedConfig& config, std::span<const InputFile> files, FileOptions options,
                              TraceUse use, std::int64_t max_age_ns) {
  validate_feed_config(config, options.max_instruments);
  options.user_kind_count = config.user_kind_count;
  options.book_depth = config.book_depth;
  options.csv = config.csv;
  options.report_warning = [](std::string_view message) { get_logger()->warn(message); };
  MeasuredTrace input = measure_files(config, files, options, use);
  const bool is_replay = use != TraceUse::kConversion;
  const bool is_live_feed = is_replay || get_refresh_cycle_ns(config) != 0;
  if (is_live_feed) input.trace = complete_event_ends(std::move(input.trace));
  input = apply_speed(std::move(input), config);
  if (is_live_feed) input.trace = flatten_snapshots(std::move(input.trace));
  if (is_replay) {
    if (input.may_be_stale)
      input.trace = std::make_unique<ExpiringTrace>(std::move(input.trace), max_age_ns, kMaxLookaheadCount);
    auto trace = std::make_unique<ReadAheadTrace>(std::move(input.trace), kReadAheadBlockCount);
    trace->wait_until_full();
    input.trace = std::move(trace);
  }
  return add_refresh_cycle(std::move(input), config, use);
}

MeasuredTrace open_input(const FeedConfig& config, std::uint32_t max_instruments, TraceUse use,
                         std::int64_t max_age_ns) try {
  if (!config.path.empty()) {
    return open_file_input(config, find_input_files({&config.path, 1}), {.max_instruments = max_instruments}, use,
                           max_age_ns);
  }
  validate_feed_config(config, max_instruments);
  return add_refresh_cycle(apply_speed(make_generator(config.generator, max_instruments), config), config, use);
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format("feed.path = {}", error.what()));
}

}  // namespace

std::unique_ptr<Trace> make_file_trace(const FeedConfig& config, std::span<const InputFile> files, FileOptions options,
                                       TraceUse use, std::int64_t max_age_ns) {
  return open_file_input(config, files, std::move(options), use, max_age_ns).trace;
}

std::unique_ptr<Trace> make_trace(const FeedConfig& config, std::uint32_t max_instruments, TraceUse use,
                                  std::int64_t max_age_ns) {
  return open_input(config, max_instruments, use, max_age_ns).trace;
}

std::unique_ptr<PacedSource> make_paced_source(const FeedConfig& config, std::uint32_t max_instruments,
                                               std::int64_t max_age_ns) {
  MeasuredTrace input = open_input(config, max_instruments, TraceUse::kReplay, max_age_ns);
  return std::make_unique<PacedSource>(std::move(input.trace), PacingOptions{.start_time_ns = config.start_time_ns});
}

std::uint32_t get_feed_id_limit(const FeedConfig& config, const ClusterConfig& cluster) noexcept {
  return cluster.is_partition() ? PartitionRouter::sum_id_limits(config.partition_id_limits) : cluster.max_instruments;
}

std::unique_ptr<Trace> make_stream_trace(const FeedConfig& config, const ClusterConfig& cluster, TraceUse use) {
  std::unique_ptr<Trace> trace = make_trace(config, get_feed_id_limit(config, cluster), use, cluster.max_age_ns);
  if (!cluster.is_partition()) return trace;
  return select_partition(std::move(trace), {cluster.partition_rule, config.partition_id_limits},
                          cluster.partition_index);
}

std::unique_ptr<FeedSource> make_feed_source(const FeedConfig& config, const ClusterConfig& cluster,
                                             const HostConfig& host, Counters* counters) {
  if (config.source != FeedSourceKind::kUdp) {
    return std::make_unique<PacedSource>(make_stream_trace(config, cluster, TraceUse::kReplay),
                                         PacingOptions{.start_time_ns = config.start_time_ns});
  }
  validate_feed_config(config, get_feed_id_limit(config, cluster));
  return std::make_unique<UdpSource>(config, cluster, host, counters);
}

}  // namespace furlong
