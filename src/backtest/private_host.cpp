#include "backtest/private_host.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "os/mapping.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMaxSequence = kMaxFeedSequence / 2;

class PrivateSegmentProvider final : public SegmentProvider {
 public:
  explicit PrivateSegmentProvider(std::span<std::byte> bytes) : view_(std::in_place, bytes) {}

  std::optional<SegmentView> find_new_segment() override { return std::exchange(view_, std::nullopt); }
  bool is_real_time() const noexcept override { return false; }

 private:
  std::optional<SegmentView> view_;
};

// Only the pages that are used take memory.
std::shared_ptr<std::byte> allocate_segment(const SegmentGeometry& geometry) {
  const std::size_t size = get_segment_size(geometry);
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw_errno("cannot allocate a backtest's segment: size_bytes=" + std::to_string(size));
  std::shared_ptr<std::byte> memory(static_cast<std::byte*>(address),
                                    [size](std::byte* bytes) { munmap(bytes, size); });
  initialize_segment({memory.get(), size}, geometry);
  return memory;
}

}  // namespace

PrivateHost::PrivateHost(std::uint32_t max_instruments, std::int64_t max_age_ns)
    : geometry_{.max_instruments = max_instruments,
                .ring_slots = 2 * kMaxUnreadCount,
                .max_age_ns = max_age_ns,
                .user_kind_count = kMaxUserKindCount,
                .book_depth = kMaxBookDepth},
      memory_(allocate_segment(geometry_)),
      writer_(get_bytes()) {}

std::unique_ptr<SegmentProvider> PrivateHost::make_provider() const {
  return std::make_unique<PrivateSegmentProvider>(get_bytes());
}

// A stale host's bound makes everything look older than max_age.
ClockBound PrivateHost::get_clock_bound() const noexcept {
  return {.offset_ns = is_live_ ? 0 : -geometry_.max_age_ns - 1,
          .valid_until_ns = std::numeric_limits<std::int64_t>::max()};
}

// The recorded position. A feed file has none, and gets the next epoch or sequence. So does a recording that steps back
// within its epoch, which a subscriber would refuse.
StreamPosition PrivateHost::choose_position(const MarketTable& table, bool is_after_gap) {
  const StreamState& current = writer_.get_state();
  const ReaderPosition recorded = table.get_position();
  const bool is_recorded = recorded.epoch != Epoch{};
  StreamPosition position{.epoch = is_recorded ? recorded.epoch : Epoch{current.epoch.counter + 1, 0},
                          .next_sequence = std::min(recorded.sequence, kMaxSequence) + 1,
                          .instrument_count = table.get_instrument_count()};
  if (std::exchange(recorded_epoch_, recorded.epoch) == recorded.epoch && writer_.has_table()) {
    position.epoch = current.epoch;
    position.next_sequence =
        std::max(position.next_sequence, current.next_sequence + (is_after_gap && !is_recorded ? 1 : 0));
    if (table.has_feed_gap()) position.feed_gap = current.feed_gap;
  } else if (position.epoch == current.epoch) {  // It equals the one that a feed file was given.
    position.epoch = {current.epoch.counter + 1, 0};
  }
  if (table.has_feed_gap() && position.feed_gap.sequence == 0) position.feed_gap = {position.next_sequence - 1};
  position.set_feed_position(table.get_feed_position());
  return position;
}

void PrivateHost::install_table(const MarketTable& table, bool is_after_gap, std::int64_t now_ns) {
  StreamPosition position = choose_position(table, is_after_gap);
  position.origin_time_ns = now_ns;
  const StreamState& current = writer_.get_state();
  const std::uint64_t comparable_count = position.epoch == current.epoch ? current.instrument_count : 0;
  std::vector<InstrumentState> entries(table.get_instrument_count());
  detail::UserValueTable previous_values(0, kMaxUserKindCount, kMaxBookDepth);
  for (std::uint32_t id = 0; id < entries.size(); ++id) {
    // An entry that keeps its sequence is not reported as changed.
    InstrumentState previous = id < comparable_count ? writer_.get_entry(id, previous_values) : InstrumentState{};
    previous.valid_fields = detail::get_valid_fields(previous, position.feed_gap);
    entries[id] = table.get_state(id);
    entries[id].sequence = previous.sequence;
    bool is_changed = entries[id] != previous;
    detail::visit_user_kinds(previous.user_kinds, [&](std::uint32_t kind_index) {
      is_changed |= previous_values.get_value(id, kind_index) != table.get_user_values().get_value(id, kind_index);
    });
    is_changed |= !std::ranges::equal(previous_values.get_books().get_row(id, previous.book_depth),
                                      table.get_user_values().get_books().get_row(id, previous.book_depth));
    if (is_changed) entries[id].sequence = position.next_sequence - 1;
  }
  writer_.install(position, entries, get_clock_bound(), 0, {}, table.get_user_values());
}

bool PrivateHost::changes_symbol(const Update& definition) const noexcept {
  const std::uint32_t id = definition.instrument_id;
  return id >= writer_.get_state().instrument_count || writer_.get_entry(id).symbol != definition.symbol;
}

void PrivateHost::publish_updates(std::span<const Update> updates, std::span<const std::int64_t> times_ns) noexcept {
  writer_.append_updates(updates.size(), [=](std::uint64_t index) {
    return TimedUpdateView{updates[index], times_ns[index]};
  });
  writer_.commit();
}

void PrivateHost::skip_to_position(const ReaderPosition& position, std::int64_t now_ns) noexcept {
  const StreamState& current = writer_.get_state();
  const std::uint64_t next_sequence = std::min(position.sequence, kMaxSequence) + 1;
  if (next_sequence > current.next_sequence) writer_.skip_sequences(next_sequence - current.next_sequence);
  if (std::exchange(recorded_epoch_, position.epoch) != position.epoch && position.epoch > current.epoch)
    writer_.continue_in_epoch(position.epoch, {{current.epoch, current.next_sequence}}, get_clock_bound(), now_ns);
  if (!is_inside_event()) return publish_heartbeat(now_ns);
  writer_.set_clock_bound(get_clock_bound());  // Unlike a heartbeat, this control record does not interrupt an event.
  writer_.commit();
}

void PrivateHost::publish_feed_gap(std::uint64_t missing_count, std::int64_t now_ns) noexcept {
  Update gap = make_feed_gap(now_ns);
  const std::uint64_t sequence = writer_.get_state().get_feed_position().next_sequence;
  gap.feed_gap = {sequence, sequence + missing_count};
  writer_.append_update(gap, now_ns);
  writer_.commit();
}

void PrivateHost::publish_heartbeat(std::int64_t now_ns) noexcept {
  writer_.append_heartbeat(now_ns);
  writer_.commit();
}

void PrivateHost::set_live(bool is_live, std::int64_t now_ns) noexcept {
  is_live_ = is_live;
  if (!writer_.has_table()) return;
  writer_.append_heartbeat(now_ns);
  writer_.set_clock_bound(get_clock_bound());
  writer_.commit();
}

}  // namespace furlong
