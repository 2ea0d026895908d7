// The fan-out benchmark through Aeron's C client and C media driver: IPC on one host, UDP multicast with --namespaces.

#include <aeronc.h>

#include <cstring>
#include <map>
#include <optional>

#include "common/fan_out.hpp"
#include "core/spin.hpp"
#include "furlong/detail/poll_batch.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong::bench {
namespace {

constexpr std::int32_t kStreamId = 1001;
constexpr std::size_t kFrameHeaderSize = 32;

void check_aeron_call(std::int64_t result, const std::string& name) {
  if (result < 0) throw std::runtime_error(name + " failed: " + aeron_errmsg());
}

class AeronSystem {
 public:
  // The defaults are the best that a sweep found for 20 IPC readers at 10M/s; see journal/aeron-comparison.md.
  struct Settings {
    std::int64_t send_interval_ns = 1250;
    std::int64_t backoff_ns = 0;
    std::size_t mtu = 0;
    std::size_t term_length = 16 << 20;
    bool keeps_state = false;
    bool spins_driver = false;
    std::string directory = "/dev/shm";

    void add_to(CLI::App& app) {
      app.add_option("--send-interval-ns", send_interval_ns,
                     "Updates are packed into at most one message in this time");
      app.add_option("--backoff-ns", backoff_ns, "A reader's delay after an empty poll");
      app.add_option("--mtu", mtu, "Largest frame. 0: 8192 for IPC, 1472 for UDP");
      app.add_option("--term-length", term_length, "Bytes in each of a log's three terms");
      app.add_flag("--keep-state", keeps_state,
                   "A reader applies each update to a table, as a Furlong subscriber does");
      app.add_flag("--spin-driver", spins_driver, "For IPC, the driver spins on a core of its own");
      app.add_option("--directory", directory, "A tmpfs for the drivers' files");
    }
  };
  class Sink;
  class Source;

  AeronSystem(const Options& options, const Workload& /*workload*/, const Settings& settings)
      : options_(options), settings_(settings), directory_(settings.directory) {
    if (options.subscribed_count != 0)
      throw std::invalid_argument("--subscribed is not supported: Aeron has no filter");
    if (settings_.mtu == 0) settings_.mtu = is_ipc() ? 8192 : 1472;
    for (int host = 0; host < options.get_host_count(); ++host) drivers_.start([&] { run_driver(host); });
  }

 private:
  [[nodiscard]] bool is_ipc() const { return options_.network_namespaces.empty(); }

  [[nodiscard]] std::string get_channel(int host) const {
    const std::string parameters =
        "term-length=" + std::to_string(settings_.term_length) + "|mtu=" + std::to_string(settings_.mtu);
    if (is_ipc()) return "aeron:ipc?" + parameters;
    // With fc=min the sender waits for the slowest host, so no data is lost.
    return "aeron:udp?endpoint=239.255.77.1:40456|interface=" + Options::get_host_address(host) + "|fc=min|" +
           parameters;
  }

  // For IPC the driver only cleans the log and raises the publisher's limit. For UDP, the thread on the data path
  // spins.
  void run_driver(int host) const {
    enter_host_namespace(options_, host);
    std::map<std::string, std::string> variables{{"AERON_DIR", directory_.get_host_path(host)},
                                                 {"AERON_TERM_BUFFER_SPARSE_FILE", "false"},
                                                 {"AERON_THREADING_MODE", is_ipc() ? "SHARED" : "DEDICATED"}};
    if (is_ipc() && settings_.spins_driver) {
      variables.insert({"AERON_SHARED_IDLE_STRATEGY", "spin"});
      pin_to_cpu(options_.get_network_cpu(host));
    }
    if (!is_ipc()) {
      const std::string agent = host == 0 ? "AERON_SENDER" : "AERON_RECEIVER";
      variables.insert({{agent + "_IDLE_STRATEGY", "spin"},
                        {agent + "_CPU_AFFINITY", std::to_string(options_.get_network_cpu(host))},
                        {"AERON_SENDER_IO_VECTOR_CAPACITY", "16"},
                        {"AERON_RECEIVER_IO_VECTOR_CAPACITY", "16"},
                        {"AERON_NETWORK_PUBLICATION_MAX_MESSAGES_PER_SEND", "16"},
                        {"AERON_SOCKET_SO_RCVBUF", "2m"},
                        {"AERON_SOCKET_SO_SNDBUF", "2m"},
                        {"AERON_RCV_INITIAL_WINDOW_LENGTH", "2m"}});
    }
    for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
    check_system_call(execl(AERON_DRIVER_PATH, AERON_DRIVER_PATH, nullptr) == 0, "exec: path=" AERON_DRIVER_PATH);
  }

  struct Client {
    aeron_context_t* context = nullptr;
    aeron_t* handle = nullptr;

    Client(const AeronSystem& system, int host) {
      check_aeron_call(aeron_context_init(&context), "aeron_context_init");
      check_aeron_call(aeron_context_set_dir(context, system.directory_.get_host_path(host).c_str()),
                       "aeron_context_set_dir");
      check_aeron_call(aeron_context_set_pre_touch_mapped_memory(context, true),
                       "aeron_context_set_pre_touch_mapped_memory");
      check_aeron_call(aeron_init(&handle, context), "aeron_init");
      check_aeron_call(aeron_start(handle), "aeron_start");
    }
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client() {
      aeron_close(handle);
      aeron_context_close(context);
    }
  };

  const Options& options_;
  Settings settings_;
  SharedMemoryDirectory directory_;
  ChildProcesses drivers_;
};

class AeronSystem::Sink {
 public:
  explicit Sink(const AeronSystem& system)
      : client_(system, 0),
        send_interval_ns_(system.settings_.send_interval_ns),
        max_message_size_((system.settings_.mtu - kFrameHeaderSize) / sizeof(Update)) {
    aeron_async_add_exclusive_publication_t* request = nullptr;
    check_aeron_call(
        aeron_async_add_exclusive_publication(&request, client_.handle, system.get_channel(0).c_str(), kStreamId),
        "aeron_async_add_exclusive_publication");
    wait_until("the publication", [&] {
      check_aeron_call(aeron_async_add_exclusive_publication_poll(&publication_, request), "adding the publication");
      return publication_ != nullptr;
    });
  }

  [[nodiscard]] bool is_ready() const { return aeron_exclusive_publication_is_connected(publication_); }

  void publish(std::span<const Update> updates, std::int64_t now_ns) {
    if (pending_.empty() && send_interval_ns_ == 0) return send_updates(updates);
    pending_.insert(pending_.end(), updates.begin(), updates.end());
    idle(now_ns);
  }

  void idle(std::int64_t now_ns) {
    if (pending_.empty() || (now_ns < next_send_ns_ && pending_.size() < max_message_size_)) return;
    send_updates(pending_);
    pending_.clear();
    next_send_ns_ = now_ns + send_interval_ns_;
  }

 private:
  void send_updates(std::span<const Update> updates) {
    while (!updates.empty()) {
      const auto message = std::as_bytes(updates.first(std::min(updates.size(), max_message_size_)));
      aeron_buffer_claim_t claim;
      const std::int64_t result = aeron_exclusive_publication_try_claim(publication_, message.size(), &claim);
      if (result == AERON_PUBLICATION_BACK_PRESSURED || result == AERON_PUBLICATION_ADMIN_ACTION) continue;
      if (result < 0)
        throw std::runtime_error("aeron_exclusive_publication_try_claim failed: result=" + std::to_string(result));
      std::memcpy(claim.data, message.data(), message.size());
      aeron_buffer_claim_commit(&claim);
      updates = updates.subspan(message.size() / sizeof(Update));
    }
  }

  Client client_;
  aeron_exclusive_publication_t* publication_ = nullptr;
  std::int64_t send_interval_ns_;
  std::size_t max_message_size_;
  std::int64_t next_send_ns_ = 0;
  std::vector<Update> pending_;
};

// It checks no freshness and by default keeps no instrument state, so it does less work than a Furlong subscriber.
class AeronSystem::Source {
 public:
  Source(const AeronSystem& system, int reader, UpdateChecker& checker)
      : client_(system, system.options_.get_reader_host(reader)),
        checker_(checker),
        backoff_ns_(system.settings_.backoff_ns),
        instruments_(system.settings_.keeps_state ? system.options_.instrument_count : 0, {{.is_defined = 1}}) {
    aeron_async_add_subscription_t* request = nullptr;
    const std::string channel = system.get_channel(system.options_.get_reader_host(reader));
    check_aeron_call(aeron_async_add_subscription(&request, client_.handle, channel.c_str(), kStreamId, nullptr,
                                                  nullptr, nullptr, nullptr),
                     "aeron_async_add_subscription");
    aeron_subscription_t* subscription = nullptr;
    wait_until("the image", [&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      if (subscription == nullptr) {
        check_aeron_call(aeron_async_add_subscription_poll(&subscription, request), "adding the subscription");
      }
      return subscription != nullptr && (image_ = aeron_subscription_image_at_index(subscription, 0)) != nullptr;
    });
  }

  bool poll() {
    constexpr std::size_t kFragmentLimit = 16;
    is_caught_up_ = aeron_image_poll(image_, &on_fragment, this, kFragmentLimit) == 0;
    return !is_caught_up_;
  }
  void wait() const { spin_for(backoff_ns_); }
  [[nodiscard]] bool is_live() const { return is_caught_up_; }
  [[nodiscard]] std::uint64_t get_next_index() const { return checker_.get_next_index(); }
  [[nodiscard]] std::optional<std::uint64_t> get_total_volume() const {
    if (instruments_.empty()) return std::nullopt;
    std::uint64_t volume = 0;
    for (const detail::SubscribedInstrument& instrument : instruments_) volume += instrument.state.volume;
    return volume;
  }

 private:
  static void on_fragment(void* source, const std::uint8_t* buffer, std::size_t length, aeron_header_t* /*header*/) {
    // Overlaps the message's cache misses, as Furlong's subscriber does for a batch.
    for (std::size_t offset = kFrameHeaderSize; offset < length; offset += 64) __builtin_prefetch(buffer + offset);
    static_cast<Source*>(source)->deliver_updates({reinterpret_cast<const Update*>(buffer), length / sizeof(Update)});
  }

  void deliver_updates(std::span<const Update> updates) noexcept {
    if (instruments_.empty()) {
      for (const Update& update : updates) checker_.check_update(update);
      return;
    }
    // In the order and with the prefetches of a Furlong subscriber.
    while (!updates.empty()) {
      const auto batch = updates.first(std::min<std::size_t>(updates.size(), detail::PollBatch::kMaxUpdateCount));
      for (const Update& update : batch)
        detail::prefetch_fields(instruments_[update.instrument_id].state, update.kind, prefetch_for_write);
      for (const Update& update : batch) {
        checker_.check_update(update);
        detail::apply_update(instruments_[update.instrument_id].state, update, checker_.get_next_index(), {});
      }
      updates = updates.subspan(batch.size());
    }
  }

  Client client_;
  UpdateChecker& checker_;
  std::int64_t backoff_ns_;
  HugePageVector<detail::SubscribedInstrument> instruments_;
  aeron_image_t* image_ = nullptr;
  bool is_caught_up_ = false;
};

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) {
  using namespace furlong::bench;
  return run_fan_out_main<AeronSystem>("Fan-out latency and throughput of Aeron", argument_count, arguments);
}
