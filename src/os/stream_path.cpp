#include "os/stream_path.hpp"

#include <cstdlib>

#include "core/stream_name.hpp"

namespace furlong {

std::string resolve_segment_directory(const std::string& directory) {
  if (!directory.empty()) return directory;
  const char* const value = secure_getenv("FURLONG_DIRECTORY");
  return value != nullptr && *value != '\0' ? value : "/dev/shm";
}

std::string get_stream_path(const std::string& directory, const std::string& stream, const std::string& suffix) {
  validate_segment_name(stream);
  return directory + "/furlong-" + stream + suffix;
}

}  // namespace furlong
