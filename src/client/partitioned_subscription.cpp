// The part of PartitionedSubscriber that routes the subscription, and opens and closes partitions for it.

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "client/partitioned_subscriber.hpp"
#include "client/subscription_text.hpp"

namespace furlong {
namespace {

void add_position(SubscriberImage& image, SubscriberCore& core) {
  const detail::PollBatch& batch = core.get_batch();
  if (core.has_shown_fresh_price()) image.fresh_partitions |= make_partition_set(batch.partition, batch.partition);
  const std::int64_t since_ns = core.get_status_tracker().get_stale_since_ns();
  if (batch.status != Status::kLive && since_ns != kNoTimeNs)
    image.stale_since_ns = image.stale_since_ns == kNoTimeNs ? since_ns : std::min(image.stale_since_ns, since_ns);
  if (batch.epoch != Epoch{}) image.position = core.get_resume_position();
}

}  // namespace

SubscriberImage make_subscriber_image(SubscriberCore& core) {
  SubscriberImage image{.options = core.get_options(),
                        .prefixes = core.get_subscription().get_prefixes(),
                        .status = core.get_batch().status};
  image.options.prefixes = {};
  image.options.recording = nullptr;
  image.options.starts_empty = core.get_table().is_filtered();
  for (const detail::SubscribedInstrument& instrument : core.get_table().get_instruments()) {
    image.is_listed.push_back(core.get_subscription().is_listed(static_cast<std::uint32_t>(image.symbols.size())));
    image.symbols.push_back(instrument.symbol);
  }
  add_position(image, core);
  return image;
}

SubscriberImage PartitionedSubscriber::make_image() const {
  SubscriberImage image{.options = options_, .prefixes = prefixes_, .status = index_.status};
  for (const auto [partition, handle] : handles_.get_locations()) {
    SubscriberCore* const core = find_core(partition);
    image.is_listed.push_back(core != nullptr && core->get_subscription().is_listed(handle));
    image.symbols.push_back(get_symbol({static_cast<std::uint32_t>(image.symbols.size())}));
  }
  for (const Partition& partition : partitions_) {
    if (partition.lost_position) image.position = *partition.lost_position;
  }
  for (SubscriberCore* const core : cores_) add_position(image, *core);
  return image;
}

PartitionedSubscriber::PartitionedSubscriber(SubscriberImage image, PartitionRule rule, PartitionProvider& provider)
    : options_(std::move(image.options)),
      rule_(std::move(rule)),
      provider_(provider),
      partitions_(rule_.get_count()),
      batches_(rule_.get_count(), &idle_batch_),
      index_{.status = image.status, .batches = batches_.data()},
      handles_(rule_.get_count(), index_),
      former_fresh_(image.fresh_partitions),
      translated_updates_(idle_batch_.updates.size()) {
  idle_batch_.clock = options_.clock;
  idle_batch_.is_conflating = options_.conflate;
  idle_batch_.max_age_ns = options_.max_age_ns;
  cores_.reserve(rule_.get_count());

  const bool has_had_snapshot = image.position.epoch != Epoch{};
  const ReaderPosition lost_position = has_had_snapshot ? image.position : get_start_position(options_);
  const bool has_positions = !has_had_snapshot && options_.start_after_partitions.size() == rule_.get_count();
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    // A partition without a position has a gap too: under an earlier rule, its symbols can have been another's.
    if (has_positions && options_.start_after_partitions[index].epoch != Epoch{}) {
      partitions_[index].start_after = options_.start_after_partitions[index];
    } else if (lost_position.epoch != Epoch{}) {
      partitions_[index].lost_position = lost_position;
    }
  }
  if (has_had_snapshot) options_.start_after_partitions = {};

  std::unordered_map<std::string_view, InstrumentHandle> first_handles(image.symbols.size());
  for (const Symbol& symbol : image.symbols) {
    // A symbol has two handles if a segment had one of another partition. A core has only one for it.
    const auto [entry, is_new] = first_handles.emplace(symbol.get_text(), InstrumentHandle{index_.instrument_count});
    if (!is_new) {
      handles_.add_alias(entry->second);
      continue;
    }
    const std::uint32_t index = rule_.get_partition(symbol);
    partitions_[index].former_symbols.push_back(symbol);
    handles_.add_handles(index, partitions_[index].former_symbols.size());
  }
  for (std::size_t handle = 0; handle < image.symbols.size(); ++handle) {
    if (image.is_listed[handle]) subscribe(image.symbols[handle].get_text());
  }
  for (const std::string& prefix : image.prefixes) subscribe_prefix(prefix);
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    if (!options_.starts_empty) add_pattern(index);
  }
  if (has_had_snapshot) forget_unsubscribed_gaps();
  for (SubscriberCore* const core : cores_) {
    core->get_subscription().follow_all_additions();
    core->get_subscription().follow_prefixed_handles();
    core->get_status_tracker().continue_stale_period(image.stale_since_ns);
  }
  joining_ = 0;
}

// A partition that is added after the subscriber's first snapshot starts like any addition, without a gap.
void PartitionedSubscriber::forget_unsubscribed_gaps() noexcept {
  for (Partition& partition : partitions_) {
    if (!partition.core) partition.lost_position.reset();
  }
}

// A gap that is still to be reported is also due to the next subscriber.
std::vector<ReaderPosition> PartitionedSubscriber::get_resume_positions() const {
  std::vector<ReaderPosition> positions;
  positions.reserve(partitions_.size());
  for (const Partition& partition : partitions_) {
    positions.push_back(partition.lost_position.value_or(partition.core ? partition.core->get_resume_position()
                                                                        : partition.start_after));
  }
  return positions;
}

SubscriberCore& PartitionedSubscriber::open_partition(std::uint32_t index) {
  Partition& partition = partitions_[index];
  if (partition.core) return *partition.core;
  SubscriberOptions options = options_;
  options.stream = get_segment_name(options_.stream, rule_, index);
  options.start_after = std::exchange(partition.start_after, {});
  options.start_after_partitions = {};
  partition.core = std::make_unique<SubscriberCore>(options, provider_.open_partition(rule_, index));
  for (const Symbol& symbol : std::exchange(partition.former_symbols, {})) partition.core->add_handle(symbol);
  partition.core->get_batch().translated_updates = translated_updates_.data();
  batches_[index] = &partition.core->get_batch();
  open_ |= make_partition_set(index, index);
  joining_ |= make_partition_set(index, index);
  update_cores();
  return *partition.core;
}

void PartitionedSubscriber::close_partitions(PartitionSet partitions) noexcept {
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    if (!has_partition(partitions, index)) continue;
    Partition& partition = partitions_[index];
    add_handles(index);
    for (const detail::SubscribedInstrument& instrument : partition.core->get_table().get_instruments())
      partition.former_symbols.push_back(instrument.symbol);
    if (batch_ == batches_[index]) switch_batch(idle_batch_);
    batches_[index] = &idle_batch_;
    partition.core.reset();
    partition.lost_position.reset();
  }
  open_ &= ~partitions;
  joining_ &= open_;
  pending_ &= open_;
  update_cores();
}

void PartitionedSubscriber::update_cores() noexcept {
  cores_.clear();
  for (const Partition& partition : partitions_) {
    if (partition.core) cores_.push_back(partition.core.get());
  }
  for (SubscriberCore* const core : cores_) core->get_batch().sharing_count = static_cast<std::uint8_t>(cores_.size());
}

SubscriberCore& PartitionedSubscriber::add_pattern(std::uint32_t partition) {
  SubscriberCore& core = open_partition(partition);
  ++partitions_[partition].pattern_count;
  needed_ |= make_partition_set(partition, partition);
  return core;
}

void PartitionedSubscriber::remove_pattern(std::uint32_t partition) noexcept {
  partitions_[partition].core->apply_subscription();
  if (--partitions_[partition].pattern_count == 0) needed_ &= ~make_partition_set(partition, partition);
}

void PartitionedSubscriber::add_handles(std::uint32_t partition) noexcept {
  constexpr std::size_t kMaxCopiedHandleCount = 4096;
  const InstrumentTable& table = partitions_[partition].core->get_table();
  if (table.get_instrument_count() > kMaxCopiedHandleCount) handles_.reserve_handles(partition, table.get_id_count());
  handles_.add_handles(partition, table.get_instrument_count());
}

InstrumentHandle PartitionedSubscriber::subscribe(std::string_view text) {
  const Symbol symbol = parse_subscription_text("symbol", text, options_.starts_empty);
  const std::uint32_t partition = rule_.get_partition(symbol);
  SubscriberCore& core = open_partition(partition);
  if (!core.get_subscription().is_listed(core.get_table().find_symbol(symbol))) add_pattern(partition);
  const InstrumentHandle instrument = core.get_subscription().add_symbol(text);
  core.apply_subscription();
  add_handles(partition);
  return handles_.get_handles(partition)[instrument.index];
}

void PartitionedSubscriber::subscribe_prefix(std::string_view text) {
  if (!prefixes_.insert(parse_subscription_text("prefix", text, options_.starts_empty))) return;
  const PartitionSet partitions = rule_.get_prefix_partitions(text);
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    if (has_partition(partitions, index)) add_pattern(index).get_subscription().add_prefix(text);
  }
}

bool PartitionedSubscriber::has_pending_additions() const noexcept {
  return std::ranges::any_of(cores_, [&](SubscriberCore* core) {
    const detail::PollBatch& batch = core->get_batch();
    return core->has_pending_additions() || (has_partition(joining_, batch.partition) && batch.epoch == Epoch{});
  });
}

bool PartitionedSubscriber::unsubscribe(std::string_view text) {
  const std::uint32_t partition = rule_.get_partition(parse_subscription_text("symbol", text, options_.starts_empty));
  SubscriberCore* const core = find_core(partition);
  if (core == nullptr || !core->get_subscription().remove_symbol(text)) return false;
  remove_pattern(partition);
  return true;
}

bool PartitionedSubscriber::unsubscribe_prefix(std::string_view text) {
  if (!prefixes_.erase(parse_subscription_text("prefix", text, options_.starts_empty))) return false;
  const PartitionSet partitions = rule_.get_prefix_partitions(text);
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    if (has_partition(partitions, index) && partitions_[index].core->get_subscription().remove_prefix(text))
      remove_pattern(index);
  }
  return true;
}

std::vector<std::string> PartitionedSubscriber::get_undefined_symbols() const {
  std::vector<std::string> symbols;
  for (SubscriberCore* const core : cores_) {
    core->get_batch().apply_delivered_updates();
    std::ranges::move(core->get_subscription().get_undefined_symbols(), std::back_inserter(symbols));
  }
  std::ranges::sort(symbols, {}, [&](const std::string& text) {
    return find_instrument(Symbol::parse(text).value_or(Symbol{})).value_or(InstrumentHandle{}).index;
  });
  return symbols;
}

std::optional<InstrumentHandle> PartitionedSubscriber::find_instrument(const Symbol& symbol) const noexcept {
  const std::uint32_t partition = rule_.get_partition(symbol);
  const SubscriberCore* const core = find_core(partition);
  if (core == nullptr) return std::nullopt;
  const std::uint32_t handle = core->get_table().find_symbol(symbol);
  const std::span<const InstrumentHandle> handles = handles_.get_handles(partition);
  return handle < handles.size() && core->is_subscribed(handle) ? std::optional(handles[handle]) : std::nullopt;
}

const Symbol& PartitionedSubscriber::get_symbol(InstrumentHandle instrument) const noexcept {
  const auto [index, handle] = handles_.get_locations()[instrument.index];
  const Partition& partition = partitions_[index];
  return partition.core ? partition.core->get_table().get_instruments()[handle].symbol
                        : partition.former_symbols[handle];
}

}  // namespace furlong
