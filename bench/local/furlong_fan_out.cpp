// The fan-out benchmark through Furlong's public API, with default settings.

#include <optional>

#include "common/fan_out.hpp"
#include "furlong/subscriber.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong::bench {
namespace {

constexpr const char* kStream = "bench";

std::string make_symbol_text(std::uint32_t instrument_id) { return "S" + std::to_string(instrument_id); }

class FurlongSystem {
 public:
  struct Settings {
    std::uint64_t ring_slots = 0;
    bool replay_until_lapped = false;
    std::int64_t max_lag_us = 0;
    std::string directory = "/dev/shm";

    void add_to(CLI::App& app) {
      app.add_option("--ring-slots", ring_slots, "0: the default");
      app.add_flag("--replay-until-lapped", replay_until_lapped);
      app.add_option("--max-lag-us", max_lag_us, "0: the default");
      app.add_option("--directory", directory, "A tmpfs for the segments");
    }
  };
  class Sink;
  class Source;

  FurlongSystem(const Options& options, const Workload& workload, const Settings& settings)
      : options_(options), workload_(workload), settings_(settings), directory_(settings.directory) {}

 private:
  const Options& options_;
  const Workload& workload_;
  Settings settings_;
  SharedMemoryDirectory directory_;
};

class FurlongSystem::Sink {
 public:
  explicit Sink(const FurlongSystem& system)
      : file_(SegmentFile::open_for_writer({system.directory_.get_host_path(0), kStream,
                                            system.settings_.ring_slots ? system.settings_.ring_slots : 1U << 21U,
                                            std::max(1U << 17U, system.options_.instrument_count), kMillisecondNs})),
        writer_(file_.get_bytes()) {
    writer_.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {0, std::int64_t{1} << 60, 0}, kOriginFlag);
    for (std::uint32_t id = 0; id < system.options_.instrument_count; ++id) {
      writer_.append_update(make_definition(id, 0, *Symbol::parse(make_symbol_text(id))), get_time_ns());
    }
    writer_.commit();
  }
  [[nodiscard]] bool is_ready() const { return true; }
  void publish(std::span<const Update> updates, std::int64_t now_ns) {
    for (const Update& update : updates) writer_.append_update(update, updates[0].source_time_ns);
    writer_.commit();
    last_ns_ = now_ns;
  }
  void idle(std::int64_t now_ns) {
    if (now_ns < last_ns_ + 100'000) return;
    writer_.append_heartbeat(last_ns_ = now_ns);
    writer_.commit();
  }

 private:
  SegmentFile file_;
  SegmentWriter writer_;
  std::int64_t last_ns_ = 0;
};

class FurlongSystem::Source {
 public:
  Source(const FurlongSystem& system, int reader, UpdateChecker& checker)
      : subscriber_(make_options(system, reader)),
        checker_(checker),
        first_sequence_(system.options_.instrument_count + 1) {}

  bool poll() { return subscriber_.poll(*this) != 0; }
  void wait() { subscriber_.wait(); }
  [[nodiscard]] bool is_live() const {
    return subscriber_.get_status() == Status::kLive && subscriber_.get_sequence() + 1 >= first_sequence_;
  }
  [[nodiscard]] std::uint64_t get_next_index() const { return subscriber_.get_sequence() + 1 - first_sequence_; }

  // The sum over all instruments shows an update that a snapshot missed or doubled.
  [[nodiscard]] std::optional<std::uint64_t> get_total_volume() const {
    if (subscriber_.get_instrument_count() + 1 != first_sequence_) return std::nullopt;
    std::uint64_t volume = 0;
    for (std::uint32_t handle = 0; handle < subscriber_.get_instrument_count(); ++handle) {
      volume += subscriber_.get_last_state({handle}).volume;
    }
    return volume;
  }

  void on_update(const Update& update, const Delivery& delivery) noexcept {
    if (delivery.sequence < first_sequence_) return;  // A definition.
    checker_.check_update(update);
    if (update.payload_words[0] + first_sequence_ != delivery.sequence) checker_.report_error();
  }
  void on_snapshot(const Snapshot& snapshot) noexcept {
    if (snapshot.sequence >= first_sequence_) checker_.skip_to(snapshot.sequence + 1 - first_sequence_);
  }

 private:
  static SubscriberOptions make_options(const FurlongSystem& system, int reader) {
    SubscriberOptions options{.stream = kStream,
                              .directory = system.directory_.get_host_path(system.options_.get_reader_host(reader)),
                              .max_lag_ns = system.settings_.max_lag_us * kMicrosecondNs,
                              .replay_until_lapped = system.settings_.replay_until_lapped};
    for (const std::uint32_t instrument_id : system.workload_.select_instruments(system.options_.subscribed_count)) {
      options.symbols.push_back(make_symbol_text(instrument_id));
    }
    return options;
  }

  Subscriber subscriber_;
  UpdateChecker& checker_;
  const std::uint64_t first_sequence_;  // The definitions come first.
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) {
  using namespace furlong::bench;
  return run_fan_out_main<FurlongSystem>("Fan-out latency and throughput of Furlong", argument_count, arguments);
}
