// Writes a recording of a generated stream as a recorder does, and times a subscriber's replay of some symbols' trades.
// Usage: replay_bench DIRECTORY UPDATE_COUNT trades|all [SYMBOL_COUNT]. A recording that exists there is used again.

#include <fmt/format.h>

#include <filesystem>

#include "feed/files/recording_output.hpp"
#include "feed/files/trade_filter.hpp"
#include "feed/generator/generator.hpp"
#include "feed/refreshing_trace.hpp"
#include "furlong/recording.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {
namespace {

constexpr Epoch kEpoch{1, 1};
constexpr std::uint32_t kMaxInstruments = 65'536;
constexpr std::uint32_t kSymbolStride = 397;

struct TradeTotals {
  std::uint64_t trade_count = 0;
  std::uint64_t notional = 0;  // Modulo 2^64.
  std::uint64_t gap_count = 0;
  bool has_snapshot = false;

  void on_update(const Update& update, const Delivery& /*delivery*/) {
    if (update.kind != UpdateKind::kTrade) return;
    ++trade_count;
    notional += static_cast<std::uint64_t>(update.trade.price) * update.trade.size;
  }
  void on_gap(const Gap& /*gap*/) { ++gap_count; }
  void on_snapshot(const Snapshot& /*snapshot*/) { has_snapshot = true; }
};

// The default refresh cycle is part of the stream. It prints the totals of 100 symbols, which the replay must repeat.
void write_recording(const std::string& path, std::uint64_t update_count, bool is_trades_only) {
  const auto content = RecordedContent::describe_stream("replay", is_trades_only ? RecordedContent::kOnlyTrades : 0);
  RecordingOutput output({.path = path, .rotate_size_bytes = 1U << 30U, .content = content}, 0);
  TradeFilter filter({}, [&](const TraceBuffer& entries) { output.write_block(entries); });
  const auto write_block = [&](const TraceBuffer& entries) {
    is_trades_only ? filter.add_entries(entries) : output.write_block(entries);
  };
  TraceBlock block;
  block.append(0, make_position_marker(kSnapshotBeginMarker, {kEpoch, 0}));
  block.append(0, make_snapshot_end_marker({}, std::nullopt));
  write_block(block.get_buffer());
  RefreshingTrace trace(std::make_unique<Generator>(GeneratorConfig{}), kSecondNs, kMaxInstruments);
  TradeTotals expected;
  for (std::uint64_t block_count = 1; update_count != 0; ++block_count) {
    static_cast<void>(read_block(trace, block, kMaxBlockEntryCount));
    block.resize(std::min<std::uint64_t>(block.updates.size(), update_count));
    update_count -= block.updates.size();
    for (const Update& update : block.updates) {
      if (update.instrument_id % kSymbolStride == 0 && update.instrument_id < 100 * kSymbolStride)
        expected.on_update(update, {});
    }
    write_block(block.get_buffer());
    if (block_count % 5 == 0) filter.flush();  // Every 10 ms at 2M updates/s.
  }
  filter.flush();
  output.finish();
  fmt::print("written for 100 symbols: trade_count={} notional={}\n", expected.trade_count, expected.notional);
}

void measure_replay(const std::string& directory, const std::string& path, std::uint64_t update_count,
                    std::uint32_t symbol_count) {
  const SegmentFile file = SegmentFile::open_for_writer({.directory = directory,
                                                         .stream = "replay",
                                                         .ring_slots = 1024,
                                                         .max_instruments = kMaxInstruments,
                                                         .max_age_ns = kSecondNs});
  SegmentWriter(file.get_bytes()).install({.epoch = kEpoch, .next_sequence = update_count + 1}, {}, {}, 0);
  SubscriberOptions options{.stream = "replay", .directory = directory, .recording = open_recording(path)};
  for (std::uint32_t index = 0; index < symbol_count; ++index)
    options.symbols.emplace_back(get_generated_symbol(index * kSymbolStride).get_text());
  const std::int64_t start_ns = get_time_ns();
  Subscriber subscriber(options);
  TradeTotals totals;
  while (!totals.has_snapshot) subscriber.poll(totals);
  fmt::print("replayed: trade_count={} notional={} gap_count={} seconds={:.2f}\n", totals.trade_count, totals.notional,
             totals.gap_count, static_cast<double>(get_time_ns() - start_ns) / kSecondNs);
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  if (argc < 4) throw std::invalid_argument("usage: replay_bench DIRECTORY UPDATE_COUNT trades|all [SYMBOL_COUNT]");
  const std::string path = fmt::format("{}/{}-{}", argv[1], argv[3], argv[2]);
  const std::uint64_t update_count = std::stoull(argv[2]);
  if (!std::filesystem::exists(furlong::format_part_path(path, 1)))
    furlong::write_recording(path, update_count, std::string_view(argv[3]) == "trades");
  furlong::measure_replay(argv[1], path, update_count, argc > 4 ? std::stoul(argv[4]) : 100);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
