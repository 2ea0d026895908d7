#include "feed/partition_router.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "furlong/detail/apply_update.hpp"
#include "furlong/feed_message.hpp"
#include "segment/invalid_update.hpp"

namespace furlong {

PartitionRouter::PartitionRouter(PartitionRule rule, std::span<const std::uint32_t> id_limits)
    : rule_(std::move(rule)), routes_(sum_id_limits(id_limits)), symbol_indexes_(routes_.size()) {
  for (const std::uint32_t id_limit : id_limits) partitions_.push_back({.id_limit = id_limit});
}

std::uint32_t PartitionRouter::sum_id_limits(std::span<const std::uint32_t> id_limits) noexcept {
  return std::min(std::accumulate(id_limits.begin(), id_limits.end(), 0U), kMaxFeedInstruments - 2);
}

void PartitionRouter::forget_instruments() {
  for (Partition& partition : partitions_) {
    partition.id_count = 0;
    partition.free_ids.clear();
  }
  std::ranges::fill(routes_, Route{});
  symbols_ = SymbolIndex(kNoId);
  feed_ids_.clear();
  open_partitions_ = 0;
}

inline void PartitionRouter::append_update(std::uint32_t partition_index, std::uint32_t instrument_id,
                                           const Update& update) {
  partitions_[partition_index].output.emplace_back(update).instrument_id = instrument_id;
  output_partitions_ |= PartitionSet{1} << partition_index;
  open_partitions_ &= ~(PartitionSet{1} << partition_index);
  open_partitions_ |= PartitionSet{detail::has_continuing_flags(update)} << partition_index;
}

void PartitionRouter::append_to_all(const Update& entry) {
  for (Partition& partition : partitions_) partition.output.push_back(entry);
  output_partitions_ = rule_.get_all_partitions();
}

void PartitionRouter::reserve_outputs(std::size_t entry_count) {
  for (Partition& partition : partitions_) partition.output.reserve(entry_count);
}

void PartitionRouter::route_entry(const Update& entry) {
  if (entry.kind == UpdateKind::kFeedGap) [[unlikely]] {
    append_to_all(entry);
    open_partitions_ = 0;
    return;
  }
  const std::optional<Symbol> symbol =
      entry.kind == UpdateKind::kDefinition ? Symbol::parse(entry.symbol.get_text()) : std::nullopt;
  if (symbol) [[unlikely]] {
    route_definition(entry, *symbol);
  } else if (entry.instrument_id < routes_.size()) {
    Route& route = routes_[entry.instrument_id];
    if (route.is_defined != 0) [[likely]] {
      append_update(route.partition_index, route.instrument_id, entry);
    } else {
      const bool is_valid = validate_update(entry, get_id_limit()) == PublishResult::kAccepted;
      route.instrument_id |= detail::get_changed_defaults(is_valid ? entry : make_replacement(entry, get_id_limit()));
    }
  }
  if (open_partitions_ != 0 && !detail::has_continuing_flags(entry)) end_events(entry.source_time_ns);
}

void PartitionRouter::route_definition(const Update& definition, const Symbol& symbol) {
  const std::uint32_t partition_index = rule_.get_partition(symbol);
  Partition& partition = partitions_[partition_index];
  const std::uint32_t feed_id = definition.instrument_id;
  // A publisher invalidates the symbol of a definition whose id is too high.
  if (feed_id >= routes_.size()) return append_update(partition_index, partition.id_limit, definition);

  Route& route = routes_[feed_id];
  if (route.is_defined != 0 && route.partition_index != partition_index) {
    // No update undefines an id, so its former symbol stays invalid until a new instrument takes that id.
    Update invalidation = make_invalidation(0, definition.source_time_ns, kAllFieldsValid);
    continue_event(invalidation);
    append_update(route.partition_index, route.instrument_id, invalidation);
    release_route(feed_id);
  }
  std::uint8_t missed_fields = 0;
  if (route.is_defined != 0) {
    feed_ids_[symbol_indexes_[feed_id]] = kNoId;
  } else if (!partition.free_ids.empty() || partition.id_count < partition.id_limit) {
    missed_fields = static_cast<std::uint8_t>(route.instrument_id);
    route = {partition.free_ids.empty() ? partition.id_count++ : partition.free_ids.back(), partition_index, 1};
    if (!partition.free_ids.empty()) partition.free_ids.pop_back();
  }
  const std::uint32_t symbol_index = symbols_.find_or_add(symbol).value_or(SymbolIndex::Entry{}).instrument_id;
  if (symbol_index == feed_ids_.size()) feed_ids_.push_back(kNoId);
  if (feed_ids_[symbol_index] != kNoId) release_route(feed_ids_[symbol_index]);  // The symbol has moved.
  if (route.is_defined == 0) return append_update(partition_index, partition.id_limit, definition);  // It is full.
  feed_ids_[symbol_index] = feed_id;
  symbol_indexes_[feed_id] = symbol_index;

  Update update = definition;
  if (missed_fields != 0) continue_event(update);
  append_update(partition_index, route.instrument_id, update);
  if (missed_fields == 0) return;
  update = make_invalidation(0, definition.source_time_ns, missed_fields);
  continue_event(update);
  append_update(partition_index, route.instrument_id, update);
}

void PartitionRouter::release_route(std::uint32_t feed_id) {
  Route& route = routes_[feed_id];
  partitions_[route.partition_index].free_ids.push_back(route.instrument_id);
  feed_ids_[symbol_indexes_[feed_id]] = kNoId;
  route = {};
}

void PartitionRouter::end_events(std::int64_t source_time_ns) {
  output_partitions_ |= open_partitions_;
  for (; open_partitions_ != 0; open_partitions_ &= open_partitions_ - 1) {
    std::vector<Update>& output = partitions_[std::countr_zero(open_partitions_)].output;
    if (output.empty() || is_marker(output.back().kind)) output.push_back(make_invalidation(0, source_time_ns, 0));
    end_event(output.back());
  }
}

namespace {

class PartitionTrace final : public Trace {
 public:
  PartitionTrace(std::unique_ptr<Trace> trace, PartitionRouter router, std::uint32_t partition_index)
      : input_(std::move(trace)), router_(std::move(router)), partition_index_(partition_index) {}

  std::size_t read(const TraceBuffer& buffer) override {
    std::size_t count = 0;
    while (count + PartitionRouter::kMaxOutputCount <= buffer.size() &&
           (count == 0 ? input_.has_entry() : input_.has_buffered_entry())) {
      const Update& input = input_.get_entry();
      is_marker(input.kind) ? router_.append_to_all(input) : router_.route_entry(input);
      std::span<const Update> output = router_.get_output(partition_index_);
      if (output.empty() && ++skipped_count_ >= kMaxSkippedCount && !router_.is_inside_event())
        output = {&placeholder_, 1};
      for (const Update& entry : output) {
        skipped_count_ = 0;
        buffer.times_ns[count] = input_.get_time_ns();
        buffer.updates[count++] = entry;
      }
      router_.clear_outputs();
      input_.advance();
    }
    return count;
  }
  std::int64_t get_start_time_ns() override { return input_.get_trace().get_start_time_ns(); }

 private:
  static constexpr std::size_t kMaxSkippedCount = 1024;

  Update placeholder_ = make_invalidation(0, 0, 0);
  TraceCursor input_;
  PartitionRouter router_;
  std::uint32_t partition_index_;
  std::size_t skipped_count_ = 0;
};

}  // namespace

std::unique_ptr<Trace> select_partition(std::unique_ptr<Trace> trace, PartitionRouter router,
                                        std::uint32_t partition_index) {
  return std::make_unique<PartitionTrace>(std::move(trace), std::move(router), partition_index);
}

}  // namespace furlong
