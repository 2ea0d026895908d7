#include "feed/feed_factory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <stdexcept>
#include <tuple>

#include "feed/files/binary_file.hpp"
#include "feed/files/byte_stream.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/dbn_file.hpp"
#include "feed/files/recording.hpp"
#include "feed/generator/generator.hpp"
#include "feed/live/udp_source.hpp"
#include "feed/refreshing_trace.hpp"

namespace furlong {
namespace {

// A decoded file. A deque never copies its elements to grow, which would double the memory and the loading time.
class LoadedTrace final : public Trace {
 public:
  void append(std::int64_t time_ns, const Update& update) { records_.emplace_back(time_ns, update); }

  std::size_t read(const TraceBuffer& buffer) override {
    const std::size_t count = std::min(buffer.size(), records_.size() - read_count_);
    auto record = records_.cbegin() + static_cast<std::ptrdiff_t>(read_count_);
    for (std::size_t index = 0; index < count; ++index) {
      std::tie(buffer.times_ns[index], buffer.updates[index]) = *record++;
    }
    read_count_ += count;
    return count;
  }

 private:
  std::deque<std::pair<std::int64_t, Update>> records_;
  std::size_t read_count_ = 0;
};

struct MeasuredTrace {
  std::unique_ptr<Trace> trace;
  std::int64_t duration_ns = 0;
  std::uint32_t instrument_count = 0;
};

// For a replay, formats other than the binary one are decoded into memory, so that neither a bad row nor decoding
// time can interrupt it. A conversion decodes twice if it needs the duration or the instrument count.
MeasuredTrace load_file(const InputFile& file, std::uint32_t max_instruments, TraceUse use, bool needs_measures) {
  if (file.starts_with(kBinaryFeedMagic)) {
    auto trace = std::make_unique<BinaryFileTrace>(file, max_instruments);
    const BinaryFeedHeader header = trace->get_header();
    return {std::move(trace), header.duration_ns, header.instrument_count};
  }
  const bool is_replay = use != TraceUse::kConversion;
  MeasuredTrace result;
  auto loaded_trace = std::make_unique<LoadedTrace>();
  if (is_replay || needs_measures) {
    visit_trace(*open_trace(file, max_instruments), [&](std::int64_t time_ns, const Update& update) {
      result.duration_ns = time_ns;
      result.instrument_count = std::max(result.instrument_count, update.instrument_id + 1);
      if (is_replay) loaded_trace->append(time_ns, update);
    });
  }
  result.trace = is_replay ? std::move(loaded_trace) : open_trace(file, max_instruments);
  return result;
}

// A conversion takes its path from the command line, and a replay from the key feed.path or its override.
InputFile map_feed_file(const std::string& path, TraceUse use) try {
  return map_input_file(path);
} catch (const std::runtime_error& error) {
  if (use == TraceUse::kConversion) throw;
  throw std::runtime_error(fmt::format("feed.path = {}", error.what()));
}

MeasuredTrace make_generator(GeneratorConfig config, std::uint32_t max_instruments) {
  if (config.instrument_count > max_instruments) {
    throw std::invalid_argument(fmt::format("feed.instrument_count = {} exceeds max_instruments = {}",
                                            config.instrument_count, max_instruments));
  }
  config.max_listing_count = std::min(config.max_listing_count, max_instruments - config.instrument_count);
  return {std::make_unique<Generator>(config), config.duration_ns, config.instrument_count + config.max_listing_count};
}

}  // namespace

std::unique_ptr<Trace> open_trace(const InputFile& file, std::uint32_t max_instruments) {
  if (file.starts_with(kBinaryFeedMagic)) return std::make_unique<BinaryFileTrace>(file, max_instruments);
  if (file.starts_with(kRecordingMagic)) return open_recording_trace(file, max_instruments);
  if (file.starts_with(kDbnMagic) || file.starts_with(kZstdMagic)) return open_dbn_trace(file, max_instruments);
  return open_csv_trace(file, max_instruments);
}

std::unique_ptr<Trace> make_trace(const FeedConfig& config, std::uint32_t max_instruments, TraceUse use) {
  validate_feed_config(config, max_instruments);
  const std::int64_t cycle_ns = config.refresh_cycle_ns.value_or(config.source == FeedSourceKind::kUdp ? kSecondNs : 0);
  const bool needs_measures = cycle_ns != 0 || config.replay_duration_ns != 0;
  MeasuredTrace input = config.path.empty()
                            ? make_generator(config.generator, max_instruments)
                            : load_file(map_feed_file(config.path, use), max_instruments, use, needs_measures);
  double speed = config.speed;
  if (config.replay_duration_ns != 0 && input.duration_ns != 0) {
    speed = static_cast<double>(input.duration_ns) / static_cast<double>(config.replay_duration_ns);
  }
  auto trace = scale_trace(std::move(input.trace), speed);
  if (cycle_ns == 0) return trace;
  return std::make_unique<RefreshingTrace>(std::move(trace), cycle_ns, input.instrument_count,
                                           use == TraceUse::kEndlessReplay);
}

std::unique_ptr<PacedSource> make_paced_source(const FeedConfig& config, std::uint32_t max_instruments) {
  return std::make_unique<PacedSource>(
      make_trace(config, max_instruments, TraceUse::kReplay),
      PacingOptions{.session_id = config.session_id, .start_time_ns = config.start_time_ns});
}

std::unique_ptr<FeedSource> make_feed_source(const FeedConfig& config, const ClusterConfig& cluster,
                                             const HostConfig& host, Counters* counters) {
  if (config.source != FeedSourceKind::kUdp) return make_paced_source(config, cluster.max_instruments);
  validate_feed_config(config, cluster.max_instruments);
  return std::make_unique<UdpSource>(config, cluster, host, counters);
}

}  // namespace furlong
