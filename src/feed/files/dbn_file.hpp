#pragma once

#include <memory>
#include <string_view>

#include "feed/files/byte_stream.hpp"
#include "feed/files/dbn_symbol_router.hpp"
#include "feed/files/file_options.hpp"

namespace furlong {

inline constexpr std::string_view kDbnMagic = "DBN";

// A Databento DBN file of version 1 to 3. Opening and reading throw std::runtime_error.
[[nodiscard]] std::unique_ptr<Trace> open_dbn_trace(ByteStream stream, const FileOptions& options,
                                                    std::shared_ptr<DbnSymbolRouter> router);

}  // namespace furlong
