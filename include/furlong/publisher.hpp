#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "furlong/clock.hpp"
#include "furlong/feed_message.hpp"
#include "furlong/update.hpp"

namespace furlong {

struct ClusterConfig;
struct Counters;

struct PublisherOptions {
  std::string config_path;  // The cluster's TOML file.
  std::string host;         // This host's name in it. Empty if the file has one publisher host.
  // Under systemd or `furlong publisher --supervise`, report readiness and feed the watchdog while the program keeps
  // calling this object. Turn it off if the program calls sd_notify itself.
  bool notifies_supervisor = true;
  // Its name in the file, or STREAM+INDEX for a partition. Empty if the file has one stream.
  std::string stream;
};

// Makes the calling program the writer of its host's segment, and one of the stream's publishers. It starts as a
// standby and becomes active when no other publisher is. A feed handler behaves the same in both roles.
//
// Call it from one thread. That thread must call publish, publish_heartbeat or poll continuously, because only these
// calls keep prices fresh and serve operators' requests. One internal thread sends to the network. In a standby it
// serves the host's readers and runs the election instead, however rarely the handler calls.
// A child of fork has neither its segment, its lock nor its ports, and may only destroy it.
class Publisher {
 public:
  // Listens for a running publisher first, for the takeover timeout or 120 ms at most. Throws std::runtime_error for a
  // bad configuration, a socket error, or a segment that already has a writer. The file's [feed] table must have
  // max_clock_error, or age_from = "arrival".
  explicit Publisher(const PublisherOptions& options);
  Publisher(const ClusterConfig& config, const std::string& host);
  Publisher(Publisher&&) noexcept;
  Publisher& operator=(Publisher&&) noexcept;
  ~Publisher();  // Sends what is already published.

  // Call it before the first update if the program does not set kEndOfEventFlag, or if its events can span calls.
  void set_event_ends(EventEnds event_ends);

  // For a sequenced feed that every publisher receives, so that a failover loses nothing. A repeat is ignored, so a
  // handler may replay its session from the start, and a jump in the sequence is a feed gap. Without a message or a
  // heartbeat for max_age, every reader is stale.
  PublishResult publish_message(const FeedMessage& message) noexcept;
  PublishResult publish_batch(const FeedBatch& batch) noexcept;
  PublishResult publish_heartbeat(const FeedHeartbeat& heartbeat) noexcept;
  // Replaces the whole table after a late start or a feed gap. It reaches readers as a new epoch, and only if no
  // publisher has a more complete table.
  PublishResult load_snapshot(const FeedSnapshot& snapshot) noexcept;
  // True while this publisher has no state of a sequenced feed, or a feed gap that no snapshot has followed. In a
  // standby it takes a lock, so ask from a timer.
  [[nodiscard]] bool needs_snapshot() const noexcept;

  // For a feed without sequence numbers: this object is then its own feed session, in which each status and volume is
  // unknown until it is published. After any sequenced call, it returns kInvalidSequence. The times are as in
  // FeedMessage, and a standby needs feed_time_ns. A refused call is a feed gap.
  PublishResult publish(std::span<const Update> updates, std::int64_t arrival_time_ns,
                        std::int64_t feed_time_ns = kNoFeedTime) noexcept;
  PublishResult publish(const Update& update, std::int64_t arrival_time_ns,
                        std::int64_t feed_time_ns = kNoFeedTime) noexcept {
    return publish(std::span(&update, 1), arrival_time_ns, feed_time_ns);
  }
  // States that such a feed was alive and fully published at these times. It is cheap enough to call in a spin loop. In
  // a sequenced feed it states nothing, and only polls.
  void publish_heartbeat(std::int64_t arrival_time_ns, std::int64_t feed_time_ns = kNoFeedTime) noexcept;

  // States that the feed lost updates that no jump in a sequence will show. With a sequenced feed, every reader gets a
  // feed gap, also if this publisher is a standby, and no host that has had it takes an earlier table again. To let
  // another publisher supply a lost message, skip its sequence instead.
  void publish_feed_gap() noexcept;

  // Does the periodic work without a heartbeat. Returns whether there was any.
  bool poll() noexcept;

  // Asks a standby to take over now. Keep publishing until is_active() is false.
  void request_handover() noexcept;
  // Makes each Publisher of this process read its cluster file again, on an internal thread, for added and removed
  // hosts. It is async-signal-safe: call it from the program's SIGHUP handler.
  static void request_reload() noexcept;

  [[nodiscard]] bool is_active() const noexcept;
  // True if this publisher is active, or if a takeover now would continue the stream. Before the first update of an
  // unsequenced feed, it only has to follow an active one.
  [[nodiscard]] bool is_ready() const noexcept;
  // Why is_ready() is false, or an empty string.
  [[nodiscard]] std::string_view describe_readiness() const noexcept;
  [[nodiscard]] Epoch get_epoch() const noexcept;
  // The last sequence of get_epoch() in this host's segment.
  [[nodiscard]] std::uint64_t get_sequence() const noexcept;
  // The upstream position of this host's segment.
  [[nodiscard]] FeedPosition get_feed_position() const noexcept;
  // True once the segment file was removed or replaced. This host's readers then need a new Publisher.
  [[nodiscard]] bool is_segment_removed() const noexcept;
  // The stream's, from the cluster file.
  [[nodiscard]] std::uint32_t get_book_depth() const noexcept;
  // For the daemons; the type is not part of the installed interface.
  [[nodiscard]] Counters& get_counters() noexcept;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace furlong
