#include "feed/files/trace_filters.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>
#include <vector>

#include "feed/files/instrument_id_map.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxLookaheadCount = 1U << 20U;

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
    for (; input_.has_entry() && input_.get_time_ns() < begin_ns; input_.advance()) {
      table.apply_entry(input_.get_entry());
      has_state = true;
    }
    if (begin_ns >= end_ns || !input_.has_entry()) {
      throw std::invalid_argument("the time range is empty or outside the input, which starts at " +
                                  format_timestamp(input_.get_trace().get_start_time_ns()));
    }
    if (!has_state) return;
    append_entry(0, make_freshness_marker(table.is_live()));
    const TraceBlock restatements = append_state(table);
    if (table.has_former_symbols()) table_ = std::move(table);
    for (std::size_t index = 0; index < restatements.updates.size(); ++index)
      append_input_entry(restatements.times_ns[index], restatements.updates[index]);
  }

  std::int64_t get_start_time_ns() override { return start_time_ns_; }

 private:
  // A CSV has only source times, so the first definition, or else the feed gap, carries the start if that is after all
  // of the state's. Returns the entries that find_source_start_ns has read.
  [[nodiscard]] TraceBlock append_state(const MarketTable& table) {
    std::vector<Update> entries;
    std::int64_t newest_time_ns = 0;
    table.emit_snapshot([&](const Update& entry) {
      entries.push_back(entry);
      if (!is_marker(entry.kind)) newest_time_ns = std::max(newest_time_ns, entry.source_time_ns);
    });
    TraceBlock restatements;
    const std::int64_t time_ns = find_source_start_ns(newest_time_ns, restatements);
    auto carrier = std::ranges::find(entries, UpdateKind::kDefinition, &Update::kind);
    if (carrier == entries.end()) carrier = std::ranges::find(entries, UpdateKind::kFeedGap, &Update::kind);
    if (carrier != entries.end() && time_ns > newest_time_ns) carrier->source_time_ns = time_ns;
    for (const Update& entry : entries) append_entry(0, entry);
    return restatements;
  }

  // The range's start on the source's clock, which can be ahead of the schedule's or behind it. At most newest_time_ns
  // if that is unknown. Only a new update shows the clock, so this moves the entries before the first one to
  // `restatements`.
  std::int64_t find_source_start_ns(std::int64_t newest_time_ns, TraceBlock& restatements) {
    const std::int64_t limit_ns = start_time_ns_ > newest_time_ns ? start_time_ns_ : INT64_MAX;
    std::int64_t time_ns = 0;
    for (; input_.has_entry(); input_.advance()) {
      const Update& next = input_.get_entry();
      if (!is_marker(next.kind) && (next.flags & kRefreshFlag) == 0 &&
          (!can_restate(next) || next.source_time_ns > newest_time_ns)) {
        if (next.source_time_ns <= newest_time_ns) return time_ns;
        const std::int64_t elapsed_ns =
            std::min(input_.get_time_ns() - begin_ns_, next.source_time_ns - newest_time_ns - 1);
        return std::min(limit_ns, next.source_time_ns - elapsed_ns);
      }
      if (!is_marker(next.kind) && next.source_time_ns >= start_time_ns_) time_ns = start_time_ns_;
      if (input_.get_time_ns() >= end_ns_ || restatements.updates.size() == kMaxLookaheadCount) break;
      restatements.append(input_.get_time_ns(), next);
    }
    return time_ns;
  }

  void append_input_entry(std::int64_t time_ns, Update entry) {
    if (table_) table_->apply_and_flag_entry(entry);
    append_entry(time_ns - begin_ns_, entry);
  }

  bool decode_next() override {
    if (!input_.has_entry()) return false;
    if (input_.get_time_ns() >= end_ns_) {
      if (check_rest_) std::exchange(check_rest_, nullptr)(input_.get_trace());
      return false;
    }
    for (; input_.has_buffered_entry() && input_.get_time_ns() < end_ns_; input_.advance())
      append_input_entry(input_.get_time_ns(), input_.get_entry());
    return true;
  }

  std::int64_t start_time_ns_;
  TraceCursor input_;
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
  bool decode_next() override {
    if (!input_.has_entry()) {
      if (std::exchange(stale_since_ns_, kMaxScheduledTimeNs) != kMaxScheduledTimeNs) on_stale_period_();
      return false;
    }
    for (; input_.has_buffered_entry(); input_.advance()) convert_entry(input_.get_entry());
    return true;
  }

  void convert_entry(const Update& entry) {
    const bool is_new_symbol =
        has_output_gap_ && entry.kind == UpdateKind::kDefinition &&
        (!table_.is_defined(entry.instrument_id) || table_.get_state(entry.instrument_id).symbol != entry.symbol);
    if (needs_defaults() || entry.kind == kSnapshotBeginMarker) table_.apply_entry(entry);
    if (entry.kind == UpdateKind::kFeedGap) {
      has_input_gap_ = true;
      emit_feed_gap(get_missing_count(entry));
    } else if (!is_marker(entry.kind)) [[likely]] {
      if (is_inside_snapshot_) {
        snapshot_entries_.push_back(entry);
      } else {
        append_entry(input_.get_time_ns(), entry);
      }
      source_time_ns_ = entry.source_time_ns;
      has_valid_fields_ = true;
      if (is_new_symbol && !is_inside_snapshot_) restate_defaults(entry.instrument_id);
    } else if (is_freshness_marker(entry.kind)) {
      convert_freshness(entry);
    } else if (entry.kind == kSnapshotBeginMarker) {
      is_inside_snapshot_ = true;
      has_input_gap_ = false;
      if (has_valid_fields_) emit_feed_gap(1);
    } else if (entry.kind == kSnapshotEndMarker) {
      is_inside_snapshot_ = false;
      flush_snapshot();
    }
  }

  // A definition's time is the start of a range if it is after all others. Files of release 0.3 have the quote's there.
  void flush_snapshot() {
    std::int64_t newest_time_ns = 0;
    for (const Update& entry : snapshot_entries_) {
      if (entry.kind != UpdateKind::kDefinition) newest_time_ns = std::max(newest_time_ns, entry.source_time_ns);
    }
    for (Update& entry : snapshot_entries_) {
      if (entry.kind == UpdateKind::kDefinition && entry.source_time_ns <= newest_time_ns) entry.source_time_ns = 0;
      append_entry(input_.get_time_ns(), entry);
    }
    snapshot_entries_.clear();
  }

  void convert_freshness(const Update& marker) {
    if (!on_stale_period_) return append_entry(input_.get_time_ns(), marker);
    if (marker.kind == kStaleMarker) {
      stale_since_ns_ = std::min(stale_since_ns_, input_.get_time_ns());
    } else if (std::exchange(stale_since_ns_, kMaxScheduledTimeNs) < input_.get_time_ns()) {
      on_stale_period_();
    }
  }

  void emit_feed_gap(std::uint64_t missing_count) {
    if (is_inside_snapshot_ && has_output_gap_ && !has_valid_fields_) return;
    flush_snapshot();
    const std::int64_t source_time_ns = input_.get_entry().source_time_ns;
    append_entry(input_.get_time_ns(),
                 make_feed_gap(source_time_ns != 0 ? source_time_ns : source_time_ns_, missing_count));
    has_output_gap_ = true;
    has_valid_fields_ = false;
  }

  // A first definition makes the status and the volume valid only in a session without a feed gap.
  [[nodiscard]] bool needs_defaults() const noexcept { return has_output_gap_ && !has_input_gap_; }

  void restate_defaults(std::uint32_t id) {
    if (!needs_defaults() || !table_.is_defined(id)) return;
    InstrumentState state = table_.get_state(id);
    state.valid_fields &= kStatusValid | kTradeValid | kVolumeValid;
    restate_instrument(id, state, [this](const Update& update) { append_entry(input_.get_time_ns(), update); });
  }

  TraceCursor input_;
  std::function<void()> on_stale_period_;
  std::int64_t stale_since_ns_ = kMaxScheduledTimeNs;
  MarketTable table_;                     // The input's state, while needs_defaults().
  std::vector<Update> snapshot_entries_;  // Not appended yet.
  std::int64_t source_time_ns_ = 0;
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
