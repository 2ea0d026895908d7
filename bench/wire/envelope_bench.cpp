// Nanoseconds to seal and to verify a datagram, with and without a key.

#include <benchmark/benchmark.h>

#include <vector>

#include "wire/envelope.hpp"

namespace furlong {
namespace {

// The arguments are the datagram's size, and whether there is a key.
EnvelopeOptions make_options(const benchmark::State& state) {
  const auto read_keys = [] { return std::vector{generate_secret_key()}; };
  return {"bench", state.range(1) != 0 ? std::make_shared<KeyStore>(kClusterKeyPurpose, "bench", read_keys) : nullptr};
}

void seal_datagram(benchmark::State& state) {
  EnvelopeWriter writer(make_options(state));
  std::vector<std::byte> datagram(state.range(0));
  while (state.KeepRunning()) writer.seal_datagram(datagram, sizeof(WireHeader));
}

void verify_datagram(benchmark::State& state) {
  const EnvelopeOptions options = make_options(state);
  std::vector<std::byte> datagram(state.range(0));
  EnvelopeWriter(options).seal_datagram(datagram, sizeof(WireHeader));
  EnvelopeReader reader(options);
  while (state.KeepRunning()) {
    if (reader.verify_datagram(datagram) != EnvelopeStatus::kValid) state.SkipWithError("the datagram was refused");
  }
}

BENCHMARK(seal_datagram)->ArgsProduct({{128, 384, 1472, 8972}, {0, 1}});
BENCHMARK(verify_datagram)->ArgsProduct({{128, 384, 1472, 8972}, {0, 1}});

}  // namespace
}  // namespace furlong
