// The fan-out benchmark through Furlong's public API, with default settings.

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "common/fan_out.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/node.hpp"

namespace furlong::bench {
namespace {

constexpr const char* kStream = "bench";

std::string make_symbol_text(std::uint32_t instrument_id) { return "S" + std::to_string(instrument_id); }

class FurlongSystem {
 public:
  struct Settings {
    std::uint64_t ring_slots = 0;
    bool replay_until_lapped = false;
    bool is_updates_only = false;
    std::int64_t backoff_ns = 0;
    std::int64_t max_lag_us = 0;
    std::string directory = "/dev/shm";

    void add_to(CLI::App& app) {
      app.add_option("--ring-slots", ring_slots, "0: the default");
      app.add_flag("--replay-until-lapped", replay_until_lapped);
      app.add_flag("--updates-only", is_updates_only, "A reader takes spans and keeps no state, as Aeron's does");
      app.add_option("--backoff-ns", backoff_ns, "A reader's delay after an empty poll. 0: Subscriber::wait");
      app.add_option("--max-lag-us", max_lag_us, "0: the default");
      app.add_option("--directory", directory, "A tmpfs for the segments");
    }
  };
  class Sink;
  class Source;

  FurlongSystem(const Options& options, const Workload& workload, const Settings& settings)
      : options_(options), workload_(workload), settings_(settings), directory_(settings.directory) {
    spdlog::set_level(spdlog::level::err);
    config_.max_instruments = std::max(config_.max_instruments, options.instrument_count);
    for (int host = 0; host < options.get_host_count(); ++host) config_.hosts.push_back(make_host_config(host));
    if (options.get_host_count() == 1) return;
    for (int host = 0; host < options.get_host_count(); ++host) daemons_.start([&] { run_daemon(host); });
  }

 private:
  [[nodiscard]] HostConfig make_host_config(int host) const {
    const bool is_publisher = host == 0;
    const std::uint64_t default_ring_slots = is_publisher ? 1U << 21U : 1U << 20U;
    const bool is_loopback = options_.network_namespaces.empty();
    return {.name = "host" + std::to_string(host),
            // On loopback, the process id keeps parallel runs apart.
            .address = is_loopback ? 0x7F40'0000 + getpid() : ntohl(inet_addr(Options::get_host_address(host).c_str())),
            .is_publisher = is_publisher,
            .is_recovery = is_publisher,
            .directory = directory_.get_host_path(host),
            .ring_slots = settings_.ring_slots != 0 ? settings_.ring_slots : default_ring_slots,
            .writer_cpu = is_publisher ? -1 : options_.get_network_cpu(host),
            .sender_cpu = options_.get_network_cpu(host)};
  }

  void run_daemon(int host) const {
    enter_host_namespace(options_, host);
    const auto node = (host == 0 ? make_recovery_node : make_receiver_node)(config_, config_.hosts[host], nullptr);
    while (true) {
      if (!node->poll()) node->wait();
    }
  }

  const Options& options_;
  const Workload& workload_;
  Settings settings_;
  SharedMemoryDirectory directory_;
  ClusterConfig config_{.stream = kStream, .feed_clock = FeedClock::kArrival};
  ChildProcesses daemons_;
};

class FurlongSystem::Sink {
 public:
  explicit Sink(const FurlongSystem& system) : publisher_(start_publisher(system)) {
    for (std::uint32_t id = 0; id < system.options_.instrument_count; ++id) {
      publish(std::array{make_definition(id, 0, Symbol::parse(make_symbol_text(id)).value_or(Symbol{})),
                         make_status(id, 0, TradingStatus::kTrading), make_trade_summary(id, 0, {kNoPrice, 0, 0})},
              get_time_ns());
    }
  }
  [[nodiscard]] bool is_ready() const { return publisher_.is_ready(); }
  void publish(std::span<const Update> updates, std::int64_t now_ns) {
    const PublishResult result = publisher_.publish(updates, now_ns);
    if (result != PublishResult::kAccepted) throw std::runtime_error(std::string(describe_result(result)));
  }
  void idle(std::int64_t now_ns) { publisher_.publish_heartbeat(now_ns); }

 private:
  static Publisher start_publisher(const FurlongSystem& system) {
    enter_host_namespace(system.options_, 0);
    return {system.config_, system.config_.hosts[0].name};
  }

  Publisher publisher_;
};

class FurlongSystem::Source {
 public:
  Source(const FurlongSystem& system, int reader, UpdateChecker& checker)
      : subscriber_(make_options(system, reader)),
        checker_(checker),
        backoff_ns_(system.settings_.backoff_ns),
        is_updates_only_(system.settings_.is_updates_only),
        first_sequence_(get_opening_size(system.options_.instrument_count) + 1) {}

  bool poll() { return (is_updates_only_ ? subscriber_.poll(SpanHandler{*this}) : subscriber_.poll(*this)) != 0; }
  void wait() { backoff_ns_ != 0 ? spin_for(backoff_ns_) : subscriber_.wait(); }
  [[nodiscard]] bool is_live() const {
    return subscriber_.get_status() == Status::kLive && subscriber_.get_sequence() + 1 >= first_sequence_;
  }
  [[nodiscard]] std::uint64_t get_next_index() const { return subscriber_.get_sequence() + 1 - first_sequence_; }

  // The sum over all instruments shows an update that a snapshot missed or doubled.
  [[nodiscard]] std::optional<std::uint64_t> get_total_volume() const {
    if (is_updates_only_ || get_opening_size(subscriber_.get_instrument_count()) + 1 != first_sequence_)
      return std::nullopt;
    std::uint64_t volume = 0;
    for (std::uint32_t handle = 0; handle < subscriber_.get_instrument_count(); ++handle) {
      volume += subscriber_.get_last_state({handle}).volume;
    }
    return volume;
  }

  void on_update(const Update& update, const Delivery& delivery) noexcept { check_update(update, delivery.sequence); }
  void on_snapshot(const Snapshot& snapshot) noexcept {
    if (snapshot.sequence >= first_sequence_) checker_.skip_to(snapshot.sequence + 1 - first_sequence_);
  }

 private:
  struct SpanHandler {
    Source& source;

    void on_updates(const UpdateSpan& span) const noexcept {
      for (const DeliveredUpdate& delivered : span.updates) source.check_update(delivered.update, delivered.sequence);
    }
    void on_snapshot(const Snapshot& snapshot) const noexcept { source.on_snapshot(snapshot); }
  };

  void check_update(const Update& update, std::uint64_t sequence) noexcept {
    if (sequence < first_sequence_) return;  // Of the opening.
    checker_.check_update(update);
    if (update.payload_words[0] + first_sequence_ != sequence) checker_.report_error();
  }

  // The feed gap that starts an unsequenced session, and the Sink's three updates for each instrument.
  static std::uint64_t get_opening_size(std::uint64_t instrument_count) { return 1 + 3 * instrument_count; }

  static SubscriberOptions make_options(const FurlongSystem& system, int reader) {
    SubscriberOptions options{.stream = kStream,
                              .directory = system.directory_.get_host_path(system.options_.get_reader_host(reader)),
                              .max_lag_ns = system.settings_.max_lag_us * kMicrosecondNs,
                              .replay_until_lapped = system.settings_.replay_until_lapped,
                              .updates_only = system.settings_.is_updates_only};
    for (const std::uint32_t instrument_id : system.workload_.select_instruments(system.options_.subscribed_count)) {
      options.symbols.push_back(make_symbol_text(instrument_id));
    }
    return options;
  }

  Subscriber subscriber_;
  UpdateChecker& checker_;
  const std::int64_t backoff_ns_;
  const bool is_updates_only_;
  const std::uint64_t first_sequence_;
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) {
  using namespace furlong::bench;
  return run_fan_out_main<FurlongSystem>("Fan-out latency and throughput of Furlong", argument_count, arguments);
}
