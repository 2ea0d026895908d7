#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/partition_provider.hpp"
#include "segment/partition_file.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// The files of a host that has the stream "test", with a model and a writer for each partition. It uses the test clock.
class PartitionedHost {
 public:
  static constexpr std::int64_t kMaxAgeNs = kMillisecondNs;

  explicit PartitionedHost(std::uint64_t ring_slots = 256, std::uint32_t max_instruments = 16)
      : ring_slots_(ring_slots), max_instruments_(max_instruments) {
    test_time_ns = TestHost::kStartTimeNs;
  }

  // As a restart of the daemons with `rule`. No partition has a segment afterwards.
  void set_rule(const PartitionRule& rule) {
    for (std::uint32_t index = 0; index < partitions_.size(); ++index) leave_partition(index);
    rule_ = rule;
    partitions_ = std::vector<Partition>(rule.get_count());
    for (Partition& partition : partitions_) {
      partition.model = std::make_unique<StreamModel>();
      // No two partitions have the same epoch.
      for (std::uint64_t count = ++epoch_count_; count != 0; --count) partition.model->begin_epoch(++test_time_ns);
    }
    file_.reset();
    if (rule.get_count() == 1) return PartitionFile::remove_file(get_directory(), "test");
    file_ = PartitionFile::open_for_daemon(get_directory(), "test", rule, "");
  }
  // The segment has no table until join_partition.
  void create_segment(std::uint32_t index) {
    Partition& partition = partitions_.at(index);
    partition.file = SegmentFile::open_for_writer({.directory = get_directory(),
                                                   .stream = get_segment_name("test", rule_, index),
                                                   .ring_slots = ring_slots_,
                                                   .max_instruments = max_instruments_,
                                                   .max_age_ns = kMaxAgeNs,
                                                   .user_kind_count = 4,
                                                   .partition_index = index,
                                                   .partition_count = rule_.get_count(),
                                                   .partition_rule_hash = rule_.get_hash()});
  }
  void join_partition(std::uint32_t index) {
    Partition& partition = partitions_.at(index);
    if (!partition.file) create_segment(index);
    partition.writer = std::make_unique<ModelWriter>(partition.file->get_bytes());
    partition.writer->install(get_epoch(index), get_epoch(index).get_last_sequence());
    publish_heartbeat(index);
  }
  void join_all_partitions() {
    for (std::uint32_t index = 0; index < rule_.get_count(); ++index) join_partition(index);
  }
  void leave_partition(std::uint32_t index) {
    partitions_.at(index).writer.reset();
    partitions_[index].file.reset();
    std::filesystem::remove(get_stream_path(get_directory(), get_segment_name("test", rule_, index), ".segment"));
  }
  [[nodiscard]] bool has_joined(std::uint32_t index) const { return partitions_.at(index).writer != nullptr; }

  // The host receives it only if it has joined the partition.
  void publish(std::uint32_t index, const Update& update) {
    get_epoch(index).publish(update, ++test_time_ns);
    if (has_joined(index)) partitions_[index].writer->commit_until(get_epoch(index).get_last_sequence());
  }
  // Defines `symbol` with the next id of its partition, and gives it a quote.
  void list_symbol(std::string_view symbol) {
    const std::uint32_t index = rule_.get_partition(symbol);
    const std::uint32_t instrument_id = partitions_[index].symbol_count++;
    publish(index, define_symbol(instrument_id, symbol));
    publish_quote(symbol);
  }
  Quote publish_quote(std::string_view symbol) {
    const std::uint32_t index = rule_.get_partition(symbol);
    const EpochModel& epoch = get_epoch(index);
    const std::uint64_t sequence = epoch.find_state(symbol, epoch.get_last_sequence()).sequence;
    const Update update = make_distinct_quote(epoch.get_event(sequence).update.instrument_id, ++quote_count_);
    publish(index, update);
    return update.quote;
  }
  void publish_heartbeat(std::uint32_t index) {
    if (!has_joined(index)) return;
    get_epoch(index).record_heartbeat(test_time_ns);
    partitions_[index].writer->get_writer().append_heartbeat(test_time_ns);
    partitions_[index].writer->get_writer().commit();
  }

  [[nodiscard]] std::string get_directory() const { return directory_.get_path(); }
  [[nodiscard]] const PartitionRule& get_rule() const { return rule_; }
  [[nodiscard]] EpochModel& get_epoch(std::uint32_t index) const { return partitions_.at(index).model->get_current(); }
  [[nodiscard]] PartitionSet read_demand() const { return file_ ? file_->read_demand() : 1; }

 private:
  struct Partition {
    std::unique_ptr<StreamModel> model;
    std::optional<SegmentFile> file;
    std::unique_ptr<ModelWriter> writer;
    std::uint32_t symbol_count = 0;
  };

  TemporaryDirectory directory_;
  std::uint64_t ring_slots_;
  std::uint32_t max_instruments_;
  PartitionRule rule_;
  std::optional<PartitionFile> file_;
  std::vector<Partition> partitions_;
  std::uint64_t epoch_count_ = 0;
  std::uint32_t quote_count_ = 0;
};

}  // namespace furlong::test_support
