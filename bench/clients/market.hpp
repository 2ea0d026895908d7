// The segments of a host with a large universe, written by the benchmark's own thread.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "client/partition_provider.hpp"
#include "common/processes.hpp"
#include "segment/partition_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong::bench {

// Three letters of an underlying, and the number of an option. A letter has 1/26 of the instruments.
inline Symbol make_symbol(std::uint32_t index) {
  const auto get_letter = [&](std::uint32_t divisor) { return static_cast<char>('A' + index / divisor % 26); };
  return Symbol::parse(fmt::format("{}{}{}{:08}", get_letter(1), get_letter(26), get_letter(676), index))
      .value_or(Symbol{});
}

class Market {
 public:
  static constexpr std::uint64_t kRingSlots = 1U << 20U;

  Market(std::uint32_t instrument_count, std::uint32_t partition_count, std::int64_t max_age_ns) {
    const PartitionRule rule(partition_count);
    if (partition_count > 1) partition_file_ = PartitionFile::open_for_daemon(get_directory(), "bench", rule, "");
    std::vector<std::vector<InstrumentState>> tables(partition_count);
    for (std::uint32_t index = 0; index < instrument_count; ++index) {
      InstrumentState state{.valid_fields = kDefinitionValid | kStatusValid | kVolumeValid, .is_defined = 1};
      state.symbol = make_symbol(index);
      tables[rule.get_partition(state.symbol)].push_back(state);
    }
    for (std::uint32_t index = 0; index < partition_count; ++index) {
      const auto id_count = static_cast<std::uint32_t>(tables[index].size());
      Partition& partition =
          partitions_.emplace_back(SegmentFile::open_for_writer({.directory = get_directory(),
                                                                 .stream = get_segment_name("bench", rule, index),
                                                                 .ring_slots = kRingSlots,
                                                                 .max_instruments = id_count,
                                                                 .max_age_ns = max_age_ns,
                                                                 .partition_index = index,
                                                                 .partition_count = partition_count,
                                                                 .partition_rule_hash = rule.get_hash()}),
                                   id_count);
      partition.writer.install({.epoch = {1, index + 1}, .next_sequence = 1, .instrument_count = id_count},
                               tables[index], {0, -kNoTimeNs, 0}, 0);
    }
  }

  [[nodiscard]] std::string get_directory() const { return directory_.get_host_path(0); }

  // The partitions take turns. A quote's bid price is its sequence.
  void append_quote(std::int64_t origin_time_ns) noexcept {
    Partition& partition = partitions_[quote_count_++ % partitions_.size()];
    const auto price = static_cast<Price>(partition.writer.get_state().next_sequence);
    partition.writer.append_update(make_quote(random_() % partition.id_count, 1, {price, price + 1, 3, 4}),
                                   origin_time_ns);
  }
  void commit() noexcept {
    for (Partition& partition : partitions_) partition.writer.commit();
  }

 private:
  struct Partition {
    Partition(SegmentFile segment_file, std::uint32_t instrument_count)
        : file(std::move(segment_file)), id_count(instrument_count) {}

    SegmentFile file;
    SegmentWriter writer{file.get_bytes()};
    std::uint32_t id_count;
  };

  SharedMemoryDirectory directory_{"/dev/shm"};
  std::optional<PartitionFile> partition_file_;
  std::deque<Partition> partitions_;
  std::minstd_rand random_{1};
  std::uint64_t quote_count_ = 0;
};

}  // namespace furlong::bench
