#include "feed/files/recording_parts.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <utility>

#include "feed/files/block_reader.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMinPartDigitCount = 6;
constexpr std::size_t kMaxPartDigitCount = 7;  // Eight digits are a date.

std::filesystem::path remove_compression_suffix(std::filesystem::path path) {
  if (path.extension() == ".gz" || path.extension() == ".zst" || has_unsupported_compression(path))
    path.replace_extension();
  return path;
}

std::optional<std::uint32_t> parse_part_number(const std::filesystem::path& path) {
  const std::string suffix = remove_compression_suffix(path).extension();
  if (suffix.size() <= kMinPartDigitCount || suffix.size() > kMaxPartDigitCount + 1 ||
      suffix.find_first_not_of("0123456789", 1) != std::string::npos)
    return std::nullopt;
  return std::stoul(suffix.substr(1));
}

MarketTable read_table(Trace& trace) {
  constexpr std::size_t kPrefetchDistance = 16;
  MarketTable table;
  for (TraceBlock block; read_block(trace, block, kMaxBlockEntryCount);) {
    for (std::size_t index = 0; index < block.updates.size(); ++index) {
      table.prefetch_entry(block.updates[std::min(index + kPrefetchDistance, block.updates.size() - 1)]);
      table.apply_entry(block.updates[index]);
    }
  }
  return table;
}

}  // namespace

std::string format_part_path(const std::string& recording_path, std::uint32_t part_number) {
  return fmt::format("{}.{:0{}}", recording_path, part_number, kMinPartDigitCount);
}

std::multimap<std::uint32_t, std::string> find_parts(const std::string& recording_path) {
  const std::filesystem::path path = std::filesystem::absolute(recording_path);
  std::multimap<std::uint32_t, std::string> parts;
  for (const std::filesystem::path& other : std::filesystem::directory_iterator(path.parent_path())) {
    const auto part_number = parse_part_number(other);
    if (part_number && remove_compression_suffix(other).filename() == format_part_path(path.filename(), *part_number))
      parts.emplace(*part_number, other);
  }
  return parts;
}

std::map<std::uint32_t, std::string> find_readable_parts(const std::string& recording_path) {
  const auto get_rank = [](const std::string& path) {
    return std::pair(has_unsupported_compression(path), path.size());
  };
  std::map<std::uint32_t, std::string> parts;
  for (const auto& [part_number, path] : find_parts(recording_path)) {
    std::string& best_path = parts.try_emplace(part_number, path).first->second;
    if (get_rank(path) < get_rank(best_path)) best_path = path;
  }
  return parts;
}

bool has_unsupported_compression(const std::string& path) {
  constexpr std::array kSuffixes{".xz", ".bz2", ".lz4", ".zip"};
  return std::ranges::count(kSuffixes, std::filesystem::path(path).extension()) != 0;
}

// The lock file is hidden, so that no pattern for the parts matches it.
FileDescriptor lock_parts(const std::string& recording_path) {
  std::filesystem::path path = recording_path;
  path.replace_filename("." + path.filename().string() + ".lock");
  FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!descriptor.is_open() && errno == EACCES) {  // It may be another user's.
    descriptor = FileDescriptor(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    errno = EACCES;
  }
  if (descriptor.is_open() && flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno == EWOULDBLOCK) throw std::runtime_error(recording_path + ": another recorder is writing this recording");
  throw_errno(fmt::format("{}: cannot lock {}", recording_path, path.string()));
}

bool is_unwritten_part(const std::string& path) try {
  if (!parse_part_number(path) || !std::filesystem::is_regular_file(path)) return false;
  ByteStream stream({path}, true);
  const std::string_view start = view_text(stream.peek_available(sizeof(BlockFileHeader) + sizeof(BlockHeader)));
  if (kRecordingMagic.starts_with(start.substr(0, kRecordingMagic.size()))) {
    if (start.size() < sizeof(BlockFileHeader) + sizeof(BlockHeader)) return true;
    stream.skip_bytes(sizeof(BlockFileHeader));
  }
  return stream.skip_zeros_to_end();
} catch (const std::runtime_error&) {
  return false;
}

bool has_unwritten_header(const std::string& path, ByteStream& stream) {
  return parse_part_number(path) && stream.starts_with(std::string(sizeof(BlockFileHeader), '\0'));
}

std::optional<std::uint32_t> read_part_number(const std::string& path) try {
  if (!std::filesystem::is_regular_file(path)) return std::nullopt;
  ByteStream stream({path});
  if (!stream.starts_with(kRecordingMagic)) return std::nullopt;
  return read_unaligned<BlockFileHeader>(stream.peek_bytes(sizeof(BlockFileHeader)), 0).part_number;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool has_only_opening_keyframe(const std::string& path) try {
  BlockFileTrace trace(ByteStream({path}), {});
  trace.omit_first_keyframe();
  TraceBlock block(TraceBuffer::kMinSize);
  return trace.is_seekable() && trace.read(block.get_buffer()) == 0;
} catch (const std::runtime_error&) {
  return false;
}

std::optional<PartEnd> read_part_end(const std::string& path) try {
  BlockFileTrace file(ByteStream({path}), {});
  if (!file.is_seekable()) return std::nullopt;  // Decoding all of it would outlast the ring.
  const std::int64_t duration_ns = compute_scheduled_time_ns(file.find_end_time_ns(), file.get_start_time_ns());
  // If the last keyframe is incomplete, the second time leads to the one before it.
  for (const std::int64_t time_ns : {kMaxScheduledTimeNs, duration_ns}) {
    const auto open_trace = [&] {
      auto trace = std::make_shared<BlockFileTrace>(ByteStream({path}), FileOptions{});
      trace->skip_toward(time_ns);
      return trace;
    };
    const auto trace = open_trace();
    PartEnd end;
    end.content = trace->get_content();
    visit_trace(*trace, [&](std::int64_t /*time_ns*/, const Update& entry) { end.symbols.apply_symbols(entry); });
    end.last_block_checksum = trace->get_last_block_checksum();
    end.read_table = [second_trace = open_trace()] { return read_table(*second_trace); };
    if (end.last_block_checksum != 0 && end.symbols.get_position().epoch != Epoch{}) return end;
  }
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::optional<std::int64_t> find_part_end_time_ns(const std::string& path) try {
  return BlockFileTrace(ByteStream({path}), {}).find_end_time_ns();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace furlong
