#pragma once

#include <string>

namespace furlong {

// `directory` if it is not empty, or else $FURLONG_DIRECTORY, or else /dev/shm.
[[nodiscard]] std::string resolve_segment_directory(const std::string& directory);

// <directory>/furlong-<stream><suffix>. Throws std::invalid_argument for a bad stream name.
[[nodiscard]] std::string get_stream_path(const std::string& directory, const std::string& stream,
                                          const std::string& suffix);

}  // namespace furlong
