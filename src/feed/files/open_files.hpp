#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "feed/files/byte_stream.hpp"
#include "feed/files/file_options.hpp"

namespace furlong {

// One input for each path. A path that names no file is a pattern, as in the shell, and gives one for each match.
[[nodiscard]] std::vector<InputFile> find_input_files(std::span<const std::string> paths);

// Decodes files of any supported format, which their first bytes identify, as one trace in time order. Opening and
// reading throw std::runtime_error for bad input, and opening throws std::invalid_argument for bad options.
[[nodiscard]] std::unique_ptr<Trace> open_files(std::span<const InputFile> files, const FileOptions& options);

}  // namespace furlong
