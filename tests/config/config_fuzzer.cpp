// libFuzzer target for the configuration parser. tests/node/CMakeLists.txt has the commands.

#include <cstdint>
#include <cstdlib>
#include <iostream>

#include "config/config_invariants.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bool is_accepted = false;
  const std::string_view rule =
      furlong::check_config_contract({reinterpret_cast<const char*>(data), size}, is_accepted);
  if (rule.empty()) return 0;
  std::cerr << "violated: " << rule << '\n';
  std::abort();
}
