#pragma once

#include <memory>

#include "feed/files/byte_stream.hpp"
#include "feed/files/file_options.hpp"

namespace furlong {

// Translates a recording of version 1 into the entries of version 2. Opening and reading throw std::runtime_error.
[[nodiscard]] std::unique_ptr<Trace> open_recording_v1_trace(ByteStream stream, const FileOptions& options);

}  // namespace furlong
