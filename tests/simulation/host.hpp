#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "protocol/delivery/sender_loop.hpp"
#include "protocol/publisher/publisher_loop.hpp"
#include "protocol/racing/mirror_racer.hpp"
#include "protocol/recovery/recovery_loop.hpp"
#include "protocol/relay/forwarder.hpp"
#include "simulation/feed_model.hpp"
#include "simulation/host_views.hpp"
#include "simulation/shared_ports.hpp"

namespace furlong::simulation {

struct alignas(4096) Page {
  std::array<std::byte, 4096> bytes;
};
using SegmentMemory = std::vector<Page>;

// When a thread runs, and what waits in its sockets.
struct Thread {
  std::int64_t paused_until_ns = 0;
  Port control_port{};
  std::unique_ptr<SimulatedTransport> transport;  // Null while its process is down.
  std::unique_ptr<SharedPorts> shared_ports;      // On `transport`, if the thread serves another stream too.

  [[nodiscard]] Transport& get_transport() const { return shared_ports ? shared_ports->get_transport() : *transport; }
};

// One machine: a clock, a segment and the real state machines and loops of its daemons.
class Host final : public TimeSource {
 public:
  Host(const ClusterConfig& config, std::uint32_t index, Network& network, Random& random,
       std::uint64_t first_sequence);

  [[nodiscard]] std::int64_t get_local_time_ns(std::int64_t true_ns) const {
    return clock_offset_ns_ + true_ns + true_ns * clock_drift_ppm / 1'000'000;
  }
  [[nodiscard]] std::int64_t read_time_ns() const noexcept override { return get_local_time_ns(true_ns_); }
  [[nodiscard]] std::int64_t get_wall_error_ns() const { return wall_offset_ms * kMillisecondNs; }
  [[nodiscard]] std::int64_t get_wall_time_ns() const { return kWallOriginNs + true_ns_ + get_wall_error_ns(); }
  // `on_new_segment` is called for the first segment, and for each one that replaces it after a wipe or a restore.
  [[nodiscard]] std::unique_ptr<SegmentProvider> make_provider(std::function<void()> on_new_segment = [] {}) const;
  [[nodiscard]] PublisherCore* get_publisher() const { return publisher_.get(); }
  // The writer must be running.
  [[nodiscard]] const StreamState& get_stream_state() const {
    return writer_.value().get_state();
  }  // NOLINT(bugprone-unchecked-optional-access)
  // Of the active publisher here, or zero.
  [[nodiscard]] Epoch get_active_epoch() const;
  // Of its segment, as its writer last had it.
  [[nodiscard]] const StreamPosition& get_position() const { return writer_ ? writer_->get_state() : last_position_; }
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] std::uint64_t get_process_count() const { return process_count_; }  // Of its writer.
  [[nodiscard]] const Counters& get_counters() const { return *counters_; }         // Of all its daemons.
  // The segment's state after each epoch start here since the last call.
  [[nodiscard]] std::vector<StreamState> take_started_epochs() { return std::exchange(started_epochs_, {}); }
  // Those of resets, and of replays after a clean stop.
  [[nodiscard]] std::vector<std::uint64_t> take_started_generations() {
    return std::exchange(started_generations_, {});
  }

  void deliver(const Packet& packet);
  void set_time(std::int64_t true_ns) { true_ns_ = true_ns; }
  void step(std::int64_t true_ns);

  [[nodiscard]] bool can_publish() const {
    return publisher_ && true_ns_ >= writer_thread.paused_until_ns && !publisher_->is_listening(read_time_ns()) &&
           !needs_generation_;
  }
  // These need can_publish().
  void publish(const FeedBatch& batch);
  void publish(const FeedMessage& message);
  void publish(const FeedHeartbeat& heartbeat);
  PublishResult publish(const FeedSnapshot& snapshot);
  void report_feed_loss();
  void reset_feed();
  [[nodiscard]] bool take_message_loss() { return std::exchange(loses_next_message, false); }

  // Whether the helper of an active publisher runs, and reads the last feed line.
  [[nodiscard]] bool can_race_feed() const {
    return racing_writer_ && publisher_ && publisher_->is_active() && true_ns_ >= mirror_paused_until_ns;
  }
  void race_feed(const FeedBatch& batch);

  void stop_writer(std::int64_t restart_ns);
  void crash_writer(std::int64_t restart_ns);
  void crash_server(std::int64_t restart_ns);
  // These need a crashed writer.
  void wipe_segment();
  void restore_saved_segment();
  void reset_clock() { clock_offset_ns_ = random_.draw(0, 1'000'000 * kSecondNs); }
  void save_segment();

  Thread writer_thread;
  Thread sender_thread;  // On a receiver's host, the one that forwards, and a gateway's.
  Thread server_thread;
  std::int64_t mirror_paused_until_ns = 0;  // Of its mirror thread.
  std::int64_t clock_drift_ppm = 0;
  std::int64_t wall_offset_ms = 0;  // The error of its wall clock.
  bool is_feed_shared = false;
  bool is_replay = false;
  bool shares_ports = false;        // Its receiver and its server do.
  bool signals_exit = false;        // A crash of its publisher sets the segment's exit word.
  bool loses_next_message = false;  // Its feed handler cannot pass on the next message with an update.
  std::multiset<std::uint64_t>* reported_loss_sequences = nullptr;  // Unless null, report_feed_loss adds its sequence.
  // A planted bug.
  bool requests_handovers = false;

 private:
  class Provider;

  [[nodiscard]] bool has_mirror_thread() const { return config_.hosts[index_].has_mirror_thread; }
  // Opens the thread's transport.
  [[nodiscard]] HostContext start_thread(Thread& thread, Port control_port);
  [[nodiscard]] LoopContext make_loop_context(const Thread& thread) const {
    return {get_view(thread.control_port), thread.get_transport(), *this, *counters_,
            views_ ? views_->get_observer(thread.control_port) : nullptr};
  }
  [[nodiscard]] const ClusterConfig& get_view(Port control_port) const {
    return views_ ? views_->get_config(control_port) : config_;
  }
  void start_writer(std::int64_t now_ns);
  void step_mirror_racer(std::int64_t now_ns);
  // For a call that is not a live feed's batch.
  [[nodiscard]] FeedAdmission& acquire_admission();
  void step_publisher(std::int64_t now_ns);
  void start_generation(void (PublisherCore::*start)(std::int64_t) noexcept);
  void record_report_sequence(std::uint64_t sequence);
  void finish_call(PublishResult result);
  void observe_epoch();
  void observe_ended_continuations(StreamState last_state);
  void observe_segment();
  void check_invariants();

  const ClusterConfig& config_;
  std::uint32_t index_;
  Network& network_;
  Random& random_;
  std::uint64_t first_sequence_;
  std::int64_t clock_offset_ns_ = 0;
  std::int64_t true_ns_ = 0;
  bool has_pending_report_ = false;  // Of a loss, before the publisher had a session.
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  std::unique_ptr<HostViews> views_;  // Null without leases and sites.
  std::shared_ptr<SegmentMemory> segment_;
  std::shared_ptr<SegmentMemory> saved_segment_;
  StreamPosition last_position_;
  std::uint64_t process_count_ = 0;
  StreamState last_segment_state_;
  StateVersion checked_segment_version_;
  std::pair<std::uint64_t, StateVersion> checked_admission_;  // Its reset count and version.
  std::vector<StreamState> started_epochs_;
  std::vector<std::uint64_t> started_generations_;
  bool needs_generation_ = false;  // Its replay follows a clean stop.

  std::int64_t writer_start_ns_ = 0;
  std::int64_t server_start_ns_ = 0;
  std::optional<SegmentWriter> writer_;
  std::unique_ptr<RacingWriter> racing_writer_;
  std::unique_ptr<MirrorRacer> mirror_racer_;
  std::deque<Packet> mirror_packets_;  // In the socket of mirror_racer_.
  std::unique_ptr<Receiver> receiver_;
  std::unique_ptr<PublisherCore> publisher_;
  std::unique_ptr<PathRace> race_;
  std::unique_ptr<Sender> sender_;
  std::unique_ptr<Sender> mirror_sender_;
  std::unique_ptr<Forwarder> forwarder_;
  std::unique_ptr<SegmentProvider> server_provider_;
  std::unique_ptr<RecoveryServer> server_;
  std::unique_ptr<ReceiverLoop<Receiver>> receiver_loop_;
  std::unique_ptr<PublisherLoop> publisher_loop_;
  std::unique_ptr<SenderLoop> sender_loop_;
  std::unique_ptr<RecoveryLoop> server_loop_;
};

}  // namespace furlong::simulation
