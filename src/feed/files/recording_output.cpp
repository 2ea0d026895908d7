#include "feed/files/recording_output.hpp"

#include <algorithm>
#include <filesystem>
#include <stdexcept>
#include <utility>

namespace furlong {

std::optional<PartEnd> find_previous_end(const RecordingOptions& options) {
  if (!options.is_rotated() || options.should_overwrite) return std::nullopt;
  auto parts = find_readable_parts(options.path);
  if (!parts.empty() && is_unwritten_part(parts.rbegin()->second)) parts.erase(std::prev(parts.end()));
  std::optional<PartEnd> end;
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    end = read_part_end(part->second);
    // After a crash inside a part's opening keyframe, the part before it has the last recorded update.
    if (end || !parts.contains(part->first - 1) || !has_only_opening_keyframe(part->second)) break;
  }
  const bool had_only_trades = end && (end->content.flags & RecordedContent::kOnlyTrades) != 0;
  if (end && had_only_trades != options.is_trades_only) {
    throw std::runtime_error(options.path + ": the recording was made " + (had_only_trades ? "with" : "without") +
                             " --trades-only; choose another path");
  }
  // A part that claims every symbol must not open with the state of only some.
  const std::uint32_t dropped_flags = end ? end->content.flags & ~options.content.flags : 0;
  return (dropped_flags & RecordedContent::kSelectedSymbols) != 0 ? std::nullopt : end;
}

std::vector<std::string> find_old_files(const std::string& path) {
  std::vector<std::string> old_paths;
  if (read_part_number(path) == 0U) old_paths.push_back(path);
  for (const auto& [part_number, part_path] : find_parts(path)) {
    if (has_unsupported_compression(part_path)) {
      throw std::runtime_error(part_path +
                               ": --overwrite cannot verify that this file is a part of the recording, because it "
                               "reads only gzip and zstd; move or remove the file");
    }
    const bool is_part = read_part_number(part_path) == part_number || is_unwritten_part(part_path);
    if (is_part && check_existing_output(part_path, true)) old_paths.push_back(part_path);
  }
  return old_paths;
}

RecordingOutput::RecordingOutput(RecordingOptions options, std::int64_t start_time_ns, FileDescriptor lock,
                                 const std::optional<PartEnd>& previous_end)
    : options_(std::move(options)),
      lock_(std::move(lock)),
      start_time_ns_(prepare_files(start_time_ns)),
      writer_(kRecordingMagic, start_time_ns_) {
  if (!options_.is_rotated() && !options_.should_overwrite && std::filesystem::exists(options_.path)) {
    throw std::runtime_error(options_.path +
                             ": the file exists; choose another path or pass --overwrite. Only a recording in parts "
                             "(--supervise, --rotate-size or --rotate-interval) continues after a restart");
  }
  writer_.set_content(options_.content);
  if (previous_end) writer_.set_previous_part(previous_end->last_block_checksum);
  open_next_file();
}

void RecordingOutput::resume_from(MarketTable table) {
  writer_.resume_from(std::move(table));
  file_->flush();
  initial_size_ = file_->get_size();
}

// Sets part_number_ to precede the next part's. That replaces the highest part if it is unwritten, because it can be
// the only evidence of the numbers of archived parts. Returns the start time, which follows the last part's end even if
// the wall clock has stepped back, because parts that overlap cannot be read together.
std::int64_t RecordingOutput::prepare_files(std::int64_t start_time_ns) {
  if (options_.should_overwrite) {
    // A refusal must precede the first removal. OutputFile replaces a single file, and never leaves its path empty.
    if (!options_.is_rotated()) static_cast<void>(check_existing_output(options_.path, true));
    for (const std::string& path : find_old_files(options_.path)) {
      if (options_.is_rotated() || path != options_.path) std::filesystem::remove(path);
    }
  }
  if (!options_.is_rotated()) return start_time_ns;
  for (auto parts = find_parts(options_.path); !parts.empty(); parts.erase(std::prev(parts.end()))) {
    const auto& [part_number, path] = *parts.rbegin();
    const bool is_replaced = part_number != 0 && parts.count(part_number) == 1 &&
                             is_unwritten_part(format_part_path(options_.path, part_number));
    part_number_ = std::max(part_number_, is_replaced ? part_number - 1 : part_number);
    if (is_unwritten_part(path)) continue;
    if (const auto end_time_ns = find_part_end_time_ns(path))
      return std::max(start_time_ns, add_times(*end_time_ns, 1));
  }
  return start_time_ns;
}

void RecordingOutput::open_next_file() {
  const std::string path = options_.is_rotated() ? format_part_path(options_.path, ++part_number_) : options_.path;
  file_ = std::make_unique<OutputFile>(path, WriteMode::kInPlace,
                                       options_.is_rotated() ? is_unwritten_part(path) : options_.should_overwrite);
  writer_.begin_file(*file_, part_number_);
  file_->flush();
  initial_size_ = file_->get_size();
}

bool RecordingOutput::is_rotation_due(std::int64_t time_ns) const noexcept {
  const std::uint64_t size = file_->get_size() - initial_size_;
  const std::int64_t interval_ns = options_.rotate_interval_ns;
  if (size == 0 || !writer_.can_begin_file()) return false;
  return (options_.rotate_size_bytes != 0 && size >= options_.rotate_size_bytes) ||
         (interval_ns != 0 && time_ns / interval_ns != file_start_time_ns_ / interval_ns);
}

void RecordingOutput::write_block(const TraceBuffer& entries) {
  if (is_rotation_due(entries.times_ns.front())) {
    close_file();
    open_next_file();
  }
  if (file_->get_size() == initial_size_) file_start_time_ns_ = entries.times_ns.front();
  if (!ids_.map_entries(entries.updates)) throw std::runtime_error(options_.path + ": more than 2^24 instruments");
  writer_.append_block(entries);
  file_->flush();
}

void RecordingOutput::close_file() {
  writer_.finish_file();
  file_->flush();
  if (commit_.valid()) commit_.get();
  commit_ = std::async(std::launch::async, [file = std::move(file_)] { file->commit(); });
}

void RecordingOutput::finish() {
  if (options_.is_rotated() && file_->get_size() != initial_size_) writer_.write_last_keyframe();
  close_file();
  commit_.get();
}

}  // namespace furlong
