#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "feed/files/file_io.hpp"
#include "feed/trace.hpp"

namespace furlong {

inline constexpr std::string_view kDbnMagic = "DBN";

// A Databento DBN file of version 1 to 3, plain or compressed with zstd. Opening and reading throw std::runtime_error.
[[nodiscard]] std::unique_ptr<Trace> open_dbn_trace(const InputFile& file, std::uint32_t max_instruments);

}  // namespace furlong
