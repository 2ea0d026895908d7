#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "furlong/clock.hpp"
#include "furlong/feed_message.hpp"
#include "furlong/update.hpp"

namespace furlong {

struct FeedSenderOptions {
  std::string config_path;      // The cluster's TOML file, with feed.source = "udp".
  std::string address;          // One of feed.sender_addresses. Empty: the first that this machine has.
  bool sends_refreshes = true;  // Turn it off if the updates have their own refresh cycle.
  std::string stream;           // Its name in the file, or STREAM+INDEX for one partition. Empty: the only stream.
  // Turn it off if the program batches its updates itself: every call then sends before it returns.
  bool queues_updates = true;
};

// Sends the live feed to every publisher, on lines A and B. It numbers the updates, stamps the session start and the
// feed times, and restates every instrument once per feed.refresh_cycle. docs/feeds.md has the format.
//
// Call it from one thread. A call sends at once, unless calls come faster than they can be sent. A thread of the
// library then batches them. It also answers the publishers' clock probes and repair requests, but sends no heartbeat,
// so a program that hangs makes every reader stale. The destructor, exit and fork first send what is queued. After
// fork, only one of the processes may make further calls.
//
// For a whole stream with partitions, it sends each instrument to its symbol's partition, and the program's ids are
// below the sum of the partitions' max_instruments. docs/partitions.md has the details.
//
// No call waits for the network. arrival_time_ns is on get_time_ns(): no later than the arrival, at this host, of the
// call's input and of any later input. A backlog therefore counts as age.
class FeedSender {
 public:
  // Throws std::runtime_error for a bad configuration or a socket error. The thread inherits the caller's affinity.
  explicit FeedSender(const FeedSenderOptions& options);
  FeedSender(FeedSender&&) noexcept;
  FeedSender& operator=(FeedSender&&) noexcept;
  ~FeedSender();

  // Call it before the first update if the program does not set kEndOfEventFlag, or if its events can span calls.
  void set_event_ends(EventEnds event_ends);

  // The first call of either function starts a session, which has no instruments. Its first update supersedes every
  // earlier session. An invalid update is sent too, and invalidates what it could have changed. After
  // kInvalidArrivalTime nothing was sent, and the updates are a feed gap.
  PublishResult send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept;
  PublishResult send(const Update& update, std::int64_t arrival_time_ns) noexcept {
    return send(std::span(&update, 1), arrival_time_ns);
  }
  // States that the input was alive and fully sent at arrival_time_ns. Call it several times per max_age while there
  // is no update. It is cheap enough for a spin loop.
  void send_heartbeat(std::int64_t arrival_time_ns) noexcept {
    static_cast<void>(send(std::span<const Update>(), arrival_time_ns));
  }

  // Tells readers at once that the input lost updates. Every field is invalid until the program sends it again.
  void report_feed_gap() noexcept;
  // For a new trading day: forgets every instrument, so that the next call starts a later session.
  void end_session() noexcept;

  // Its session_id is the session start, or 0 between sessions. It counts the updates of all partitions.
  [[nodiscard]] FeedPosition get_position() const noexcept;
  // System calls, on either line, that failed or met a full send buffer. The first failure is also logged.
  [[nodiscard]] std::uint64_t get_failed_send_count() const noexcept;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace furlong
