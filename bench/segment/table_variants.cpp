// What each part of the state table costs for a quote, and what the designs without it would save
// (journal/table-cost.md). The variants alternate in one process. Only the stores and the arithmetic are modelled.

#include <algorithm>
#include <cstdio>
#include <memory>

#include "common/cpu.hpp"
#include "core/spin.hpp"
#include "os/huge_page_allocator.hpp"
#include "segment/record.hpp"
#include "segment/state/change_log.hpp"
#include "segment/traffic.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kUpdatesPerRound = 1U << 19U;
constexpr std::size_t kPrefetchDistance = 64;
constexpr int kRoundCount = 21;

struct Design {
  bool has_private_copy = true;
  bool has_log = true;
  bool has_checksum = true;
  bool copies_slot = false;  // The entry is a copy of the last slot, whose checksum it inherits. Nothing is loaded.
};

struct Tables {
  explicit Tables(const TrafficOptions& options)
      : private_entries(options.instrument_count), shared_entries(options.instrument_count) {
    std::vector<Update> updates(kUpdatesPerRound + kPrefetchDistance);
    Traffic(options).fill_updates(updates);
    for (const Update& update : updates) ids.push_back(update.instrument_id);
    for (std::size_t index = 0; index < records.size(); ++index) records[index].update = updates[index];
  }

  std::array<RecordLine, 256> records{};
  ChangeLog log{};
  HugePageVector<TableEntry> private_entries;
  HugePageVector<TableEntry> shared_entries;
  std::vector<std::uint32_t> ids;
};

template <Design Variant>
[[gnu::target("avx2"), gnu::flatten]] void apply_quotes(Tables& tables) {
  TableEntry* const shared_entries = tables.shared_entries.data();
  TableEntry* const entries = Variant.has_private_copy ? tables.private_entries.data() : shared_entries;
  const std::uint32_t* const ids = tables.ids.data();
  for (std::uint64_t sequence = 0; sequence < kUpdatesPerRound; ++sequence) {
    prefetch_for_write(&shared_entries[ids[sequence + kPrefetchDistance]]);
    if (Variant.has_private_copy) prefetch_for_write(&entries[ids[sequence + kPrefetchDistance]]);
    auto* const words = reinterpret_cast<std::uint64_t*>(&entries[ids[sequence]]);
    auto* const shared_words = reinterpret_cast<std::uint64_t*>(&shared_entries[ids[sequence]]);
    const RecordLine& record = tables.records[sequence % tables.records.size()];
    WordQuad value;
    std::memcpy(&value, &record.update.source_time_ns, sizeof(value));
    std::uint64_t checksum = record.sequence;
    if (!Variant.copies_slot) {
      WordQuad previous;
      std::memcpy(&previous, words + 4, sizeof(previous));
      if (Variant.has_log) {
        store_shared_quad(tables.log.value.data(), previous);
        SharedStore{}(tables.log.entry.checksum, words[0]);
        SharedStore{}(tables.log.entry.state.sequence, words[2]);
      }
      constexpr WordQuad kRotations{12, 31, 50, 5};
      const WordQuad terms = (previous ^ value) << kRotations | (previous ^ value) >> (64 - kRotations);
      if (Variant.has_checksum)
        checksum = words[0] ^ get_checksum_term(words[2] ^ sequence, 2) ^ terms[0] ^ terms[1] ^ terms[2] ^ terms[3];
    }
    const auto store_quote = [&](std::uint64_t* target) {
      SharedStore{}(target[0], checksum);
      store_shared_quad(target + 4, value);
      end_write(target[2], sequence);
    };
    if (Variant.has_private_copy) store_quote(words);
    begin_write(shared_words[2]);
    store_quote(shared_words);
  }
}

void measure_variants(const char* workload, const TrafficOptions& options) {
  const std::vector<std::pair<const char*, void (*)(Tables&)>> variants{
      {"the product", apply_quotes<Design{}>},
      {"without the log", apply_quotes<Design{.has_log = false}>},
      {"without the checksum", apply_quotes<Design{.has_checksum = false}>},
      {"without the private copy", apply_quotes<Design{.has_private_copy = false}>},
      {"two copies of the last slot", apply_quotes<Design{.copies_slot = true}>},
      {"one copy of the last slot", apply_quotes<Design{.has_private_copy = false, .copies_slot = true}>},
  };
  const auto tables = std::make_unique<Tables>(options);
  std::vector<std::vector<double>> results_ns(variants.size());
  for (int round = 0; round < kRoundCount; ++round) {
    for (std::size_t index = 0; index < variants.size(); ++index) {
      const std::int64_t start_ns = get_time_ns();
      variants[index].second(*tables);
      results_ns[index].push_back(static_cast<double>(get_time_ns() - start_ns) / kUpdatesPerRound);
    }
  }
  for (std::size_t index = 0; index < variants.size(); ++index) {
    std::vector<double>& values = results_ns[index];
    std::ranges::sort(values);
    std::printf("%-8s %-28s %5.1f (%.1f-%.1f)\n", workload, variants[index].first, values[kRoundCount / 2],
                values.front(), values.back());
  }
}

}  // namespace
}  // namespace furlong::bench

int main() {
  using namespace furlong::bench;
  pin_to_cpu(list_cpus_descending().front());
  measure_variants("zipf", {});
  measure_variants("uniform", {.instrument_count = 1'500'000, .is_uniform = true});
}
