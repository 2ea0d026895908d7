#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/partition_rule.hpp"
#include "feed/files/symbol_index.hpp"
#include "feed/trace.hpp"

namespace furlong {

// Divides one session of a feed among a stream's partitions, and gives each partition dense ids of its own.
//
// Invariant: a field that is valid in a partition is valid in the whole feed, and has the same value there. An event
// that spans partitions becomes one event in each, which ends when the whole one does.
class PartitionRouter {
 public:
  // id_limits has each partition's max_instruments. The feed's ids are below their sum.
  PartitionRouter(PartitionRule rule, std::span<const std::uint32_t> id_limits);

  [[nodiscard]] static std::uint32_t sum_id_limits(std::span<const std::uint32_t> id_limits) noexcept;
  [[nodiscard]] std::uint32_t get_id_limit() const noexcept { return static_cast<std::uint32_t>(routes_.size()); }

  // Appends to the outputs: at most kMaxOutputCount entries to each. An invalid update of a defined instrument is
  // passed on, also if its kind is a marker's, and a feed gap goes to all. Only a new symbol can allocate, besides the
  // outputs.
  void route_entry(const Update& entry);
  void append_to_all(const Update& entry);
  [[nodiscard]] std::span<const Update> get_output(std::uint32_t partition_index) const noexcept {
    return partitions_[partition_index].output;
  }
  // Those whose output is not empty.
  [[nodiscard]] PartitionSet get_output_partitions() const noexcept { return output_partitions_; }
  void clear_outputs() noexcept {
    for (; output_partitions_ != 0; output_partitions_ &= output_partitions_ - 1)
      partitions_[std::countr_zero(output_partitions_)].output.clear();
  }
  void reserve_outputs(std::size_t entry_count);
  [[nodiscard]] bool is_inside_event() const noexcept { return open_partitions_ != 0; }
  void prefetch_route(const Update& entry) const noexcept {
    if (entry.instrument_id < routes_.size()) __builtin_prefetch(&routes_[entry.instrument_id]);
  }
  // For a new session.
  void forget_instruments();

  static constexpr std::size_t kMaxOutputCount = 2;

 private:
  static constexpr std::uint32_t kNoId = UINT32_MAX;

  struct Route {
    std::uint32_t instrument_id : 24 = 0;  // In the partition. Without one, the fields that updates have changed.
    std::uint32_t partition_index : 7 = 0;
    std::uint32_t is_defined : 1 = 0;
  };
  struct Partition {
    std::uint32_t id_limit = 0;
    std::uint32_t id_count = 0;
    std::vector<std::uint32_t> free_ids;
    std::vector<Update> output;
  };

  void route_definition(const Update& definition, const Symbol& symbol);
  void append_update(std::uint32_t partition_index, std::uint32_t instrument_id, const Update& update);
  void release_route(std::uint32_t feed_id);
  void end_events(std::int64_t source_time_ns);

  PartitionRule rule_;
  std::vector<Partition> partitions_;
  HugePageVector<Route> routes_;               // By the feed's id.
  std::vector<std::uint32_t> symbol_indexes_;  // By the feed's id, of each defined one.
  SymbolIndex symbols_{kNoId};
  std::vector<std::uint32_t> feed_ids_;  // By the index of a symbol. kNoId if it has none.
  PartitionSet open_partitions_ = 0;     // Those that are inside an event.
  PartitionSet output_partitions_ = 0;
};

// The entries of `trace` that belong to one partition, with that partition's ids. `trace` has no snapshots.
// A placeholder stands for each long run of other partitions' entries, so that a read ends although `trace` does not.
[[nodiscard]] std::unique_ptr<Trace> select_partition(std::unique_ptr<Trace> trace, PartitionRouter router,
                                                      std::uint32_t partition_index);

}  // namespace furlong
