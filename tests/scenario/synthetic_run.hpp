#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>
#include <vector>

#include "furlong/detail/apply_update.hpp"
#include "scenario/checker/report.hpp"
#include "scenario/records/digest.hpp"

// Writes the records of a run without running one, so that a test can put exactly one error into them.
namespace furlong::scenario {

inline constexpr std::int64_t kStartNs = 1000 * kSecondNs;
inline constexpr std::int64_t kSessionStartNs = 1'700'000'000 * kSecondNs;
inline constexpr std::int64_t kSpacingNs = 10 * kMicrosecondNs;
inline constexpr std::uint32_t kInstrumentCount = 4;
inline constexpr std::uint64_t kUpdateCount = 1000;
inline constexpr Epoch kFirstEpoch{10, 1};
inline constexpr Epoch kSecondEpoch{11, 1};

// Update `index` concerns instrument index % 4. Each round of 100 begins with definitions and ends with summaries.
inline FeedRecord make_feed_record(std::uint64_t index) {
  const auto instrument_id = static_cast<std::uint32_t>(index % kInstrumentCount);
  const auto value = static_cast<std::int64_t>(index);
  Update update = make_quote(instrument_id, 0, {value, value + 1, 100, 200});
  if (index % 3 == 0) update = make_trade(instrument_id, 0, {value, index});
  if (index % 17 == 0) update = make_status(instrument_id, 0, static_cast<TradingStatus>(index % 6));
  if (index % 100 >= 96) update = make_trade_summary(instrument_id, 0, {{value, 1}, index});
  if (index % 100 < 4) update = make_definition(instrument_id, 0, *Symbol::parse("S" + std::to_string(instrument_id)));
  update.source_time_ns = kSessionStartNs + value * kSpacingNs;
  return {value * kSpacingNs, update};
}

inline std::int64_t get_scheduled_time_ns(std::uint64_t index) { return kStartNs + make_feed_record(index).time_ns; }

// A correct reader, unless a test changes its members. It keeps its state with the product's apply_update, so every
// test without a violation also compares the checker's model with that.
class SyntheticReader {
 public:
  // `subscribed_ids` is empty for a subscription to everything.
  SyntheticReader(const std::string& path, std::vector<std::uint32_t> subscribed_ids)
      : records(path, {.is_filtered = subscribed_ids.empty() ? 0 : 1}),
        instrument_ids_(subscribed_ids.empty() ? std::vector<std::uint32_t>{0, 1, 2, 3} : std::move(subscribed_ids)) {
    std::vector<Symbol> symbols;
    symbols.reserve(instrument_ids_.size());
    for (const std::uint32_t instrument_id : instrument_ids_) {
      symbols.push_back(make_feed_record(instrument_id).update.symbol);
    }
    records.append(SymbolsRecord{}, std::span<const Symbol>(symbols));
  }

  void begin_live() {
    take_snapshot(kFirstEpoch, 0, 0);
    report_status(Status::kLive);
  }

  void deliver_until(std::uint64_t end_feed_count) {
    for (; feed_count < end_feed_count; ++feed_count) {
      const Update update = apply_feed_update(feed_count, ++sequence);
      if (std::ranges::count(instrument_ids_, update.instrument_id) == 0) continue;
      if (states.at(update.instrument_id).is_defined == 0) continue;
      ++totals.update_count;
      totals.digest += hash_update(feed_count + 1, update);
    }
    time_ns = std::max(time_ns, get_scheduled_time_ns(feed_count));
    records.append(CheckpointRecord{get_time(), epoch, sequence, totals});
  }

  void report_gap(GapCause cause, std::uint64_t first_sequence, std::uint64_t last_sequence) {
    records.append(GapRecord{get_time(), {cause, epoch, first_sequence, last_sequence}, totals});
  }

  void report_feed_gap(std::uint64_t missing_count) {
    ++sequence;
    const FeedGap missing{feed_count + 1, feed_count + 1 + missing_count};
    records.append(GapRecord{get_time(), {GapCause::kFeedGap, epoch, sequence, sequence, missing}, totals});
    feed_count += missing_count;
    if (invalidates_at_feed_gap) feed_gap = {sequence};
    append_state(StateReason::kFeedGap);
  }

  // The state is that of the first new_feed_count updates, and the record claims new_feed_count + stamp_error.
  void take_snapshot(Epoch new_epoch, std::uint64_t new_sequence, std::uint64_t new_feed_count,
                     std::uint64_t stamp_error = 0) {
    states = {};
    for (std::uint64_t index = 0; index < new_feed_count; ++index) apply_feed_update(index, 0);
    epoch = new_epoch;
    sequence = new_sequence + stamp_error;
    feed_count = new_feed_count + stamp_error;
    time_ns = std::max(time_ns, get_scheduled_time_ns(feed_count));
    append_state(StateReason::kSnapshot);
  }

  void recover_at(std::uint64_t new_sequence) {
    report_gap(GapCause::kLapped, sequence + 1, new_sequence);
    take_snapshot(epoch, new_sequence, new_sequence);
  }

  void fail_over(std::uint64_t new_feed_count) {
    report_gap(GapCause::kEpochChange, sequence + 1, kUnknownSequence);
    take_snapshot(kSecondEpoch, 0, new_feed_count);
  }

  void continue_epoch(Epoch new_epoch) {
    epoch = new_epoch;
    records.append(ContinuationRecord{get_time(), epoch, sequence, totals});
  }

  void report_status(Status status) { records.append(StatusRecord{get_time(), status}); }

  void finish() {
    deliver_until(kUpdateCount);
    append_state(StateReason::kFinal);
  }

  void append_state(StateReason reason) {
    StateRecord record{get_time(), reason, epoch, sequence, {kSessionStartNs, feed_count + 1}, totals};
    std::vector<std::uint8_t> tail{changed_bitmap};
    for (const std::uint32_t instrument_id : instrument_ids_) {
      const InstrumentState& state = states.at(instrument_id);
      const std::uint8_t valid_fields = detail::get_valid_fields(state, feed_gap);
      record.state_digest += hash_state(record.handle_count++, state, valid_fields);
      tail.push_back(valid_fields | (state.is_defined != 0 ? kIsDefinedFlag : 0));
    }
    record.has_flag_list = 1;
    records.append(record, std::span<const std::uint8_t>(tail));
  }

  RecordWriter<ReaderHeader> records;
  std::int64_t time_ns = kStartNs;
  std::int64_t poll_interval_ns = kMicrosecondNs;
  Epoch epoch;
  std::uint64_t sequence = 0;
  std::uint64_t feed_count = 0;
  DeliveryTotals totals;
  std::array<InstrumentState, kInstrumentCount> states{};
  detail::FeedGapMark feed_gap;
  std::uint8_t changed_bitmap = 0xFF;
  bool invalidates_at_feed_gap = true;

 private:
  [[nodiscard]] EventTime get_time() const { return {time_ns, time_ns - poll_interval_ns}; }

  Update apply_feed_update(std::uint64_t index, std::uint64_t update_sequence) {
    const Update update = make_feed_record(index).update;
    detail::apply_update(states.at(update.instrument_id), update, update_sequence, feed_gap);
    return update;
  }

  std::vector<std::uint32_t> instrument_ids_;
};

inline std::filesystem::path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "furlong-checker-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) throw_file_error("mkdtemp", path);
  return path;
}

class SyntheticRun : public testing::Test {
 protected:
  using Rules = std::set<std::string_view>;

  SyntheticRun() {
    const std::array<std::uint64_t, 8> header{0x4445'4546'4C52'5546, (std::uint64_t{48} << 32U) + 1, kUpdateCount};
    std::ofstream file(run.feed_path, std::ios::binary);
    file.write(reinterpret_cast<const char*>(header.data()), sizeof(header));
    for (std::uint64_t index = 0; index < kUpdateCount; ++index) {
      const FeedRecord record = make_feed_record(index);
      file.write(reinterpret_cast<const char*>(&record), sizeof(record));
    }
  }
  ~SyntheticRun() override { std::filesystem::remove_all(directory); }

  SyntheticReader& add_reader(std::vector<std::uint32_t> subscribed_ids = {}) {
    const std::string name = "reader" + std::to_string(readers.size());
    run.readers.push_back({name, "host", directory / name});
    return readers.emplace_back(directory / name, std::move(subscribed_ids));
  }

  // It has been given the first feed_count updates.
  SyntheticReader& add_live_reader(std::uint64_t feed_count = 50, std::vector<std::uint32_t> subscribed_ids = {}) {
    SyntheticReader& reader = add_reader(std::move(subscribed_ids));
    reader.begin_live();
    reader.deliver_until(feed_count);
    return reader;
  }

  // Sets `report`, and returns the names of the violated rules.
  Rules check_run() {
    const CheckedRun checked(run, 2);
    report = make_report(checked);
    Rules rules;
    for (const Violation& violation : checked.list_violations()) rules.insert(violation.rule.name);
    return rules;
  }

  Rules finish_and_check_run() {
    for (SyntheticReader& reader : readers) reader.finish();
    return check_run();
  }

  std::filesystem::path directory = create_temporary_directory();
  RunDescription run{directory / "feed", {directory / "feeder"}, kMillisecondNs};
  RecordWriter<FeederHeader> feeder{directory / "feeder",
                                    {.state = static_cast<std::int64_t>(FeederState::kFinished),
                                     .feed_count = kUpdateCount,
                                     .session_start_ns = kSessionStartNs,
                                     .start_time_ns = kStartNs}};
  std::deque<SyntheticReader> readers;
  Json report;
};

}  // namespace furlong::scenario
