#include "scenario/reader/spanning_reader.hpp"

#include <array>
#include <atomic>
#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "core/partition_rule.hpp"
#include "scenario/reader/process_probes.hpp"
#include "scenario/reader/recorder.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

struct PartitionRecord {
  PartitionRecord(const PartitionSubscription& partition, const ReaderOptions& options)
      : subscription(partition),
        scheduled_times(partition.schedule_path),
        records(partition.record_path, make_reader_header(options)) {}

  PartitionSubscription subscription;
  ScheduledTimes scheduled_times;
  RecordWriter<ReaderHeader> records;
  std::optional<Recorder> recorder;  // While the partition is subscribed.
  bool has_started = false;
};

// Passes each event to the recorder of its partition, with the handles and the ids that the partition has by itself.
class SpanningReader {
 public:
  explicit SpanningReader(const ReaderOptions& options) : options_(options), subscriber_(make_options(options)) {
    for (const PartitionSubscription& partition : options.partitions)
      partitions_.push_back(std::make_unique<PartitionRecord>(partition, options));
  }

  void poll() {
    const bool is_sleeping = options_.subscriber.wait_strategy == WaitStrategy::kSleep;
    change_subscription();
    subscriber_.wait(is_sleeping ? kMillisecondNs : 100 * kMicrosecondNs);
    visit_recorders([&](Recorder& recorder) { recorder.begin_poll(is_sleeping ? 1 : 0); });
    const std::uint32_t instrument_count = subscriber_.get_instrument_count();
    const std::uint64_t allocation_count = get_allocation_count();
    // A partition's attachment and its snapshots allocate.
    bool is_data_path = !subscriber_.has_pending_additions() && status_ == Status::kLive;
    const std::size_t update_count = subscriber_.poll(*this);
    const std::uint64_t added_allocation_count = get_allocation_count() - allocation_count;
    is_data_path = is_data_path && update_count != 0 && instrument_count == subscriber_.get_instrument_count();
    visit_recorders([&](const Recorder& recorder) { is_data_path = is_data_path && !recorder.has_state_event(); });
    current_ = nullptr;
    visit_recorders([&](Recorder& recorder) { recorder.finish_poll(is_data_path ? added_allocation_count : 0); });
  }
  void finish() {
    for (std::size_t count = subscriber_.get_pending_change_count(); count != 0; --count) poll();
    visit_recorders([](Recorder& recorder) { recorder.finish(); });
  }

  void on_update(const Update& update, const Delivery& delivery) {
    // The recorder loads whole words, which would wait for a store of the id alone.
    static_assert(offsetof(Update, instrument_id) == 0);
    auto words = std::bit_cast<std::array<std::uint64_t, sizeof(Update) / 8>>(update);
    words[0] -= update.instrument_id - update.instrument_id / partition_count_;
    select_recorder(delivery.partition).on_update(std::bit_cast<Update>(words), delivery);
  }
  void on_change(const InstrumentState& state, Change change) {
    Recorder& recorder = select_recorder(change.partition);
    change.instrument = recorder.get_view().convert_handle(change.instrument);
    recorder.on_change(state, change);
  }
  void on_gap(const Gap& gap) { select_recorder(gap.partition).on_gap(gap); }
  void on_snapshot(Snapshot snapshot) {
    partition_count_ = subscriber_.get_partition_count();
    Recorder& recorder = select_recorder(snapshot.partition);
    changed_instruments_.clear();
    for (const InstrumentHandle instrument : snapshot.changed_instruments)
      changed_instruments_.push_back(recorder.get_view().convert_handle(instrument));
    snapshot.changed_instruments = changed_instruments_;
    recorder.on_snapshot(snapshot);
  }
  void on_partition_status(std::uint32_t partition, Status status) {
    // Until the host knows the stream, the subscriber has only partition 0.
    if (recorders_.at(partition) != nullptr) select_recorder(partition).on_status(status);
  }
  void on_status(Status status) noexcept { status_ = status; }

 private:
  static SubscriberOptions make_options(const ReaderOptions& options) {
    SubscriberOptions result = options.subscriber;
    result.starts_empty = true;
    for (const PartitionSubscription& partition : options.partitions) {
      if (partition.at_ns == 0) result.prefixes.push_back(partition.prefix);
    }
    return result;
  }

  template <typename Visit>
  void visit_recorders(Visit visit) {
    for (const std::unique_ptr<PartitionRecord>& partition : partitions_) {
      if (partition->recorder) visit(*partition->recorder);
    }
  }

  // The latencies of one partition's deliveries must not include the callbacks of the next.
  Recorder& select_recorder(std::uint32_t partition) {
    Recorder* const recorder = recorders_[partition % kMaxPartitionCount];
    if (recorder == nullptr) [[unlikely]]
      throw std::runtime_error("an event is of an unsubscribed partition: partition=" + std::to_string(partition));
    if (recorder == current_) [[likely]]
      return *recorder;
    if (current_ != nullptr) current_->time_pending_deliveries();
    current_ = recorder;
    return *recorder;
  }

  void change_subscription() {
    const std::int64_t now_ns = get_time_ns() - options_.clock_offset_ns;
    for (const std::unique_ptr<PartitionRecord>& partition : partitions_) {
      const PartitionSubscription& subscription = partition->subscription;
      const std::int64_t start_ns = partition->scheduled_times.get_start_time_ns();
      const std::int64_t elapsed_ns = start_ns != 0 ? std::max<std::int64_t>(now_ns - start_ns, 0) : 0;
      if (!partition->has_started && elapsed_ns >= subscription.at_ns) {
        partition->has_started = true;
        recorders_.at(subscription.index) =
            &partition->recorder.emplace(PartitionView(subscriber_, subscription.index), partition->records,
                                         partition->scheduled_times, options_.checkpoint_interval_ns, false);
        subscriber_.subscribe_prefix(subscription.prefix);
      } else if (partition->recorder && subscription.until_ns != 0 && elapsed_ns >= subscription.until_ns) {
        subscriber_.unsubscribe_prefix(subscription.prefix);
        recorders_.at(subscription.index) = nullptr;
        partition->recorder.reset();
      }
    }
  }

  const ReaderOptions& options_;
  Subscriber subscriber_;
  std::vector<std::unique_ptr<PartitionRecord>> partitions_;
  std::array<Recorder*, kMaxPartitionCount> recorders_{};  // By partition.
  Recorder* current_ = nullptr;                            // Of this poll's last callback.
  std::uint32_t partition_count_ = 1;
  Status status_ = Status::kStale;
  std::vector<InstrumentHandle> changed_instruments_;
};

}  // namespace

void run_spanning_reader(const ReaderOptions& options) {
  const std::atomic<bool>& is_stop_requested = install_stop_flag();
  pin_to_cpu(options.cpu);
  SpanningReader reader(options);
  while (!is_stop_requested.load(std::memory_order_relaxed)) reader.poll();
  reader.finish();
}

}  // namespace furlong::scenario
