#include "node/removal_marks.hpp"

#include <unistd.h>

#include <filesystem>

#include "os/stream_path.hpp"
#include "segment/segment_owner.hpp"

namespace furlong {
namespace {

constexpr std::string_view kPrefix = "furlong-";
constexpr const char* kSuffix = ".removed";

}  // namespace

void mark_removed_stream(const std::string& directory, const std::string& stream) {
  const FileDescriptor file(
      open(get_stream_path(directory, stream, kSuffix).c_str(), O_WRONLY | O_CREAT | kOpenFlags, kSegmentMode));
}

bool unmark_removed_stream(const std::string& directory, const std::string& stream) {
  return unlink(get_stream_path(directory, stream, kSuffix).c_str()) == 0;
}

std::vector<std::string> list_removed_streams(const std::string& directory) {
  std::vector<std::string> streams;
  std::error_code error;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = path.stem();
    struct stat status {};
    if (path.extension() == kSuffix && name.starts_with(kPrefix) && lstat(path.c_str(), &status) == 0 &&
        status.st_uid == geteuid()) {
      streams.push_back(name.substr(kPrefix.size()));
    }
  }
  return streams;
}

}  // namespace furlong
