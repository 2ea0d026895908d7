// The entry point of each libFuzzer program. FURLONG_FUZZ_TARGET names a function of fuzz_input.hpp.

#include "fuzz/fuzz_input.hpp"

#ifndef FURLONG_FUZZ_TARGET
#define FURLONG_FUZZ_TARGET run_datagram_input
#endif

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  furlong::test_support::FURLONG_FUZZ_TARGET(furlong::test_support::FuzzInput({data, size}));
  return 0;
}
