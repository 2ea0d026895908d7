// A strategy that needs every update, and restarts again and again from a saved position and a recording.

#include <furlong/recording.hpp>

#include <charconv>
#include <csignal>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>

#include "commands.hpp"
#include "records.hpp"

namespace audit {
namespace {

constexpr std::int64_t kLiveDurationNs = 500 * furlong::kMillisecondNs;
constexpr std::int64_t kMaxDowntimeNs = 6 * furlong::kSecondNs;
constexpr std::size_t kSavedPositionCount = 4;  // A restart takes any of the latest.

volatile std::sig_atomic_t is_stopping = 0;

// A recording has its own instrument ids.
std::uint64_t hash_replayed_update(furlong::Update update, std::uint64_t sequence, std::uint32_t symbol_index) {
  update.instrument_id = 0;
  return hash_update(update, sequence, symbol_index);
}

// One life of the strategy. replay_rules.py describes its lines.
class Incarnation {
 public:
  Incarnation(const Options& options, std::ostream& output, const furlong::ReaderPosition& position)
      : output_(output),
        subscriber_({.stream = options.stream,
                     .directory = options.directory,
                     .replay_until_lapped = true,
                     .wait_strategy = furlong::WaitStrategy::kSleep,
                     .start_after = position,
                     .recording = position.epoch == furlong::Epoch{}
                                      ? nullptr
                                      : furlong::open_recording(options.recording_path)}) {
    write_line("start", position.epoch, position.sequence, position.sequence, 0);
  }

  furlong::ReaderPosition run_until_live() {
    while (is_stopping == 0 && furlong::get_time_ns() < end_ns_) {
      subscriber_.wait();
      subscriber_.poll(*this);
    }
    const furlong::ReaderPosition position = subscriber_.get_resume_position();
    write_line("end", position.epoch, position.sequence, position.sequence, 0);
    output_.flush();
    return position;
  }

  void on_update(const furlong::Update& update, const furlong::Delivery& delivery) {
    if (delivery.epoch != epoch_ || delivery.sequence != end_sequence_) {
      write_updates();
      epoch_ = delivery.epoch;
      first_sequence_ = delivery.sequence;
    }
    end_sequence_ = delivery.sequence + 1;
    const std::string_view symbol = subscriber_.get_symbol(delivery.instrument);
    std::uint32_t symbol_index = 0;  // The digest shows a symbol that is not the feed's.
    std::from_chars(&symbol.at(1), symbol.data() + symbol.size(), symbol_index);
    digest_ += hash_replayed_update(update, delivery.sequence, symbol_index);
    fresh_count_ += delivery.fresh_until_ns != furlong::kNeverFreshNs;
  }
  void on_gap(const furlong::Gap& gap) {
    if (gap.is_part_of_snapshot()) return;
    write_line(furlong::get_name(gap.cause), gap.epoch, gap.first_sequence, gap.last_sequence, 0);
  }
  void on_snapshot(const furlong::Snapshot& snapshot) {
    write_line("snapshot", snapshot.epoch, snapshot.sequence, snapshot.sequence, fresh_count_);
  }
  void on_status(furlong::Status status) {
    if (status == furlong::Status::kLive) end_ns_ = std::min(end_ns_, furlong::get_time_ns() + kLiveDurationNs);
  }

 private:
  void write_updates() {
    if (first_sequence_ == end_sequence_) return;
    const std::uint64_t first_sequence = std::exchange(first_sequence_, end_sequence_);
    write_line("updates", epoch_, first_sequence, end_sequence_ - 1, std::exchange(digest_, 0));
  }

  void write_line(std::string_view kind, const furlong::Epoch& epoch, std::uint64_t first_sequence,
                  std::uint64_t last_sequence, std::uint64_t value) {
    write_updates();
    output_ << kind << ' ' << furlong::get_time_ns() << ' ' << epoch.counter << ':' << epoch.incarnation << ' '
            << first_sequence << ' ' << last_sequence << ' ' << value << '\n';
  }

  std::ostream& output_;
  furlong::Subscriber subscriber_;
  std::int64_t end_ns_ = std::numeric_limits<std::int64_t>::max();
  furlong::Epoch epoch_;  // These four are of the consecutive updates that no line has yet.
  std::uint64_t first_sequence_ = 0;
  std::uint64_t end_sequence_ = 0;
  std::uint64_t digest_ = 0;
  std::uint64_t fresh_count_ = 0;
};

}  // namespace

void run_resuming_reader(const Options& options) {
  std::signal(SIGTERM, [](int) { is_stopping = 1; });
  std::ofstream output;
  output.exceptions(std::ios::failbit | std::ios::badbit);
  output.open(options.record_path);
  std::mt19937_64 random(options.workload.seed);
  for (std::vector<furlong::ReaderPosition> positions; is_stopping == 0;) {
    const auto position = positions.empty() ? furlong::ReaderPosition{} : positions[random() % positions.size()];
    if (positions.size() == kSavedPositionCount) positions.erase(positions.begin());
    positions.push_back(Incarnation(options, output, position).run_until_live());
    const std::int64_t restart_ns = furlong::get_time_ns() + static_cast<std::int64_t>(random() % kMaxDowntimeNs);
    while (is_stopping == 0 && furlong::get_time_ns() < restart_ns) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
}

void print_digests(const Options& options) {
  const FeedModel model(options.workload);
  for (std::uint64_t session_id = 0, offset = 0, first = 0, last = 0;
       std::cin >> session_id >> offset >> first >> last;) {
    std::uint64_t digest = 0;
    for (std::uint64_t sequence = first; sequence <= last; ++sequence) {
      digest += hash_replayed_update(model.make_update(session_id, sequence + offset), sequence,
                                     model.get_symbol_index(sequence + offset));
    }
    std::cout << digest << '\n';
  }
}

}  // namespace audit
