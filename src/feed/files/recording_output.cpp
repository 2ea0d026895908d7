#include "feed/files/recording_output.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <utility>

namespace furlong {
namespace {

constexpr std::size_t kPartDigitCount = 6;

}  // namespace

RecordingOutput::RecordingOutput(RecordingOptions options, std::int64_t start_time_ns)
    : options_(std::move(options)), writer_(kRecordingMagic, start_time_ns) {
  if (is_rotated()) remove_old_parts();
  open_next_file();
}

// A part of an earlier recording would otherwise stop this one hours later, or be read as one of its parts.
void RecordingOutput::remove_old_parts() const {
  const std::filesystem::path path = std::filesystem::absolute(options_.path);
  for (const std::filesystem::path& other : std::filesystem::directory_iterator(path.parent_path())) {
    const std::string suffix = other.extension();
    const bool is_part = other.stem() == path.filename() && suffix.size() == kPartDigitCount + 1 &&
                         suffix.find_first_not_of("0123456789", 1) == std::string::npos;
    if (is_part && check_existing_output(other, options_.should_overwrite)) std::filesystem::remove(other);
  }
}

void RecordingOutput::open_next_file() {
  std::string path = options_.path;
  if (is_rotated()) path += fmt::format(".{:0{}}", ++part_number_, kPartDigitCount);
  file_ = std::make_unique<OutputFile>(path, WriteMode::kInPlace, options_.should_overwrite);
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
  close_file();
  commit_.get();
}

}  // namespace furlong
