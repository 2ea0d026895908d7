// Writes what a Subscriber says about one partition, which may be the whole stream. It knows nothing of the feed.

#pragma once

#include <furlong/subscriber.hpp>

#include <fstream>
#include <optional>
#include <random>

#include "commands.hpp"
#include "instrument_index.hpp"
#include "records.hpp"

namespace audit {

class PartitionRecord {
 public:
  PartitionRecord(const Options& options, const furlong::Subscriber& subscriber, InstrumentIndex& instruments,
                  std::uint32_t partition, const std::string& path);

  void add_update(furlong::Update update, const furlong::Delivery& delivery);
  void add_change(const furlong::InstrumentState& state, const furlong::Change& change);
  void add_gap(const furlong::Gap& gap);
  void add_snapshot(const furlong::Snapshot& snapshot);
  void add_status(furlong::Status status);
  void add_contradiction(Contradiction contradiction) {
    totals_.contradiction_bits |= 1U << static_cast<unsigned>(contradiction);
  }
  void add_addition(std::int64_t duration_ns);

  // Call it before the subscription changes. A removal counts at once, and an addition from the snapshot that has it.
  void select_symbols(std::vector<bool> is_selected);
  // Call it afterwards.
  void check_removed_symbols();

  void record_deadline() { fresh_until_ns_ = std::max(fresh_until_ns_, get_deadline_ns()); }
  // Writes one sample for each max_age, and those on both sides of a status change: the last live one is the oldest.
  void take_sample(std::optional<furlong::InstrumentHandle> instrument = {});
  void write_current_state();
  void flush_file() { file_.flush(); }

  [[nodiscard]] furlong::PartitionState get_state() const;
  [[nodiscard]] bool has_snapshot() const { return epoch_ != furlong::Epoch{}; }
  [[nodiscard]] furlong::Status get_reported_status() const { return reported_status_; }

 private:
  // What the reader maintains from updates and changed_instruments alone.
  struct Copy {
    furlong::InstrumentState state;
    std::uint64_t book_digest = 0;  // 0 if a change of the book was reported since the last state record.
  };

  [[nodiscard]] bool has_partitions() const { return options_.symbol_roots.size() > 1; }
  [[nodiscard]] std::int64_t get_deadline_ns() const;
  // The index into validity_, copies_, is_selected_ and is_followed_.
  [[nodiscard]] std::uint32_t find_row(furlong::InstrumentHandle handle);
  [[nodiscard]] ReaderRecord make_record(RecordType type, furlong::Epoch epoch, std::uint64_t sequence) const;
  void note_continuation(const furlong::Epoch& epoch);
  void query_fresh_values(ReaderRecord& record, std::optional<furlong::InstrumentHandle> instrument = {});
  void add_book(ReaderRecord& record, furlong::InstrumentHandle handle, Copy& copy);
  void write_state(ReaderRecord record);
  void write_pending_sample();
  void write_event(const ReaderRecord& record);
  void write_record(const ReaderRecord& record);

  const Options& options_;
  const furlong::Subscriber& subscriber_;
  InstrumentIndex& instruments_;
  std::uint32_t partition_;
  std::ofstream file_;
  std::minstd_rand random_;
  std::vector<std::uint8_t> validity_;
  std::vector<Copy> copies_;
  std::vector<bool> is_selected_;
  std::vector<bool> is_followed_;  // Selected, and the addition has taken effect.
  furlong::Epoch epoch_;
  std::uint64_t sequence_ = 0;
  ReaderRecord totals_;
  std::int64_t claim_margin_ns_ = furlong::kNeverFreshNs;
  std::int64_t fresh_until_ns_ = furlong::kNeverFreshNs;  // The latest deadline since the last status.
  furlong::Status reported_status_ = furlong::Status::kStale;
  ReaderRecord sample_;
  bool is_sample_pending_ = false;
  bool is_in_gap_ = false;  // Until its snapshot.
  bool is_callback_query_due_ = false;
  std::optional<furlong::InstrumentHandle> open_event_instrument_;  // It can be inside an event.
  std::int64_t next_sample_ns_ = 0;
};

}  // namespace audit
