#include "feed/files/open_files.hpp"

#include <fmt/format.h>
#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <stdexcept>
#include <utility>

#include "feed/files/block_reader.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/dbn_file.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/files/input_sequence.hpp"
#include "feed/files/recording_v1.hpp"
#include "feed/files/trace_filters.hpp"

namespace furlong {
namespace {

bool is_native_format(ByteStream& stream) {
  return stream.starts_with(kBinaryFeedMagic) || stream.starts_with(kRecordingMagic);
}

std::unique_ptr<Trace> open_stream(ByteStream stream, const FileOptions& options,
                                   const std::shared_ptr<DbnSymbolRouter>& router) {
  if (stream.starts_with(kDbnMagic)) return open_dbn_trace(std::move(stream), options, router);
  if (!is_native_format(stream)) return open_csv_trace(std::move(stream), options);
  const auto version = read_unaligned<std::uint32_t>(stream.peek_bytes(12), 8);
  if (version == kBlockFormatVersion) return std::make_unique<BlockFileTrace>(std::move(stream), options);
  if (version != 1) stream.get_file().throw_error(fmt::format("unsupported version={}; expected 1 or 2", version));
  if (stream.starts_with(kRecordingMagic)) return open_recording_v1_trace(std::move(stream), options);
  return open_fixed_record_trace(std::move(stream), options);
}

// A repeated file would double each trade.
void reject_duplicates(std::span<const InputFile> files) {
  std::set<std::pair<dev_t, ino_t>> identities;
  for (const InputFile& file : files) {
    struct stat status {};
    if (file.path != "-" && stat(file.path.c_str(), &status) != 0) continue;
    if (!identities.emplace(status.st_dev, status.st_ino).second) file.throw_error("the input is named twice");
  }
}

std::unique_ptr<Trace> combine_files(std::span<const InputFile> files, const FileOptions& options) {
  const auto router = std::make_shared<DbnSymbolRouter>();
  if (files.size() == 1) return open_stream(ByteStream(files.front()), options, router);
  reject_duplicates(files);
  std::vector<TraceInput> inputs;
  bool is_native = false;
  for (const InputFile& file : files) {
    ByteStream stream(file);
    if (inputs.empty()) is_native = is_native_format(stream);
    if (is_native != is_native_format(stream)) {
      file.throw_error("recordings and binary feed files cannot be combined with CSV or DBN files");
    }
    // A file is opened again in its turn, so this reading of its first record must not assign a symbol.
    const bool can_reopen = file.can_reopen();
    const auto trace = std::make_shared<std::unique_ptr<Trace>>(
        open_stream(std::move(stream), options, can_reopen ? std::make_shared<DbnSymbolRouter>() : router));
    const auto open_trace = [=] { return *trace ? std::move(*trace) : open_stream(ByteStream(file), options, router); };
    inputs.push_back({file, (*trace)->get_start_time_ns(), open_trace});
    if (can_reopen) trace->reset();
  }
  std::ranges::stable_sort(inputs, {}, &TraceInput::start_time_ns);
  return is_native ? concatenate_inputs(std::move(inputs)) : merge_inputs(std::move(inputs), options.max_instruments);
}

}  // namespace

std::vector<InputFile> find_input_files(std::span<const std::string> paths) {
  std::vector<InputFile> files;
  for (const std::string& path : paths) {
    struct stat status {};
    glob_t matches{};
    const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, globfree);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): only GLOB_TILDE uses shared state.
    if (stat(path.c_str(), &status) == 0 || glob(path.c_str(), 0, nullptr, &matches) != 0) files.push_back({path});
    for (const char* match : std::span(matches.gl_pathv, matches.gl_pathc)) files.push_back({match});
  }
  return files;
}

std::unique_ptr<Trace> open_files(std::span<const InputFile> files, const FileOptions& options) {
  if (files.empty()) throw std::invalid_argument("paths must name at least one file");
  auto trace = combine_files(files, options);
  if (!options.begin_time && !options.end_time) return trace;
  const auto get_scheduled_time_ns = [&](const FileTime& time) {
    return compute_scheduled_time_ns(time.time_ns, time.is_relative ? 0 : trace->get_start_time_ns());
  };
  const std::int64_t begin_ns = options.begin_time ? get_scheduled_time_ns(*options.begin_time) : 0;
  const std::int64_t end_ns = options.end_time ? get_scheduled_time_ns(*options.end_time) : kMaxScheduledTimeNs + 1;
  return select_time_range(std::move(trace), begin_ns, end_ns);
}

}  // namespace furlong
