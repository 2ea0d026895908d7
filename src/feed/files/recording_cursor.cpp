#include "feed/files/recording_cursor.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <map>
#include <ranges>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "feed/files/recording_parts.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSeekResolutionNs = kMillisecondNs;

std::unique_ptr<BlockFileTrace> open_part(const std::string& path) {
  ByteStream stream({path});
  if (!stream.starts_with(kRecordingMagic) || read_unaligned<std::uint32_t>(stream.peek_bytes(12), 8) == 1)
    stream.get_file().throw_error("only a recording of version 2 can precede live updates; use a backtest");
  return std::make_unique<BlockFileTrace>(std::move(stream), FileOptions{});
}

// Whether the keyframe that skip_toward(time_ns) selects is not after `position`.
bool is_keyframe_before(const std::string& path, std::int64_t time_ns, const ReaderPosition& position) try {
  std::unique_ptr<BlockFileTrace> part = open_part(path);
  part->skip_toward(time_ns);
  for (TraceCursor cursor(std::move(part)); cursor.has_entry(); cursor.advance()) {
    if (cursor.get_entry().kind != kSnapshotBeginMarker) continue;
    const ReaderPosition keyframe = get_marker_position(cursor.get_entry());
    return std::tie(keyframe.epoch, keyframe.sequence) <= std::tie(position.epoch, position.sequence);
  }
  return false;
} catch (const std::runtime_error&) {
  return false;
}

// The argument of skip_toward for the last such keyframe.
std::int64_t find_keyframe_time_ns(const std::string& path, const ReaderPosition& position) {
  const std::unique_ptr<BlockFileTrace> part = open_part(path);
  std::int64_t low_ns = 0;
  std::int64_t high_ns = compute_scheduled_time_ns(part->find_end_time_ns(), part->get_start_time_ns());
  while (high_ns - low_ns > kSeekResolutionNs) {
    const std::int64_t middle_ns = low_ns + (high_ns - low_ns) / 2;
    (is_keyframe_before(path, middle_ns, position) ? low_ns : high_ns) = middle_ns;
  }
  return low_ns;
}

bool starts_before(const std::string& path, std::int64_t time_ns) try {
  return open_part(path)->get_start_time_ns() < time_ns;
} catch (const std::runtime_error&) {
  return false;
}

// The files that have at least the header of a block, by part number.
std::map<std::uint32_t, std::string> find_written_files(const std::string& path) {
  if (std::filesystem::is_regular_file(path)) {
    if (read_part_number(path).value_or(0) != 0)
      throw std::runtime_error(path + ": name the recording without the part's number");
    return {{0, path}};
  }
  std::map<std::uint32_t, std::string> parts;
  if (std::filesystem::is_directory(std::filesystem::absolute(path).parent_path())) parts = find_readable_parts(path);
  std::erase_if(parts, [](const auto& part) { return is_unwritten_part(part.second); });
  if (!parts.empty()) return parts;
  throw std::runtime_error(
      fmt::format("{}: no such recording, nor a part such as {} with any entry", path, format_part_path(path, 1)));
}

}  // namespace

RecordingCursor::RecordingCursor(std::string path, const std::string& stream, const ReaderPosition& start_after,
                                 std::optional<std::int64_t> start_time_ns)
    : path_(std::move(path)) {
  const bool has_position = start_after.epoch != Epoch{};
  const auto parts = find_written_files(path_);
  auto start = std::find_if(parts.rbegin(), std::prev(parts.rend()), [&](const auto& part) {
    return has_position ? is_keyframe_before(part.second, 0, start_after)
                        : start_time_ns && starts_before(part.second, *start_time_ns);
  });
  std::unique_ptr<BlockFileTrace> part = open_part(start->second);
  // The time of a run with selected symbols is a gap, if a later run has all.
  while (start != parts.rbegin() && (part->get_content().flags & RecordedContent::kSelectedSymbols) != 0) {
    part = open_part((--start)->second);
    has_skipped_parts_ = true;
  }
  const auto& [part_number, part_path] = *start;
  content_ = part->get_content();
  if (content_.stream_checksum != RecordedContent::describe_stream(stream).stream_checksum) {
    throw std::runtime_error(
        fmt::format("{}: it is not a recording of stream={} by release 0.5 or later. With partitions, open a "
                    "subscriber and a recording for each, as in {}+0",
                    part_path, stream, stream.substr(0, stream.find('+'))));
  }
  if ((content_.flags & RecordedContent::kSelectedSymbols) != 0)
    throw std::runtime_error(part_path +
                             ": it lacks symbols; record without SYMBOL, and with --trades-only to save space");
  if (has_position) {
    part->skip_toward(find_keyframe_time_ns(part_path, start_after));
  } else if (start_time_ns) {
    part->skip_toward(compute_scheduled_time_ns(*start_time_ns, part->get_start_time_ns()));
  }
  adopt_part(part_number, std::move(part));
}

void RecordingCursor::adopt_part(std::uint32_t part_number, std::unique_ptr<BlockFileTrace> part) {
  part_number_ = part_number;
  part_ = std::move(part);
  is_growing_ = true;
  if (!part_) return;
  part_->set_growing(true);
  base_time_ns_ = part_->get_start_time_ns();
}

TraceBuffer RecordingCursor::read_entries() noexcept try {
  std::size_t count = read_part();
  while (count == 0 && advance_part()) count = read_part();
  return block_.get_buffer().get_part(0, count);
} catch (const std::exception&) {
  return {};  // The directory is unreadable.
}

std::size_t RecordingCursor::read_part() noexcept try {
  return part_ ? part_->read(block_.get_buffer()) : 0;
} catch (const std::exception&) {
  part_.reset();
  return 0;
}

bool RecordingCursor::advance_part() {
  if (part_number_ == 0) return false;
  const auto parts = find_readable_parts(path_);
  const auto next = std::find_if(parts.upper_bound(part_number_), parts.end(),
                                 [](const auto& part) { return !is_unwritten_part(part.second); });
  if (next == parts.end()) return false;
  // The recorder may have finished this part since the last read.
  if (part_ && std::exchange(is_growing_, false)) {
    part_->set_growing(false);
    return true;
  }
  std::unique_ptr<BlockFileTrace> part;
  try {
    part = open_part(next->second);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next position reveals the hole.
  }
  if (!part && !std::filesystem::exists(std::filesystem::symlink_status(next->second)))
    return true;  // Its compression has just ended.
  adopt_part(next->first, part && part->get_content() == content_ ? std::move(part) : nullptr);
  return true;
}

}  // namespace furlong
