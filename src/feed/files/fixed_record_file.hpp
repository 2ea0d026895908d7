#pragma once

#include <cstdint>
#include <memory>

#include "feed/files/byte_stream.hpp"
#include "feed/files/file_options.hpp"
#include "feed/files/output_file.hpp"

// Version 1 of the binary feed file: uncompressed records of one size, which another program can map.
namespace furlong {

// Opening and reading throw std::runtime_error. The checksum is verified at the end of the file.
[[nodiscard]] std::unique_ptr<Trace> open_fixed_record_trace(ByteStream stream, const FileOptions& options);

// Writes the rest of `trace`, which has no markers, and commits the file. Returns the number of records.
std::uint64_t write_fixed_record_feed(Trace& trace, OutputFile& output);

}  // namespace furlong
