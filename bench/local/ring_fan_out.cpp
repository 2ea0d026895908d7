// The fan-out benchmark through a ring alone, to show what the rest of the product costs. There is no admission and no
// freshness, and readers keep no state, as with Aeron. The writer's table is absent, or on a thread of its own.
// Its readers are made for the highest rate; bench/ring_variants has those for the lowest latency.

#include <optional>

#include "common/fan_out.hpp"
#include "common/ring_append.hpp"
#include "segment/segment_file.hpp"
#include "segment/state/table_writer.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint64_t kRingSlots = 1U << 21U;
constexpr std::uint64_t kRunSize = 64;

// Reads runs of records, and prefetches only slots that the writer has reached.
class RingFollower {
 public:
  explicit RingFollower(const RingView& ring) : ring_(ring) {}

  // Fills a prefix of `records`. Empty if it was lapped; it then continues at the cursor.
  std::optional<std::uint64_t> read_run(std::span<RecordLine> records) noexcept {
    constexpr std::uint64_t kPrefetchDistance = 192;
    constexpr std::uint64_t kMinBacklog = 1024;
    if (backlog_end_ < position_ + kPrefetchDistance + kRunSize && ring_.is_reached(position_ + kMinBacklog))
      backlog_end_ = position_ + kMinBacklog;
    const bool has_backlog = backlog_end_ >= position_ + kPrefetchDistance + kRunSize;
    const LapView lap = ring_.get_lap(position_);
    const std::uint64_t count = lap.read_records(0, std::min(records.size(), lap.get_slot_count()), records.data(),
                                                 has_backlog ? kPrefetchDistance : 0);
    position_ += count;
    if (Record record; count != 0 || ring_.poll_record(position_, record) != SlotStatus::kOverwritten) return count;
    position_ = ring_.load_cursor();
    return std::nullopt;
  }
  [[nodiscard]] std::uint64_t get_position() const noexcept { return position_; }

 private:
  RingView ring_;
  std::uint64_t position_ = 0;
  std::uint64_t backlog_end_ = 0;
};

class RingSystem {
 public:
  struct Settings {
    bool has_table_thread = false;
    std::int64_t backoff_ns = 0;

    void add_to(CLI::App& app) {
      app.add_option("--backoff-ns", backoff_ns, "A reader's delay after an empty poll");
      app.add_flag("--table-thread", has_table_thread, "A thread applies the ring to a table, and is never lapped");
    }
  };
  class Sink;
  class Source;

  RingSystem(const Options& options, const Workload& /*workload*/, const Settings& settings)
      : options_(options),
        settings_(settings),
        file_(SegmentFile::open_for_writer({.directory = directory_.get_host_path(0),
                                            .stream = "bench",
                                            .ring_slots = kRingSlots,
                                            .max_instruments = options.instrument_count,
                                            .max_age_ns = kMillisecondNs})),
        regions_(file_.get_bytes()) {}

 private:
  struct Regions : SegmentLayout {
    explicit Regions(std::span<std::byte> memory) : SegmentLayout(memory) {}
    using SegmentLayout::get_ring_memory;
    using SegmentLayout::get_table_rows;
  };

  const Options& options_;
  Settings settings_;
  SharedMemoryDirectory directory_{"/dev/shm"};
  SegmentFile file_;
  Regions regions_;
};

class RingSystem::Sink {
 public:
  explicit Sink(const RingSystem& system) : writer_(system.regions_.get_ring_memory(), 0) {
    if (!system.settings_.has_table_thread) return;
    table_position_ = 0;
    table_thread_ = std::jthread([this, &system](const std::stop_token& stop) { maintain_table(stop, system); });
  }
  [[nodiscard]] bool is_ready() const { return table_position_ == kNoTable || is_table_ready_; }
  static void idle(std::int64_t /*now_ns*/) {}

  void publish(std::span<const Update> updates, std::int64_t now_ns) {
    while (writer_.get_position() >= position_limit_) position_limit_ = table_position_ + kRingSlots / 2;
    append_to_ring(writer_, updates, now_ns);
  }

 private:
  static constexpr std::uint64_t kNoTable = UINT64_MAX / 2;

  // It applies one run while it prefetches the rows of the next.
  void maintain_table(const std::stop_token& stop, const RingSystem& system) {
    pin_to_cpu(system.options_.get_network_cpu(0));
    ChangeLog log{};
    TableWriter table(system.regions_.get_table_rows(), &log);
    const InstrumentState state{.valid_fields = kAllFieldsValid, .is_defined = 1};
    table.install_entries(std::vector(system.options_.instrument_count, state), {}, {});
    is_table_ready_ = true;
    RingFollower follower(system.file_.get_view());
    std::array<std::array<RecordLine, kRunSize>, 2> runs{};
    for (std::uint64_t index = 0, previous_count = 0; !stop.stop_requested(); index ^= 1U) {
      const std::uint64_t count = follower.read_run(runs.at(index)).value();
      table.apply_records(std::span(runs.at(index ^ 1U)).first(previous_count),
                          std::span(runs.at(index)).first(previous_count));
      previous_count = count;
      table_position_.store(table.get_position(), std::memory_order_relaxed);
    }
  }

  RingWriter writer_;
  std::uint64_t position_limit_ = 0;
  alignas(128) std::atomic<std::uint64_t> table_position_ = kNoTable;
  std::atomic<bool> is_table_ready_ = false;
  std::jthread table_thread_;
};

class RingSystem::Source {
 public:
  Source(const RingSystem& system, int /*reader*/, UpdateChecker& checker)
      : file_(SegmentFile::open_for_reader(system.directory_.get_host_path(0), "bench").value()),
        follower_(file_.get_view()),
        checker_(checker),
        backoff_ns_(system.settings_.backoff_ns) {}

  bool poll() {
    const std::optional<std::uint64_t> count = follower_.read_run(records_);
    if (!count) checker_.skip_to(follower_.get_position());
    for (const Record& record : std::span(records_).first(count.value_or(0))) checker_.check_update(record.update);
    return count != 0;
  }
  void wait() const { spin_for(backoff_ns_); }
  [[nodiscard]] static bool is_live() { return true; }
  [[nodiscard]] std::uint64_t get_next_index() const { return follower_.get_position(); }
  [[nodiscard]] static std::optional<std::uint64_t> get_total_volume() { return std::nullopt; }

 private:
  std::array<RecordLine, kRunSize> records_{};
  SegmentFile file_;
  RingFollower follower_;
  UpdateChecker& checker_;
  std::int64_t backoff_ns_;
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) {
  using namespace furlong::bench;
  return run_fan_out_main<RingSystem>("Fan-out latency and throughput of a ring alone", argument_count, arguments);
}
