#include "feed/feed_factory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "feed/binary_file.hpp"
#include "feed/generator.hpp"
#include "feed/refreshing_trace.hpp"

namespace furlong {
namespace {

struct PlayableTrace {
  std::unique_ptr<Trace> trace;
  std::int64_t duration_ns = 0;
};

// Formats other than the binary one are decoded into memory, so that neither a bad row nor decoding time can
// interrupt the replay.
PlayableTrace load_file(const std::string& path, std::uint32_t max_instruments) {
  const InputFile file = map_input_file(path);
  if (file.starts_with(kBinaryFeedMagic)) {
    auto trace = std::make_unique<BinaryFileTrace>(file, max_instruments);
    const std::int64_t duration_ns = trace->get_header().duration_ns;
    return {std::move(trace), duration_ns};
  }
  TraceBlock block;
  visit_trace(*open_trace(file, max_instruments),
              [&](std::int64_t time_ns, const Update& update) { block.append(time_ns, update); });
  const std::int64_t duration_ns = block.times_ns.empty() ? 0 : block.times_ns.back();
  return {std::make_unique<BufferedTrace>(std::move(block)), duration_ns};
}

PlayableTrace make_generator(GeneratorConfig config, std::uint32_t max_instruments) {
  if (config.instrument_count > max_instruments) {
    throw std::invalid_argument(fmt::format("feed.instrument_count = {} exceeds max_instruments = {}",
                                            config.instrument_count, max_instruments));
  }
  config.max_listing_count = std::min(config.max_listing_count, max_instruments - config.instrument_count);
  return {std::make_unique<Generator>(config), config.duration_ns};
}

}  // namespace

std::unique_ptr<Trace> open_trace(const InputFile& file, std::uint32_t max_instruments) {
  return std::make_unique<BinaryFileTrace>(file, max_instruments);
}

std::unique_ptr<PacedSource> make_paced_source(const FeedConfig& config, std::uint32_t max_instruments,
                                               bool is_refresh_endless) {
  validate_feed_config(config, max_instruments);
  auto [trace, duration_ns] =
      config.path.empty() ? make_generator(config.generator, max_instruments) : load_file(config.path, max_instruments);
  double speed = config.speed;
  if (config.replay_duration_ns != 0 && duration_ns != 0) {
    speed = static_cast<double>(duration_ns) / static_cast<double>(config.replay_duration_ns);
  }
  const std::int64_t cycle_ns = config.refresh_cycle_ns.value_or(config.source == FeedSourceKind::kUdp ? kSecondNs : 0);
  if (cycle_ns != 0) {
    const double trace_cycle_ns = std::clamp<double>(static_cast<double>(cycle_ns) * speed, 1, kMaxScheduledTimeNs);
    trace = std::make_unique<RefreshingTrace>(std::move(trace), static_cast<std::int64_t>(trace_cycle_ns),
                                              max_instruments, is_refresh_endless);
  }
  return std::make_unique<PacedSource>(std::move(trace), PacingOptions{speed, config.session_id, config.start_time_ns});
}

std::unique_ptr<FeedSource> make_feed_source(const FeedConfig& config, const ClusterConfig& cluster,
                                             const HostConfig& /*host*/, Counters* /*counters*/) {
  if (config.source == FeedSourceKind::kUdp) throw std::invalid_argument(R"(feed.source = "udp" is not supported)");
  return make_paced_source(config, cluster.max_instruments);
}

}  // namespace furlong
