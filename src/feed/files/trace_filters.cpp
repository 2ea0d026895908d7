#include "feed/files/trace_filters.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "feed/files/event_ends.hpp"
#include "feed/files/instrument_id_map.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

class RangeTrace final : public BufferedTrace {
 public:
  RangeTrace(std::unique_ptr<Trace> input, std::int64_t begin_ns, std::int64_t end_ns,
             std::function<void(Trace&)> check_rest)
      : start_time_ns_(add_times(input->get_start_time_ns(), begin_ns)),
        input_(std::move(input)),
        begin_ns_(begin_ns),
        end_ns_(end_ns),
        check_rest_(std::move(check_rest)) {
    if (begin_ns != 0) input_.get_trace().skip_toward(begin_ns);
    MarketTable table;
    bool has_state = false;
    for (; input_.has_entry() && is_before(begin_ns); pass_entry()) {
      table.apply_entry(input_.get_entry());
      has_state = true;
    }
    if (begin_ns >= end_ns || !input_.has_entry()) {
      throw std::invalid_argument("the time range is empty or outside the input, which starts at " +
                                  format_timestamp(input_.get_trace().get_start_time_ns()));
    }
    if (!has_state) return;
    append_entry(0, make_freshness_marker(table.is_live()));
    table.emit_snapshot([&](Update entry) {
      if (entry.kind == kSnapshotBeginMarker && !table.is_live()) entry.flags = kUnconfirmedSnapshotFlag;
      append_entry(0, entry);
    });
    if (table.has_former_symbols()) table_ = std::move(table);
  }

  std::int64_t get_start_time_ns() override { return start_time_ns_; }

 private:
  bool decode_next() override {
    if (!input_.has_entry()) return false;
    if (!is_before(end_ns_)) {
      if (check_rest_) std::exchange(check_rest_, nullptr)(input_.get_trace());
      return false;
    }
    for (; input_.has_buffered_entry() && is_before(end_ns_); pass_entry()) {
      Update entry = input_.get_entry();
      if (table_) table_->apply_and_flag_entry(entry);
      append_entry(std::min(input_.get_time_ns(), end_ns_ - 1) - begin_ns_, entry);
    }
    return true;
  }

  // The rest of an event is on the side of its first update.
  [[nodiscard]] bool is_before(std::int64_t time_ns) const noexcept {
    return input_.get_time_ns() < time_ns || shares_source_event(previous_, input_.get_entry());
  }
  void pass_entry() noexcept {
    previous_ = input_.get_entry();
    input_.advance();
  }

  std::int64_t start_time_ns_;
  TraceCursor input_;
  Update previous_;  // The entry before that of input_.
  std::int64_t begin_ns_;
  std::int64_t end_ns_;
  std::function<void(Trace&)> check_rest_;
  // Only if a symbol lost its id before the range. No update of the snapshot tells that, so its next definition must.
  std::optional<MarketTable> table_;
};

class IdLimitingTrace final : public Trace {
 public:
  IdLimitingTrace(std::unique_ptr<Trace> input, std::uint32_t max_instruments, std::string name)
      : input_(std::move(input)), max_instruments_(max_instruments), name_(std::move(name)) {}

  std::size_t read(const TraceBuffer& buffer) override {
    const std::size_t count = input_->read(buffer);
    if (ids_.map_entries(buffer.updates.first(count))) return count;
    throw std::runtime_error(name_ + ": the input has more instruments at one time than max_instruments=" +
                             std::to_string(max_instruments_));
  }
  std::int64_t get_start_time_ns() override { return input_->get_start_time_ns(); }
  void skip_toward(std::int64_t time_ns) override { input_->skip_toward(time_ns); }

 private:
  std::unique_ptr<Trace> input_;
  std::uint32_t max_instruments_;
  std::string name_;
  InstrumentIdMap ids_{max_instruments_};
};

class FlatTrace final : public BufferedTrace {
 public:
  FlatTrace(std::unique_ptr<Trace> input, std::function<void()> on_stale_period)
      : input_(std::move(input)), on_stale_period_(std::move(on_stale_period)) {}

  std::int64_t get_start_time_ns() override { return input_.get_trace().get_start_time_ns(); }

 private:
  static constexpr std::size_t kMaxHeldCount = 1U << 20U;

  bool decode_next() override {
    if (!input_.has_entry()) {
      finish_output();
      return false;
    }
    for (; input_.has_buffered_entry(); input_.advance()) convert_entry(input_.get_entry());
    return true;
  }

  void convert_entry(const Update& entry) {
    flush_snapshot_update(entry);
    const bool is_new_symbol =
        has_output_gap_ && entry.kind == UpdateKind::kDefinition &&
        (!table_.is_defined(entry.instrument_id) || table_.get_state(entry.instrument_id).symbol != entry.symbol);
    if (needs_defaults() || entry.kind == kSnapshotBeginMarker) table_.apply_entry(entry);
    if (entry.kind == UpdateKind::kFeedGap) {
      has_input_gap_ = true;
      emit_feed_gap(get_missing_count(entry));
    } else if (!is_marker(entry.kind)) [[likely]] {
      if (is_inside_snapshot_) {
        snapshot_update_ = entry;
      } else {
        append_update(entry);
      }
      source_time_ns_ = entry.source_time_ns;
      has_valid_fields_ = true;
      if (is_new_symbol && !is_inside_snapshot_) restate_defaults(entry);
    } else if (is_freshness_marker(entry.kind)) {
      convert_freshness(entry);
    } else if (entry.kind == kSnapshotBeginMarker) {
      is_inside_snapshot_ = true;
      is_snapshot_unconfirmed_ = (entry.flags & kUnconfirmedSnapshotFlag) != 0;
      has_input_gap_ = false;
      if (has_valid_fields_) emit_feed_gap(1);
    } else if (entry.kind == kSnapshotEndMarker) {
      is_inside_snapshot_ = false;
    } else if (entry.kind == kPositionMarker && (entry.flags & kEndOfEventFlag) != 0) {
      end_held_event();
    }
  }

  // The updates of one instrument in a snapshot are one event, so each waits for the next entry.
  void flush_snapshot_update(const Update& next_entry) {
    std::optional<Update> update = std::exchange(snapshot_update_, std::nullopt);
    if (!update) return;
    if (update->kind == UpdateKind::kTrade) update->kind = UpdateKind::kLastTrade;  // As release 0.3 recorded it.
    const bool is_update = !is_marker(next_entry.kind) && next_entry.kind != UpdateKind::kFeedGap;
    is_update&& next_entry.instrument_id == update->instrument_id ? continue_event(*update) : end_event(*update);
    append_update(*update);
  }

  void append_update(Update update) {
    // Each update becomes a message of its own, so only its flags can continue the event.
    if (detail::continues_event(update)) continue_event(update);
    detail::set_feed_step(update, detail::kFinalStep);
    const std::int64_t time_ns = input_.get_time_ns();
    if (!on_stale_period_) return append_entry(time_ns, update);
    if (!is_stale() && time_ns != event_time_ns_) close_held_event();
    if (std::exchange(is_snapshot_held_, is_inside_snapshot_ && is_stale()) && !is_snapshot_held_)
      std::ranges::for_each(std::span(held_.updates).subspan(event_index_), continue_event);
    event_time_ns_ = time_ns;
    held_.append(time_ns, update);
    if (!is_snapshot_held_ && !detail::continues_event(update)) close_held_event();
  }

  [[nodiscard]] bool is_stale() const noexcept { return stale_since_ns_ != kMaxScheduledTimeNs; }

  // Without its stale marker, an event that paused would end where time advances. So it plays when it resumed.
  void close_held_event() {
    std::ranges::fill(std::span(held_.times_ns).subspan(event_index_), event_time_ns_);
    event_index_ = held_.updates.size();
    is_snapshot_held_ = false;
    if (is_stale() && event_index_ < kMaxHeldCount) return;
    for (std::size_t index = 0; index < event_index_; ++index)
      append_entry(held_.times_ns[index], held_.updates[index]);
    if (event_index_ != 0) output_time_ns_ = held_.times_ns.back();
    has_output_values_ |= event_index_ != 0;
    held_.resize(0);
    event_index_ = 0;
  }

  // At the current entry's time.
  void end_held_event() {
    if (event_index_ != held_.updates.size()) end_event(held_.updates.back());
    event_time_ns_ = input_.get_time_ns();
    close_held_event();
  }

  void convert_freshness(const Update& marker) {
    if (!on_stale_period_) return append_entry(input_.get_time_ns(), marker);
    if (marker.kind == kStaleMarker) {
      stale_since_ns_ = std::min(stale_since_ns_, input_.get_time_ns());
      is_snapshot_unconfirmed_ |= input_.get_time_ns() != event_time_ns_;
    } else if (is_stale()) {
      if (std::exchange(stale_since_ns_, kMaxScheduledTimeNs) < input_.get_time_ns()) on_stale_period_();
      end_held_event();  // A recorder is stale until the end of a paused event, which no entry need have.
    }
  }

  // The end of a file would end an unfinished event, and make a snapshot fresh that never was, so a feed gap cuts
  // both.
  void finish_output() {
    if (is_stale()) on_stale_period_();
    const bool is_cut =
        is_stale() && event_index_ != held_.updates.size() && (!is_snapshot_held_ || is_snapshot_unconfirmed_);
    if (is_cut) std::ranges::for_each(std::span(held_.updates).subspan(event_index_), continue_event);
    stale_since_ns_ = kMaxScheduledTimeNs;
    close_held_event();
    if (is_cut) append_entry(output_time_ns_, make_feed_gap(source_time_ns_));
  }

  void emit_feed_gap(std::uint64_t missing_count) {
    if (is_inside_snapshot_ && has_output_gap_ && !has_valid_fields_) return;
    if (!is_stale()) close_held_event();
    // Without freshness markers, only a gap can end the old values at the start of the stale period before it.
    output_time_ns_ = std::max(output_time_ns_, std::min(stale_since_ns_ + 1, input_.get_time_ns()));
    // The updates of that period become an event that a gap cuts, so none is fresh. None plays before its own time.
    if (!held_.updates.empty() && event_time_ns_ > output_time_ns_) {
      if (has_output_values_) append_entry(output_time_ns_, make_feed_gap(source_time_ns_));
      output_time_ns_ = event_time_ns_;
    }
    has_output_values_ = false;
    for (Update& update : held_.updates) {
      continue_event(update);
      append_entry(output_time_ns_, update);
    }
    held_.resize(0);
    event_index_ = 0;
    const std::int64_t source_time_ns = input_.get_entry().source_time_ns;
    append_entry(output_time_ns_, make_feed_gap(source_time_ns != 0 ? source_time_ns : source_time_ns_, missing_count));
    has_output_gap_ = true;
    has_valid_fields_ = false;
  }

  // A first definition makes the status and the volume valid only in a session without a feed gap.
  [[nodiscard]] bool needs_defaults() const noexcept { return has_output_gap_ && !has_input_gap_; }

  void restate_defaults(const Update& definition) {
    const std::uint32_t id = definition.instrument_id;
    if (!needs_defaults() || !table_.is_defined(id)) return;
    InstrumentState state = table_.get_state(id);
    state.valid_fields &= kStatusValid | kTradeValid | kVolumeValid;
    restate_instrument(id, state, [&](Update update) {
      if (detail::continues_event(definition)) continue_event(update);
      append_update(update);
    });
  }

  TraceCursor input_;
  std::function<void()> on_stale_period_;
  std::int64_t stale_since_ns_ = kMaxScheduledTimeNs;
  MarketTable table_;                // The input's state, while needs_defaults().
  std::int64_t output_time_ns_ = 0;  // Of the last feed gap or held update that was emitted.
  std::int64_t source_time_ns_ = 0;
  std::optional<Update> snapshot_update_;  // The last one that was read.
  // With on_stale_period_: the updates of the current stale period, and from event_index_ on those of an open event.
  TraceBlock held_;
  std::size_t event_index_ = 0;
  std::int64_t event_time_ns_ = 0;  // When that event would play.
  // That event is a snapshot that was read while stale. It can be old or inside an event, so unless a live marker
  // follows, it becomes a part of the next event.
  bool is_snapshot_held_ = false;
  bool is_snapshot_unconfirmed_ = false;  // The last one has that flag, or the input was still stale at a later time.
  bool has_output_values_ = false;        // A held update has been emitted since the last feed gap.
  bool is_inside_snapshot_ = false;
  bool has_input_gap_ = false;  // Since the start of the last snapshot.
  bool has_output_gap_ = false;
  bool has_valid_fields_ = false;
};

}  // namespace

std::unique_ptr<Trace> select_time_range(std::unique_ptr<Trace> trace, std::int64_t begin_ns, std::int64_t end_ns,
                                         std::function<void(Trace&)> check_rest) {
  return std::make_unique<RangeTrace>(std::move(trace), begin_ns, end_ns, std::move(check_rest));
}

std::unique_ptr<Trace> limit_instrument_ids(std::unique_ptr<Trace> trace, std::uint32_t max_instruments,
                                            std::string name) {
  return std::make_unique<IdLimitingTrace>(std::move(trace), max_instruments, std::move(name));
}

std::unique_ptr<Trace> flatten_snapshots(std::unique_ptr<Trace> trace, std::function<void()> on_stale_period) {
  return std::make_unique<FlatTrace>(std::move(trace), std::move(on_stale_period));
}

}  // namespace furlong
