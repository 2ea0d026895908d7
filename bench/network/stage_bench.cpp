// The CPU time of the sender and of the receiver for each update, on one thread and without sockets. The ring is larger
// than the caches, as it is for a sender on another core.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <random>
#include <vector>

#include "feed/feed_factory.hpp"
#include "protocol/delivery/sender.hpp"
#include "protocol/receiver/receiver.hpp"
#include "segment/segment_file.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint64_t kRingSlots = 1U << 21U;
constexpr std::size_t kUpdatesPerRound = kRingSlots / 2;
constexpr std::size_t kUpdatesPerCall = 16;
constexpr Epoch kEpoch{1, 1};

// Keeps the last live batch, which is valid until the sender polls again.
class CapturingTransport final : public DatagramSink {
 public:
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    if (read_unaligned<WireHeader>(batch.bytes).type == MessageType::kLive) last_batch = batch;
    return batch.bytes.size();
  }
  DatagramBatch last_batch;
};

struct Host {
  Host(const ClusterConfig& config, std::uint32_t index, const std::string& directory)
      : file(SegmentFile::open_for_writer({directory + "/" + config.hosts[index].name, config.stream, kRingSlots,
                                           config.max_instruments, config.max_age_ns})),
        writer(file.get_bytes()),
        context{config, index, transport, *counters, 1} {}

  SegmentFile file;
  SegmentWriter writer;
  CapturingTransport transport;
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  HostContext context;
};

class Pipeline {
 public:
  explicit Pipeline(const std::string& directory) : source_(config_, 0, directory), target_(config_, 1, directory) {
    std::filesystem::remove_all(directory);
    source_.writer.install({.epoch = kEpoch}, {}, {}, kOriginFlag);
    sender_.poll(0);
    BatchEncoder encoder(config_);
    receiver_.on_datagrams(encoder.encode_chunks({.epoch = kEpoch}, {}, {0, 1}),
                           source_.context.get_endpoint(0, Port::kRecovery), 0);
  }

  void run_round(const TraceBlock& block) {
    const std::int64_t start_ns = get_time_ns();
    for (std::span<const Update> updates = block.updates; !updates.empty();) {
      const std::size_t count = std::min(updates.size(), kUpdatesPerCall);
      source_.writer.append_updates(updates.first(count), origin_time_ns_ += 100 * kUpdatesPerCall);
      updates = updates.subspan(count);
    }
    source_.writer.commit();
    const std::int64_t writer_ns = get_time_ns() - start_ns;

    std::int64_t sender_ns = 0;
    std::int64_t receiver_ns = 0;
    std::size_t byte_count = 0;
    while (!sender_.is_drained()) {
      const std::int64_t poll_ns = get_time_ns();
      sender_.poll(origin_time_ns_);
      const std::int64_t receive_ns = get_time_ns();
      receiver_.on_datagrams(source_.transport.last_batch, source_.context.get_endpoint(0, Port::kSender), 0);
      receiver_ns += get_time_ns() - receive_ns;
      sender_ns += receive_ns - poll_ns;
      byte_count += source_.transport.last_batch.bytes.size();
    }
    check_target(block);
    const auto count = static_cast<double>(block.updates.size());
    fmt::print("writer={:.2f}ns sender={:.2f}ns receiver={:.2f}ns payload={:.2f}B\n",
               static_cast<double>(writer_ns) / count, static_cast<double>(sender_ns) / count,
               static_cast<double>(receiver_ns) / count, static_cast<double>(byte_count) / count);
  }

 private:
  void check_target(const TraceBlock& block) const {
    std::uint64_t position = target_.writer.load_cursor();
    for (std::size_t index = block.updates.size(); index-- > 0;) {
      Record record{.update = {.kind = kHeartbeatRecord}};
      while (is_control(record.update.kind) && target_.writer.read_record(--position, record)) continue;
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): the trace zeroes unused bytes.
      if (std::memcmp(&record.update, &block.updates[index], sizeof(Update)) != 0) {
        throw std::runtime_error(fmt::format("the receiver wrote a different update: index={}", index));
      }
    }
  }

  const ClusterConfig config_{.stream = "bench",
                              .hosts = {{.name = "source", .address = 1, .is_publisher = true, .is_recovery = true},
                                        {.name = "target", .address = 2}}};
  Host source_;
  Host target_;
  Sender sender_{source_.context, source_.file.get_view()};
  Receiver receiver_{target_.context, target_.writer};
  std::int64_t origin_time_ns_ = 0;
};

TraceBlock read_block(Trace& trace) {
  TraceBlock block(kUpdatesPerRound);
  std::size_t size = 0;
  while (block.updates.size() - size >= TraceBuffer::kMinSize) {
    const std::size_t count = trace.read(block.get_buffer().get_part(size, block.updates.size() - size));
    if (count == 0) break;
    size += count;
  }
  block.updates.resize(size);
  return block;
}

// Gives this share of the quotes and trades a price above the compact record's limit.
void raise_prices(TraceBlock& block, double fraction) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed,cert-msc32-c,cert-msc51-cpp)
  std::bernoulli_distribution is_raised(fraction);
  for (Update& update : block.updates) {
    if (update.kind <= UpdateKind::kTrade && is_raised(random)) update.payload_words[0] |= std::uint64_t{1} << 50U;
  }
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  using namespace furlong;  // NOLINT(google-build-using-namespace)
  FeedConfig feed;
  int round_count = 5;
  double extended_fraction = 0;
  CLI::App app("Nanoseconds of each stage, and UDP payload bytes, for each update. One line is a million updates");
  app.add_option("--feed", feed.path, "A feed file, repeated in each round. Default: the generator");
  app.add_option("--rounds", round_count)->capture_default_str();
  app.add_option("--extended-fraction", extended_fraction, "The share of prices that miss the compact record")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argument_count, arguments);

  if (!feed.path.empty()) feed.source = FeedSourceKind::kFile;
  const auto trace = make_trace(feed, ClusterConfig{}.max_instruments, TraceUse::kConversion);
  bench::Pipeline pipeline("/dev/shm/furlong-stage-bench-" + std::to_string(getpid()));
  TraceBlock block;
  for (int round = 0; round < round_count; ++round) {
    if (round == 0 || feed.path.empty()) block = bench::read_block(*trace);
    bench::raise_prices(block, extended_fraction);
    pipeline.run_round(block);
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
