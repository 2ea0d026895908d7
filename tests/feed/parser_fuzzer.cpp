// libFuzzer target for the parser of FURLONG_FUZZED_FORMAT. tests/feed/CMakeLists.txt has the commands.

#include <spdlog/spdlog.h>

#include <cstdint>
#include <cstdlib>
#include <iostream>

#include "feed/files/block_format.hpp"
#include "feed/files/dbn_file.hpp"
#include "feed/parser_contract.hpp"

#ifndef FURLONG_FUZZED_FORMAT
#define FURLONG_FUZZED_FORMAT "csv"
#endif

namespace furlong {
namespace {

std::string_view identify_format(std::string_view bytes) {
  if (bytes.starts_with(kBinaryFeedMagic)) return "binary";
  if (bytes.starts_with(kRecordingMagic)) return "recording";
  return bytes.starts_with(kDbnMagic) ? "dbn" : "csv";
}

}  // namespace
}  // namespace furlong

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::string_view kFormat = FURLONG_FUZZED_FORMAT;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (kFormat != "datagram" && kFormat != furlong::identify_format(bytes)) return 0;
  spdlog::set_level(spdlog::level::off);
  const std::string_view violation = furlong::check_parser_contract(kFormat, bytes).violation;
  if (violation.empty()) return 0;
  std::cerr << "violated: " << violation << '\n';
  std::abort();
}
