// Says which thread was stalled, and why, for each update above a reader's p99.9, and how much of the p99.9 the stalls
// do not explain. Empty spin loops run beside the product, so both meet the machine's stalls in the same seconds.
//
//   tail_attribution                          A linked publisher and local readers; latency from the schedule.
//   scripts/with-hosts 2 tail_attribution     A multicast feed, local and remote readers; latency from the feed's send.

#include <thread>

#include "common/processes.hpp"
#include "common/workload.hpp"
#include "feed/live/line_sender.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/feed_publisher.hpp"
#include "node/node.hpp"
#include "scenario/records/process.hpp"
#include "tail/tail_report.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kEmptyLoopCount = 6;
constexpr std::size_t kNetworkThreadCount = 4;  // The feed, the sender, the recovery server and the receiver.
constexpr std::int64_t kWarmUpNs = 200 * kMillisecondNs;
constexpr std::int64_t kOpeningNs = 600 * kMillisecondNs;  // Before the measurement.
constexpr int kPublisherHost = 0;
constexpr int kRemoteHost = 1;
constexpr int kFeedHost = 2;

void run_reader(Subscriber& subscriber, std::int64_t start_ns, ReaderLog& log) {
  struct Handler {
    void on_update(const Update& update, const Delivery& /*delivery*/) { times_ns.push_back(update.source_time_ns); }
    void on_gap(const Gap& /*gap*/) { ++gap_count; }
    std::vector<std::int64_t> times_ns;
    std::uint64_t gap_count = 0;
  } handler;
  log.late_updates.resize(1U << 20U);  // Takes the page faults now.
  log.late_updates.clear();
  std::uint64_t late_count = 0;
  for (std::int64_t now_ns = 0; now_ns < kDurationNs; handler.times_ns.clear()) {
    subscriber.poll(handler);
    now_ns = get_time_ns() - start_ns;
    log.stall_log.observe_time(now_ns);
    if (now_ns < 0) handler.gap_count = 0;
    log.gap_count = handler.gap_count;
    for (const std::int64_t time_ns : handler.times_ns) {
      if (time_ns <= 0) continue;
      log.latencies.record(now_ns - time_ns);
      if (now_ns - time_ns >= kLongStallNs && ++late_count % 16 == 0) log.late_updates.push_back({time_ns, now_ns});
    }
  }
}

// Passes heartbeats, the definitions and the workload to `send`. An update's source time is where its latency starts.
template <typename Send>
void run_feed(const Options& options, std::int64_t start_ns, StallLog& log, const Send& send) {
  const Workload workload(options);
  const bool is_udp = !options.network_namespaces.empty();
  const std::int64_t heartbeat_interval_ns = is_udp ? kFeedHeartbeatIntervalNs : 0;
  const std::int64_t wall_start_ns = start_ns + scenario::measure_wall_clock_offset_ns();
  std::int64_t last_send_ns = get_time_ns() - start_ns;
  const std::int64_t session_start_ns = wall_start_ns + last_send_ns;
  std::vector<Update> batch(is_udp ? 1024 : options.max_batch_size);
  std::uint64_t index = 0;
  std::uint64_t schedule = 0;
  const auto get_due_ns = [&] {
    if (index < options.instrument_count) return static_cast<std::int64_t>(index) * kMicrosecondNs - kOpeningNs;
    return static_cast<std::int64_t>(schedule >> Workload::kTimeFractionBits) - kWarmUpNs;
  };
  for (std::int64_t now_ns = 0; now_ns < kDurationNs;) {
    now_ns = get_time_ns() - start_ns;
    log.observe_time(now_ns);
    std::size_t size = 0;
    for (; size < batch.size() && get_due_ns() <= now_ns; ++size, ++index) {
      if (index < options.instrument_count) [[unlikely]] {
        batch[size] = make_definition(index, 0, Symbol::parse(std::to_string(index)).value_or(Symbol{}));
        continue;
      }
      workload.write_update(index, is_udp ? now_ns : get_due_ns(), batch[size]);
      schedule += workload.get_gap(index);
    }
    if (size == 0 && now_ns - last_send_ns < heartbeat_interval_ns) continue;
    last_send_ns = now_ns;
    send(FeedBatch{session_start_ns, index - size + 1, wall_start_ns + now_ns, start_ns + now_ns,
                   std::span(batch).first(size)});
  }
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options), readers_(options.reader_count) {
    if (cpus_.size() < 1 + readers_.size() + kEmptyLoopCount + (is_udp_ ? kNetworkThreadCount : 0)) {
      throw std::runtime_error(
          fmt::format("cpu_count={} is too low for reader_count={}", cpus_.size(), readers_.size()));
    }
    if (is_udp_ && options.get_host_count() <= kFeedHost) {
      throw std::runtime_error(
          fmt::format("namespace_count={} is too low; use scripts/with-hosts 2", options.get_host_count()));
    }
    config_.cluster.stream = "bench";
    config_.cluster.feed_clock = FeedClock::kDeclared;
    config_.cluster.max_clock_error_ns = 200 * kMicrosecondNs;  // The schedule's clock drifts from the wall clock.
    for (int host = 0; host <= (is_udp_ ? kRemoteHost : kPublisherHost); ++host) {
      config_.cluster.hosts.push_back({.name = std::to_string(host),
                                       .address = get_address(host),
                                       .is_publisher = host == kPublisherHost,
                                       .is_recovery = host == kPublisherHost,
                                       .directory = directory_.get_host_path(host),
                                       .ring_slots = 1U << 21U});
    }
    config_.feed = {.source = FeedSourceKind::kUdp,
                    .line_a = {0xEFFF'4701, 14'610},
                    .line_b = {0xEFFF'4702, 14'611},
                    .sender_addresses = {get_address(kFeedHost)}};
  }

  void run() {
    const std::span local_readers = std::span(readers_).first(readers_.size() / (is_udp_ ? 2 : 1));
    const std::span remote_readers = std::span(readers_).subspan(local_readers.size());
    for (ReaderLog& log : local_readers) start_reader(kPublisherHost, log);
    for (ReaderLog& log : remote_readers) start_reader(kRemoteHost, log);
    for (Stalls& stalls : empty_loops_) {
      threads_.emplace_back([&, cpu = take_cpu()] { stalls = record_stalls(cpu, start_ns_); });
    }
    is_udp_ ? start_daemons() : start_linked_publisher();
    threads_.clear();
    if (std::ranges::any_of(
            readers_, [](const ReaderLog& log) { return log.latencies.get_count() == 0 || log.gap_count != 0; })) {
      throw std::runtime_error("a reader had a gap or no update, so its latency is unknown");
    }
    print_report("local", local_readers, {{"publisher", &publisher_log_}}, empty_loops_);
    if (!is_udp_) return;
    print_report("remote", remote_readers,
                 {{"publisher", &publisher_log_}, {"sender", nullptr}, {"receiver", &receiver_log_}}, empty_loops_);
  }

 private:
  [[nodiscard]] std::uint32_t get_address(int host) const {
    if (!is_udp_) return 0x7F40'0000U + getpid();
    return ntohl(scenario::parse_endpoint(Options::get_host_address(host) + ":1").sin_addr.s_addr);
  }

  int take_cpu() { return cpus_.at(used_cpu_count_++); }

  void start_thread(int host, std::function<void()> run_thread) {
    threads_.emplace_back([this, host, cpu = take_cpu(), run_thread = std::move(run_thread)] {
      enter_host_namespace(options_, host);
      pin_to_cpu(cpu);
      run_thread();
    });
  }

  template <typename Poll>
  void poll_until_end(StallLog& log, const Poll& poll) const {
    for (std::int64_t now_ns = get_time_ns() - start_ns_; now_ns < kDurationNs; now_ns = get_time_ns() - start_ns_) {
      log.observe_time(now_ns);
      poll();
    }
  }

  void start_reader(int host, ReaderLog& log) {
    start_thread(host, [this, host, &log] {
      Subscriber subscriber({.stream = config_.cluster.stream, .directory = directory_.get_host_path(host)});
      run_reader(subscriber, start_ns_, log);
    });
  }

  void start_linked_publisher() {
    // It is created here, so that its sender thread does not inherit the publishing thread's CPU.
    start_thread(kPublisherHost, [this, publisher = std::make_shared<Publisher>(config_.cluster, "")] {
      run_feed(options_, start_ns_, publisher_log_,
               [&](const FeedBatch& batch) { static_cast<void>(publisher->publish_batch(batch)); });
    });
  }

  void start_daemons() {
    config_.cluster.hosts[kPublisherHost].sender_cpu = take_cpu();
    start_thread(kPublisherHost, [this] {
      FeedPublisher publisher(config_, config_.cluster.hosts[kPublisherHost]);
      publisher.start();
      poll_until_end(publisher_log_, [&] { publisher.poll_feed(); });
    });
    start_thread(kPublisherHost, [this] {
      const auto server = make_recovery_node(config_.cluster, config_.cluster.hosts[kPublisherHost]);
      while (get_time_ns() < start_ns_ + kDurationNs) server->poll();
    });
    start_thread(kRemoteHost, [this] {
      const auto receiver = make_receiver_node(config_.cluster, config_.cluster.hosts[kRemoteHost]);
      poll_until_end(receiver_log_, [&] { receiver->poll(); });
    });
    start_thread(kFeedHost, [this] {
      LineSender sender(make_sender_options(config_.feed, config_.cluster));
      StallLog log;
      run_feed(options_, start_ns_, log, [&](const FeedBatch& batch) { sender.send(batch); });
    });
  }

  const Options& options_;
  const bool is_udp_ = !options_.network_namespaces.empty();
  const std::vector<int> cpus_ = list_cpus_descending();
  const SharedMemoryDirectory directory_{"/dev/shm"};
  const std::int64_t start_ns_ = get_time_ns() + 2 * kSecondNs;
  std::size_t used_cpu_count_ = 0;
  Config config_;
  std::vector<ReaderLog> readers_;
  std::array<Stalls, kEmptyLoopCount> empty_loops_;
  StallLog publisher_log_;
  StallLog receiver_log_;
  std::vector<std::jthread> threads_;
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  furlong::bench::Options options;
  CLI::App app("Attributes the latency above p99.9 to the stalls of each thread, and computes the product's share");
  app.add_option("--rate", options.rate, "Updates/s")->check(CLI::Range(1e3, 1e8));
  app.add_option("--readers", options.reader_count, "Over both hosts")->check(CLI::Range(2, 1000));
  app.add_option("--namespaces", options.network_namespaces, "Of the publisher, the remote host and the feed")
      ->delimiter(',');
  CLI11_PARSE(app, argument_count, arguments);
  furlong::bench::Benchmark(options).run();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
