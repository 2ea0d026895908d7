#pragma once

#include <poll.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "feed/live/line_sender.hpp"
#include "os/mapping.hpp"

namespace furlong {

// A LineSender for each partition of a stream, for calls of any rate. A call sends at once while calls are further
// apart than a send takes. Faster ones are queued for a thread, which joins all that came during its previous send.
// That thread also answers the publishers' requests. It makes no message of its own.
//
// Invariant: a partition's messages leave in the order of the calls, and the thread does not block while one is queued.
// The destructor, fork and exit send the queue.
class ThreadedLineSender {
 public:
  // The thread inherits the caller's affinity. Throws what LineSender throws, or std::system_error.
  ThreadedLineSender(std::span<const LineSenderOptions> partitions, bool is_queue_enabled);
  ThreadedLineSender(const ThreadedLineSender&) = delete;
  ThreadedLineSender& operator=(const ThreadedLineSender&) = delete;
  // With may_repeat_position, it first repeats its last position and feed time, which reveals a loss at the end. After
  // recent updates it also answers repair requests until they cease, for 20 ms to 1 s.
  ~ThreadedLineSender();

  // One thread calls it. Joined messages have the feed time of the first. A clock probe's reply has get_time_ns() plus
  // clock_offset_ns. Without that, there is no reply.
  void send(std::size_t partition_index, const FeedBatch& message, std::optional<std::int64_t> clock_offset_ns,
            std::int64_t now_ns) noexcept;

  // True in a signal handler that has interrupted send. The mutexes may then be locked by the calling thread.
  [[nodiscard]] bool is_call_interrupted() const noexcept {
    return calling_thread_.load(std::memory_order_relaxed) == std::this_thread::get_id();
  }
  [[nodiscard]] std::uint64_t count_failed_sends() const noexcept;

 private:
  class Registry;

  struct FeedClockState {
    std::int64_t session_start_ns = 0;
    std::optional<std::int64_t> offset_ns;
    std::int64_t call_time_ns = 0;
  };

  struct Queue {
    std::vector<FeedBatch> messages;
    std::vector<Update> updates;  // It never grows, so the messages' spans stay valid.
    FeedClockState clock;         // As of the last message.

    [[nodiscard]] bool push_message(const FeedBatch& message) noexcept;
  };

  struct Partition {
    explicit Partition(const LineSenderOptions& options);

    Queue queue;  // Under queue_mutex_. The others need lines_mutex_.
    alignas(64) LineSender lines;
    Queue sent_queue;
    FeedClockState clock;
    bool may_repeat_position;
    FeedBatch last_heartbeat;  // The position and the feed time after the last message.
  };

  void start_thread();
  void run_thread(const std::stop_token& stop_token) noexcept;
  // Both return once there may be work.
  void wait_for_queue(std::int64_t deadline_ns) const noexcept;
  void wait_for_event(bool has_repairs) noexcept;

  void send_or_queue(Partition& partition, const FeedBatch& message, std::optional<std::int64_t> clock_offset_ns,
                     std::int64_t now_ns) noexcept;
  // False if the caller must send the queue and the message itself.
  [[nodiscard]] bool queue_message(Partition& partition, const FeedBatch& message,
                                   const FeedClockState& clock) noexcept;
  // These need lines_mutex_.
  bool send_queue() noexcept;
  void send_message(Partition& partition, const FeedBatch& message, const FeedClockState& clock) noexcept;
  static void answer_requests(Partition& partition) noexcept;

  std::vector<std::unique_ptr<Partition>> partitions_;

  // Of the calling thread.
  alignas(64) const bool is_queue_enabled_;
  std::atomic<std::thread::id> calling_thread_;
  bool needs_thread_ = false;  // In a child of fork.
  std::int64_t call_end_ns_ = 0;
  std::int64_t send_duration_ns_ = 0;
  std::int64_t spare_time_ns_ = 0;  // The time between recent calls, minus what sending each at once would have taken.
  std::int64_t queue_start_ns_ = 0;

  alignas(64) std::mutex queue_mutex_;  // Locked after lines_mutex_.
  bool is_thread_blocked_ = false;

  // Both change only under queue_mutex_. Without it, they are hints.
  alignas(64) std::atomic<bool> has_queued_messages_ = false;
  std::atomic<int> caller_cpu_ = -1;

  alignas(64) std::mutex lines_mutex_;
  std::int64_t update_time_ns_ = 0;  // The call time of the last message that had updates.
  bool is_error_logged_ = false;

  FileDescriptor event_;             // Wakes the thread.
  std::vector<pollfd> descriptors_;  // Of event_ and the sockets.
  std::unique_ptr<std::jthread> thread_;
};

}  // namespace furlong
