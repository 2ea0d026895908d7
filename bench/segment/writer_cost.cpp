// The time that a segment's writer takes for an update, beside that of the slots' stores alone.
// Each line has the median and the range over the rounds. The table is checked after each workload.

#include <unistd.h>

#include <CLI/CLI.hpp>

#include <atomic>
#include <cstdio>
#include <filesystem>
#include <thread>

#include "common/cpu.hpp"
#include "common/ring_append.hpp"
#include "os/huge_page_allocator.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"
#include "segment/traffic.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint64_t kRingSlots = 1U << 20U;
constexpr std::uint64_t kUpdatesPerRound = 1U << 18U;
constexpr std::uint64_t kMinChunkSize = 256;  // The updates are in the cache, as after a receive call.

const std::map<std::string, TrafficOptions> kWorkloads{
    {"zipf", {}},
    {"events", {.has_long_events = true}},
    {"refresh", {.refresh_interval = 250}},
    {"one-id", {.instrument_count = 1}},
    {"uniform", {.instrument_count = 1'500'000, .is_uniform = true}},
    {"user-1", {.is_uniform = true, .user_kind_count = 1}},
    {"user-11", {.is_uniform = true, .user_kind_count = 11}},
    {"quotes-4", {.user_kind_count = 4, .updates_user_kinds = false}},
    {"quotes-11", {.user_kind_count = 11, .updates_user_kinds = false}},
    {"definitions", {.is_uniform = true, .repeats_definitions = true}},
};

struct Settings {
  std::vector<std::string> workloads{"zipf",   "events",  "refresh",   "uniform",
                                     "user-1", "user-11", "quotes-11", "definitions"};
  std::vector<std::string> stages{"stores", "ring", "table", "writer"};
  std::vector<std::uint64_t> batch_sizes{1, 8, 36, 300};
  int reader_count = 0;
  int round_count = 15;
  std::int64_t idle_ns = 0;
};

// A segment in a directory of its own, with a definition for each instrument.
class Host {
 public:
  explicit Host(const TrafficOptions& options)
      : directory_("/dev/shm/furlong-writer-cost-" + std::to_string(getpid())),
        file_(SegmentFile::open_for_writer({.directory = directory_,
                                            .stream = "bench",
                                            .ring_slots = kRingSlots,
                                            .max_instruments = options.instrument_count,
                                            .max_age_ns = kMillisecondNs,
                                            .user_kind_count = options.user_kind_count})),
        writer_(file_.get_bytes()) {
    std::filesystem::remove_all(directory_);
    writer_.install({.epoch = {1, 1}}, {}, {}, 0);
    for (std::uint32_t instrument_id = 0; instrument_id < options.instrument_count; ++instrument_id) {
      writer_.append_update(make_definition(instrument_id, 1, Traffic::make_symbol(instrument_id)), 1);
      for (std::uint32_t kind_index = 0; kind_index < options.user_kind_count; ++kind_index)
        writer_.append_update(make_user_update(instrument_id, 1, kind_index, kind_index), 1);
    }
    writer_.flush_table();
  }

  [[nodiscard]] SegmentWriter& get_writer() noexcept { return writer_; }
  [[nodiscard]] const SegmentView& get_view() const noexcept { return file_.get_view(); }

 private:
  std::string directory_;
  SegmentFile file_;
  SegmentWriter writer_;
};

// Polls the next slot, as a subscriber does.
void follow_ring(const std::stop_token& stop, const SegmentView& view, int cpu) {
  pin_to_cpu(cpu);
  Record record;
  for (std::uint64_t position = view.load_cursor(); !stop.stop_requested();) {
    const SlotStatus status = view.poll_record(position, record);
    if (status == SlotStatus::kValid) ++position;
    if (status == SlotStatus::kOverwritten) position = view.load_cursor();
  }
}

// The roofline: one non-temporal line for each update.
class LineStores {
 public:
  void write_batch(std::span<const Update> updates) noexcept {
    for (const Update& update : updates) {
      stream_shared_line(&words_[position_++ % kRingSlots * kWordsPerLine],
                         WordLine<kPortableWidth>::load<sizeof(Update) / 8>(&update));
    }
  }

 private:
  HugePageVector<std::uint64_t> words_ = HugePageVector<std::uint64_t>(kRingSlots * kWordsPerLine);
  std::uint64_t position_ = 0;
};

// A RingWriter without a table.
class RingStage {
 public:
  void write_batch(std::span<const Update> updates) noexcept { append_to_ring(writer_, updates, 1); }

 private:
  HugePageVector<Slot> slots_ = HugePageVector<Slot>(kRingSlots);
  HugePageVector<std::uint64_t> index_ = HugePageVector<std::uint64_t>(kRingSlots / 2);
  std::uint64_t cursor_ = 0;
  RingWriter writer_{{slots_.data(), index_.data(), &cursor_, kRingSlots}, 0};
};

// A TableWriter without a ring. It includes the copy of each record that a ring stages, and trails by kLag of them.
class TableStage {
 public:
  TableStage(const TrafficOptions& options, const SegmentWriter& source)
      : rows_{.row_count = options.instrument_count, .user_kind_count = options.user_kind_count},
        memory_(std::size_t{rows_.row_count} * rows_.row_size / sizeof(TableEntry) + 1) {
    rows_.bytes = reinterpret_cast<std::byte*>(memory_.data());
    writer_.emplace(rows_, &log_);
    std::vector<InstrumentState> entries(options.instrument_count);
    for (std::uint32_t index = 0; index < entries.size(); ++index) entries[index] = source.get_entry(index);
    writer_->install_entries(entries, {}, {});
  }

  void write_batch(std::span<const Update> updates) noexcept {
    for (std::size_t first_index = 0; first_index < updates.size(); first_index += kLag) {
      std::uint64_t position = position_;
      for (const Update& update : updates.subspan(first_index, std::min(kLag, updates.size() - first_index))) {
        RecordLine& record = staged_[position++ % staged_.size()];
        WordLine<kPortableWidth>::load<sizeof(Update) / 8>(&update).store<kWordsPerLine>(&record);
        record.sequence = position;
      }
      position_ = position;
      while (writer_->get_position() + kLag < position) {
        const std::uint64_t begin = writer_->get_position();
        const std::uint64_t count = std::min(kLag - begin % kLag, position - kLag - begin);
        writer_->apply_records(std::span(staged_).subspan(begin % staged_.size(), count),
                               std::span(staged_).subspan((begin + kLag) % staged_.size(), count));
      }
    }
  }

 private:
  static constexpr std::size_t kLag = 64;

  std::array<RecordLine, 4 * kLag> staged_{};
  ChangeLog log_{};
  TableRows rows_;
  HugePageVector<TableEntry> memory_;
  std::optional<TableWriter> writer_;
  std::uint64_t position_ = 0;
};

// Returns the ns for each update. Without idle_ns, a chunk has as many batches as make the clock's cost negligible.
template <typename WriteBatch>
double time_round(const TscClock& clock, Traffic& traffic, std::uint64_t batch_size, std::int64_t idle_ns,
                  WriteBatch write_batch) {
  std::vector<Update> chunk(idle_ns != 0 ? batch_size : (kMinChunkSize + batch_size - 1) / batch_size * batch_size);
  const std::uint64_t chunk_count = std::min(kUpdatesPerRound / chunk.size(), std::uint64_t{1024});
  std::int64_t total_ns = 0;
  for (std::uint64_t chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
    for (const std::int64_t end_ns = clock.read_ns() + idle_ns; clock.read_ns() < end_ns;) getppid();
    traffic.fill_updates(chunk);
    const std::int64_t start_ns = clock.read_ordered_ns();
    for (std::size_t index = 0; index < chunk.size(); index += batch_size)
      write_batch(std::span<const Update>(chunk).subspan(index, batch_size));
    _mm_mfence();  // Includes the stores that are still buffered.
    total_ns += clock.read_ordered_ns() - start_ns;
  }
  return static_cast<double>(total_ns) / static_cast<double>(chunk_count * chunk.size());
}

void measure_workload(const std::string& workload, const Settings& settings, const std::vector<int>& cpus) {
  const TrafficOptions& options = kWorkloads.at(workload);
  const TscClock clock;
  Traffic traffic(options);
  const auto host = std::make_unique<Host>(options);
  SegmentWriter& writer = host->get_writer();
  LineStores stores;
  RingStage ring;
  TableStage table(options, writer);
  std::vector<std::jthread> readers;
  readers.reserve(settings.reader_count);
  for (int index = 0; index < settings.reader_count; ++index)
    readers.emplace_back(follow_ring, std::cref(host->get_view()), cpus.at(index + 1));

  for (const std::uint64_t batch_size : settings.batch_sizes) {
    const auto time_batches = [&](auto write_batch) {
      return time_round(clock, traffic, batch_size, settings.idle_ns, write_batch);
    };
    const auto time_stage = [&](const std::string& stage) {
      if (stage == "stores") return time_batches([&](std::span<const Update> batch) { stores.write_batch(batch); });
      if (stage == "ring") return time_batches([&](std::span<const Update> batch) { ring.write_batch(batch); });
      if (stage == "table") return time_batches([&](std::span<const Update> batch) { table.write_batch(batch); });
      return time_batches([&](std::span<const Update> batch) {
        writer.append_updates(batch, 1);
        writer.commit();
      });
    };
    std::map<std::string, std::vector<double>> results_ns;
    for (int round = 0; round < settings.round_count; ++round) {
      for (const std::string& stage : settings.stages) results_ns[stage].push_back(time_stage(stage));
    }
    std::printf("%-12s batch_size=%-4lu", workload.c_str(), batch_size);
    for (const std::string& stage : settings.stages) {
      std::vector<double>& values = results_ns[stage];
      std::ranges::sort(values);
      std::printf("  %s %5.1f (%.1f-%.1f)", stage.c_str(), values[values.size() / 2], values.front(), values.back());
    }
    std::printf("\n");
  }
  writer.flush_table();
  if (!writer.has_intact_table()) throw std::runtime_error("the table is not intact: workload=" + workload);
}

}  // namespace
}  // namespace furlong::bench

int main(int argc, char** argv) try {
  using namespace furlong::bench;
  Settings settings;
  CLI::App app("The segment writer's ns for each update");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--workloads", settings.workloads)->check(CLI::IsMember(kWorkloads));
  app.add_option("--stages", settings.stages)->check(CLI::IsMember({"stores", "ring", "table", "writer"}));
  app.add_option("--batches", settings.batch_sizes, "Updates in a commit")->check(CLI::Range(1, 65'536));
  app.add_option("--readers", settings.reader_count, "Threads that poll the ring, each on a CPU of its own");
  app.add_option("--rounds", settings.round_count)->check(CLI::PositiveNumber);
  app.add_option("--idle-ns", settings.idle_ns, "Time in system calls before each batch, which is then timed alone");
#if defined(FURLONG_HAS_LINE_GROUPS)
  app.add_flag_callback("--no-avx512", [] { furlong::is_avx512_enabled = false; });
#endif
  CLI11_PARSE(app, argc, argv);
  const std::vector<int> cpus = list_cpus_descending();
  pin_to_cpu(cpus.front());
  for (const std::string& workload : settings.workloads) measure_workload(workload, settings, cpus);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "writer_cost: %s\n", error.what());
  return 1;
}
