#include "feed/files/open_files.hpp"

#include <fmt/format.h>
#include <glob.h>
#include <sys/resource.h>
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
#include "feed/files/recording_parts.hpp"
#include "feed/files/recording_v1.hpp"
#include "feed/files/row_order.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/files/trace_filters.hpp"

namespace furlong {
namespace {

bool is_native_format(ByteStream& stream) {
  return stream.starts_with(kBinaryFeedMagic) || stream.starts_with(kRecordingMagic);
}

// For any format but DBN.
std::unique_ptr<Trace> open_stream(ByteStream stream, const FileOptions& options, CsvUse csv_use = CsvUse::kMerged) {
  if (!is_native_format(stream)) return open_csv_trace(std::move(stream), options, csv_use);
  const auto version = read_unaligned<std::uint32_t>(stream.peek_bytes(12), 8);
  if (version == kBlockFormatVersion) return std::make_unique<BlockFileTrace>(std::move(stream), options);
  if (version != 1) stream.get_file().throw_error(fmt::format("unsupported version={}; expected 1 or 2", version));
  if (stream.starts_with(kRecordingMagic)) return open_recording_v1_trace(std::move(stream), options);
  return open_fixed_record_trace(std::move(stream), options);
}

void reject_duplicates(std::span<const InputFile> files) {
  std::set<std::pair<dev_t, ino_t>> identities;
  for (const InputFile& file : files) {
    struct stat status {};
    if (file.path != "-" && stat(file.path.c_str(), &status) != 0) continue;
    if (!identities.emplace(status.st_dev, status.st_ino).second) file.throw_error("the input is named twice");
  }
}

// The file is opened again in its turn, unless it is a pipe or the only one.
TraceInput make_input(const InputFile& file, std::unique_ptr<Trace> trace, bool stays_open,
                      const FileOptions& options) {
  const std::int64_t start_time_ns = trace->get_start_time_ns();
  const auto* const block_file = dynamic_cast<const BlockFileTrace*>(trace.get());
  const std::optional<std::int64_t> run_id = block_file != nullptr ? block_file->get_run_id() : std::nullopt;
  if (!stays_open) return {file, start_time_ns, [=] { return open_stream(ByteStream(file), options); }, run_id};
  return {file, start_time_ns,
          [owner = std::make_shared<std::unique_ptr<Trace>>(std::move(trace))] { return std::move(*owner); }, run_id};
}

// Such a file has the start time 0, from which the others would be scheduled.
bool is_empty_feed(Trace& trace) {
  auto* const buffered_trace = dynamic_cast<BufferedTrace*>(&trace);
  return buffered_trace != nullptr && trace.get_start_time_ns() == 0 && !buffered_trace->has_entries();
}

// Merged files that overlap in time are all open at once.
void raise_descriptor_limit(std::size_t file_count) {
  constexpr rlim_t kOtherDescriptorCount = 512;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= file_count + kOtherDescriptorCount) return;
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, file_count + kOtherDescriptorCount);
  setrlimit(RLIMIT_NOFILE, &limit);  // If it is still too low, ByteStream names the remedy.
}

// A date is after the whole of an input that starts at 0, so as an end it would exclude nothing.
void reject_date_without_clock(const TraceInput& first_input, const std::optional<FileTime>& time) {
  constexpr std::int64_t kYear1980Ns = 315'532'800 * kSecondNs;
  constexpr std::int64_t kYear2100Ns = 4'102'444'800 * kSecondNs;
  if (first_input.start_time_ns != 0 || !time || time->is_relative) return;
  if (time->time_ns < kYear1980Ns || time->time_ns >= kYear2100Ns) return;
  first_input.file.throw_error(
      fmt::format("the range names {}, but a generated or --fixed-records file has no dates and starts at time 0; "
                  "give the time from its start, or use the original input",
                  format_timestamp(time->time_ns)));
}

std::unique_ptr<Trace> combine_inputs(std::vector<TraceInput> inputs, bool is_native, const FileOptions& options) {
  std::ranges::stable_sort(inputs, {}, &TraceInput::start_time_ns);
  const bool is_single = inputs.size() == 1;
  if (!is_native) return is_single ? inputs.front().open_trace() : merge_inputs(std::move(inputs), options);
  options.report_stored_schedule();
  reject_date_without_clock(inputs.front(), options.begin_time);
  reject_date_without_clock(inputs.front(), options.end_time);
  std::string name = inputs.front().file.name + (is_single ? "" : " to " + inputs.back().file.name);
  return limit_instrument_ids(is_single ? inputs.front().open_trace() : concatenate_inputs(std::move(inputs)),
                              options.max_instruments, std::move(name));
}

// Sets is_native to whether the files are recordings and binary feed files.
std::unique_ptr<Trace> combine_files(std::span<const InputFile> files, const FileOptions& options,
                                     std::optional<bool>& is_native) {
  reject_duplicates(files);
  std::vector<TraceInput> inputs;
  std::vector<DbnInput> dbn_inputs;
  for (const InputFile& file : files) {
    if (files.size() > 1 && is_unwritten_part(file.path)) {
      options.report_warning(file.name + ": the recorder did not finish; this part holds nothing and is skipped");
      continue;
    }
    ByteStream stream(file);
    if (files.size() > 1 && has_unwritten_header(file.path, stream)) {
      options.report_warning(file.name + ": the recorder did not finish; this part has no header and is skipped");
      continue;
    }
    if (!is_native) {
      is_native = is_native_format(stream);
      if (!*is_native && files.size() > 1) raise_descriptor_limit(files.size());
    }
    if (is_native != is_native_format(stream)) {
      file.throw_error("recordings and binary feed files cannot be combined with CSV or DBN files");
    }
    const bool stays_open = files.size() == 1 || !file.can_reopen();
    if (stream.starts_with(kDbnMagic)) {
      dbn_inputs.push_back({file, stays_open ? std::optional(std::move(stream)) : std::nullopt});
      continue;
    }
    if (files.size() == 1 && !*is_native) return open_stream(std::move(stream), options, CsvUse::kOnlyInput);
    auto trace = open_stream(std::move(stream), options);
    if (files.size() == 1 || !is_empty_feed(*trace))
      inputs.push_back(make_input(file, std::move(trace), stays_open, options));
  }
  if (!is_native) files.front().throw_error("every part of the recording is empty");
  if (!dbn_inputs.empty()) {
    const InputFile file = dbn_inputs.front().file;
    inputs.push_back(make_input(file, open_dbn_trace(std::move(dbn_inputs), options), true, options));
  }
  if (inputs.empty()) return std::make_unique<BufferedTrace>();
  return combine_inputs(std::move(inputs), *is_native, options);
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
  std::optional<bool> is_native;
  auto trace = combine_files(files, options, is_native);
  if (!options.begin_time && !options.end_time) return trace;
  const auto get_scheduled_time_ns = [&](const FileTime& time) {
    return compute_scheduled_time_ns(time.time_ns, time.is_relative ? 0 : trace->get_start_time_ns());
  };
  const std::int64_t begin_ns = options.begin_time ? get_scheduled_time_ns(*options.begin_time) : 0;
  const std::int64_t end_ns = options.end_time ? get_scheduled_time_ns(*options.end_time) : kMaxScheduledTimeNs + 1;
  if (is_native.value_or(false) || options.csv.keep_row_order)
    return select_time_range(std::move(trace), begin_ns, end_ns);
  // In a CSV or DBN file that is not sorted, rows of the range follow its end.
  return select_time_range(std::move(trace), begin_ns, end_ns, [report_warning = options.report_warning](Trace& rest) {
    try {
      visit_trace(rest, [](std::int64_t /*time_ns*/, const Update& /*entry*/) {});
    } catch (const OrderError&) {
      throw;
    } catch (const std::runtime_error& error) {
      report_warning(
          fmt::format("{}; that is after the range, but the order of later rows was not checked", error.what()));
    }
  });
}

}  // namespace furlong
