#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "feed/files/byte_stream.hpp"
#include "feed/files/dbn_metadata.hpp"
#include "feed/files/file_options.hpp"

namespace furlong {

struct DbnInput {
  InputFile file;
  std::optional<ByteStream> stream;  // If empty, the file is open only from its first record's time to its last's.
};

// Databento DBN files of versions 1 to 3, with their records merged by time. Opening and reading throw
// std::runtime_error.
[[nodiscard]] std::unique_ptr<Trace> open_dbn_trace(std::vector<DbnInput> inputs, const FileOptions& options);

}  // namespace furlong
