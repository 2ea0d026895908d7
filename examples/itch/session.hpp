// Publishes one session of the exchange. Every call that gives Furlong data is here.
#pragma once

#include <furlong/publisher.hpp>

#include "normalizer.hpp"
#include "sequencer.hpp"
#include "session_discovery.hpp"
#include "snapshot_client.hpp"

namespace itch {

class Session {
 public:
  // Starts from a snapshot if snapshot_server is not null, and otherwise from message 1.
  Session(furlong::Publisher& publisher, std::string_view name, const SessionDiscovery& discovery,
          const SnapshotServer* snapshot_server, std::int64_t arrival_time_ns);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // These three throw std::runtime_error if the books cannot be right.
  void check_packet_date(const MoldPacket& packet, bool is_live, std::int64_t now_ns) const;
  void add_packet(const MoldPacket& packet, std::int64_t arrival_time_ns);
  // Receives the snapshot. After that, it gives the publisher its books whenever that has a feed gap.
  void run_periodic_work(std::int64_t now_ns);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::int64_t get_start_ns() const { return times_.start_ns; }
  [[nodiscard]] std::optional<Sequencer::Hole> find_hole() const { return sequencer_.find_hole(); }

 private:
  void publish_message(std::uint64_t sequence, std::string_view message, std::int64_t arrival_time_ns);
  void load_snapshot(std::uint64_t next_sequence);
  void receive_snapshot(std::int64_t now_ns);
  void check_repeated_packet(const MoldPacket& packet) const;
  void log_refusal(furlong::PublishResult result);

  furlong::Publisher& publisher_;
  std::string name_;
  SessionTimes times_;
  std::uint64_t first_new_sequence_;  // The earlier messages predate this object.
  // Read once, so that a later step of the wall clock has no effect.
  std::int64_t wall_clock_offset_ns_ = get_wall_time_ns() - furlong::get_time_ns();
  Normalizer normalizer_;
  Sequencer sequencer_;
  std::optional<SnapshotClient> snapshot_client_;
  std::int64_t feed_time_ns_ = furlong::kNoFeedTime;  // The running maximum of the messages' times.
  std::int64_t snapshot_check_interval_ns_;
  bool was_snapshot_needed_ = false;  // At the last check.
  std::int64_t next_snapshot_check_ns_ = 0;
  std::int64_t next_log_time_ns_ = 0;
};

}  // namespace itch
