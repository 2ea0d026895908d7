// A segment whose header or content is damaged, before or after its users attach. They may report anything or refuse
// it, but must stay inside the mapping and return. A new writer's first install must make it usable again.

#include <stdexcept>

#include "fuzz/querying_reader.hpp"
#include "protocol/state_table.hpp"
#include "support/checking_reader.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kMaxInstruments = 8;

void publish_updates(FuzzInput& input, TestHost& host, std::uint32_t max_count) {
  for (std::uint32_t count = input.read_below(max_count); count != 0; --count) {
    host.append(input.read_update(kMaxInstruments));
  }
  host.publish_heartbeat();
}

// Patches cache lines that are in use, the header's as often as all others.
void damage_segment(FuzzInput& input, std::span<std::byte> memory) {
  constexpr std::array<std::byte, 64> kEmptyLine{};
  const std::size_t size = input.read_one_in(2) ? sizeof(SegmentHeader) : memory.size();
  std::vector<std::span<std::byte>> lines = {memory.first(kEmptyLine.size())};
  for (std::size_t offset = kEmptyLine.size(); offset < size; offset += kEmptyLine.size()) {
    if (std::memcmp(&memory[offset], &kEmptyLine, kEmptyLine.size()) != 0) {
      lines.push_back(memory.subspan(offset, kEmptyLine.size()));
    }
  }
  do {
    const std::span<std::byte> line = lines[input.read_below(lines.size())];
    input.patch_bytes(input.read_one_in(2) ? line.first(8) : line);  // Versions and counters come first.
  } while (input.read_one_in(2));
}

void use_segment(std::span<std::byte> memory, std::vector<QueryingReader>& readers, StateTable& table) {
  try {
    const SegmentView view(memory);
    static_cast<void>(view.read_head());
    if (table.copy_from(view)) {
      require(table.get_entries().size() <= kMaxInstruments, "a copied table has at most max_instruments entries");
    }
    if (readers.size() < 6) readers.emplace_back(memory, std::vector<std::string>(readers.size() % 2, "A"));
  } catch (const std::runtime_error& error) {
    require(*error.what() != '\0', "a refusal has a message");
  }
  for (int round = 0; round < 3; ++round) {
    for (QueryingReader& reader : readers) reader.poll();
    test_time_ns += 30 * kMillisecondNs;
  }
}

}  // namespace

bool run_segment_input(FuzzInput input) {
  const SegmentGeometry geometry{
      .max_instruments = kMaxInstruments, .ring_slots = kMinRingSlots << input.read_below(4), .max_age_ns = kSecondNs};
  TestHost host(geometry);
  const std::span<std::byte> memory = host.get_bytes();
  std::vector<QueryingReader> readers;
  StateTable table(kMaxInstruments);
  publish_updates(input, host, 32);
  use_segment(memory, readers, table);
  use_segment(memory, readers, table);
  publish_updates(input, host, 128);

  // The writer has died. running_writer_damage_test.cpp covers damage under a running one.
  for (int round = 0; round < 4 && !input.is_exhausted(); ++round) {
    damage_segment(input, memory);
    use_segment(input.read_one_in(16) ? memory.first(input.read_below(memory.size())) : memory, readers, table);
  }

  // SegmentFile keeps only a file that has the configured geometry and an intact header.
  store_geometry(*reinterpret_cast<SegmentHeader*>(memory.data()), geometry);
  if (!SegmentView(memory).has_intact_header()) {
    std::ranges::fill(memory, std::byte{});
    initialize_segment(memory, geometry);
  }
  host.restart_writer();
  host.begin_epoch();
  host.publish(define_symbol(3, "A"));
  host.publish_quotes(3, 3);
  CheckingReader reader(host, {});
  reader.catch_up(host.get_epoch());
  host.publish_quotes(3, 3);
  reader.catch_up(host.get_epoch());
  require(reader.get_violation().empty(), reader.get_violation().c_str());
  return std::ranges::any_of(readers, &QueryingReader::poll);
}

}  // namespace furlong::test_support
