#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <ostream>
#include <sstream>
#include <string>
#include <vector>

#include "feed/feed_factory.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/output_file.hpp"
#include "feed/files/trace_filters.hpp"
#include "feed/generator/generator.hpp"
#include "feed/memory_file.hpp"
#include "furlong/detail/apply_update.hpp"
#include "support/temporary_directory.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

inline bool operator==(const Update& left, const Update& right) {
  return left.instrument_id == right.instrument_id && left.kind == right.kind && left.flags == right.flags &&
         left.source_time_ns == right.source_time_ns && left.payload_words == right.payload_words;
}

inline std::ostream& operator<<(std::ostream& stream, const Update& update) {
  return stream << "{id=" << update.instrument_id << " kind=" << static_cast<int>(update.kind)
                << " flags=" << static_cast<int>(update.flags) << " time=" << update.source_time_ns
                << " payload=" << update.payload_words[0] << ',' << update.payload_words[1] << ','
                << update.payload_words[2] << '}';
}

inline Symbol make_symbol(std::string_view text) { return Symbol::parse(text).value_or(Symbol{}); }

inline TraceBlock read_all(Trace& trace) {
  TraceBlock block;
  visit_trace(trace, [&](std::int64_t time_ns, const Update& update) { block.append(time_ns, update); });
  return block;
}

inline TraceBlock generate_trace(const GeneratorConfig& config) {
  Generator generator(config);
  return read_all(generator);
}

// The updates that a publisher would get, with its freshness markers left out.
inline std::vector<Update> replay_trace(std::unique_ptr<Trace> trace) {
  std::vector<Update> updates = read_all(*flatten_snapshots(std::move(trace))).updates;
  std::erase_if(updates, [](const Update& entry) { return is_marker(entry.kind); });
  return updates;
}

inline std::vector<Update> replay_paths(const std::vector<std::string>& paths) {
  return replay_trace(open_files(find_input_files(paths), {}));
}

// The updates of an export, which has further feed gaps around stale periods.
inline TraceBlock decode_trace(std::unique_ptr<Trace> trace) {
  return read_all(*flatten_snapshots(std::move(trace), [] {}));
}

inline TraceBlock decode_bytes(std::string_view bytes, std::uint32_t max_instruments = 1U << 17U) {
  return decode_trace(open_bytes(bytes, {.max_instruments = max_instruments}));
}

inline FileOptions collect_warnings(std::vector<std::string>& warnings) {
  return {.report_warning = [&warnings](std::string_view text) { warnings.emplace_back(text); }};
}

inline TraceBlock decode_paths(const std::vector<std::string>& paths, const FileOptions& options = {}) {
  return decode_trace(open_files(find_input_files(paths), options));
}

inline std::string flip_bit(std::string bytes, std::size_t bit_index) {
  bytes[bit_index / 8] = static_cast<char>(static_cast<unsigned char>(bytes[bit_index / 8]) ^ 1U << bit_index % 8);
  return bytes;
}

// Matches a callable that throws an error whose message contains `text`.
inline auto throws_error(const std::string& text) {
  return testing::ThrowsMessage<std::exception>(testing::HasSubstr(text));
}

using MarketState = std::map<std::string, InstrumentState>;

// The state after `updates`, by symbol, with the validity that feed gaps leave and without sequences.
inline MarketState compute_state(std::span<const Update> updates) {
  std::map<std::uint32_t, InstrumentState> states;
  detail::FeedGapMark gap;
  std::uint64_t sequence = 0;
  for (const Update& update : updates) {
    if (update.kind == UpdateKind::kFeedGap) {
      gap = {++sequence};
    } else {
      detail::apply_update(states[update.instrument_id], update, ++sequence, gap);
    }
  }
  MarketState result;
  for (auto& [id, state] : states) {
    state.valid_fields = detail::get_valid_fields(state, gap);
    state.sequence = 0;
    if (state.is_defined != 0) result[std::string(state.symbol.get_text())] = state;
  }
  return result;
}

inline constexpr std::uint32_t kLoopback = 0x7F00'0001;

inline std::string read_file(const std::string& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return contents.str();
}

inline std::string read_stored_file(const std::string& name) {
  return read_file(FURLONG_SOURCE_DIRECTORY "/tests/feed/stored/" + name);
}

// The file that write(trace, output) produces.
template <typename Writer>
std::string encode_trace(Trace& trace, Writer write) {
  const TemporaryDirectory directory;
  OutputFile output(directory.get_path("trace"), WriteMode::kAtomic, false);
  write(trace, output);
  return read_file(directory.get_path("trace"));
}

template <typename Writer>
std::string encode_trace(const TraceBlock& block, Writer write) {
  BufferedTrace trace(block);
  return encode_trace(trace, write);
}

// As `furlong convert` does for a recording, a binary feed file or a range.
inline std::string export_csv(std::unique_ptr<Trace> trace) {
  return encode_trace(*flatten_snapshots(std::move(trace), [] {}), write_scheduled_csv_feed);
}

}  // namespace furlong
