#include "feed/live/threaded_line_sender.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "core/spin.hpp"
#include "os/blocked_signals.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxQueuedMessageCount = 256;
constexpr std::size_t kMaxQueuedUpdateCount = 1U << 15U;

// A burst of calls is sent at once for this long, which spares it the thread's wake-up.
constexpr std::int64_t kMaxSpareTimeNs = 100 * kMicrosecondNs;
constexpr std::int64_t kMaxSendDurationNs = 50 * kMicrosecondNs;  // A longer one was probably preempted.
constexpr std::int64_t kMaxQueueDelayNs = 100 * kMicrosecondNs;   // The caller then sends, if the thread does not.
constexpr std::int64_t kPollDurationNs = 50 * kMicrosecondNs;     // After its last send, before the thread blocks.
constexpr std::int64_t kMinLingerNs = 20 * kMillisecondNs;
constexpr std::int64_t kMaxLingerNs = kSecondNs;

}  // namespace

// The process's senders, for fork and exit.
class ThreadedLineSender::Registry {
 public:
  static Registry& get_instance() {
    // Never destroyed, because a sender may have static storage.
    static auto* const registry = new Registry;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
    return *registry;
  }

  void add_sender(ThreadedLineSender* sender) {
    const std::scoped_lock lock(mutex_);
    senders_.push_back(sender);
  }
  void remove_sender(ThreadedLineSender* sender) noexcept {
    const std::scoped_lock lock(mutex_);
    std::erase(senders_, sender);
  }

 private:
  Registry() {
    const int error =
        pthread_atfork([] { get_instance().lock_senders(); }, [] { get_instance().unlock_senders(false); },
                       [] { get_instance().unlock_senders(true); });
    if (error != 0) throw std::system_error(error, std::generic_category(), "pthread_atfork failed");
    static_cast<void>(std::atexit([] {
      get_instance().lock_senders();
      get_instance().unlock_senders(false);
    }));
  }

  void lock_senders() noexcept {
    mutex_.lock();
    for (ThreadedLineSender* sender : senders_) {
      if (sender->is_call_interrupted()) continue;
      sender->lines_mutex_.lock();
      sender->send_queue();
      sender->queue_mutex_.lock();
    }
  }

  void unlock_senders(bool is_child) noexcept {
    for (ThreadedLineSender* sender : senders_) {
      if (is_child) {
        [[maybe_unused]] const std::jthread* const parent_thread = sender->thread_.release();  // It cannot be joined.
        sender->needs_thread_ = true;
      }
      if (sender->is_call_interrupted()) continue;
      sender->queue_mutex_.unlock();
      sender->lines_mutex_.unlock();
    }
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::vector<ThreadedLineSender*> senders_;
};

bool ThreadedLineSender::Queue::push_message(const FeedBatch& message) noexcept {
  if (messages.size() == messages.capacity() || message.updates.size() > updates.capacity() - updates.size())
    return false;
  const bool is_joined = !messages.empty() && !messages.back().updates.empty() && !message.updates.empty() &&
                         messages.back().session_start_ns == message.session_start_ns &&
                         messages.back().first_sequence + messages.back().updates.size() == message.first_sequence;
  const std::size_t update_count = message.updates.size() + (is_joined ? messages.back().updates.size() : 0);
  if (!is_joined) messages.push_back(message);
  updates.insert(updates.end(), message.updates.begin(), message.updates.end());
  messages.back().updates = std::span(updates).last(update_count);
  return true;
}

ThreadedLineSender::Partition::Partition(const LineSenderOptions& options)
    : lines(options), may_repeat_position(options.may_repeat_position) {
  for (Queue* each_queue : {&queue, &sent_queue}) {
    each_queue->messages.reserve(kMaxQueuedMessageCount);
    each_queue->updates.reserve(kMaxQueuedUpdateCount);
  }
}

ThreadedLineSender::ThreadedLineSender(std::span<const LineSenderOptions> partitions, bool is_queue_enabled)
    : is_queue_enabled_(is_queue_enabled) {
  for (const LineSenderOptions& options : partitions) partitions_.push_back(std::make_unique<Partition>(options));
  Registry::get_instance().add_sender(this);
  try {
    start_thread();
  } catch (const std::system_error&) {
    Registry::get_instance().remove_sender(this);
    throw;
  }
}

ThreadedLineSender::~ThreadedLineSender() {
  Registry::get_instance().remove_sender(this);
  if (thread_) {
    thread_->request_stop();
    eventfd_write(event_.get(), 1);
    thread_.reset();
  }
  if (needs_thread_) return;  // This process has sent nothing, and another one may have the session.
  send_queue();
  const std::int64_t start_ns = get_time_ns();
  std::int64_t next_heartbeat_ns = start_ns;
  for (std::int64_t now_ns = start_ns; now_ns - start_ns < kMaxLingerNs; now_ns = get_time_ns()) {
    if (now_ns >= next_heartbeat_ns) {
      next_heartbeat_ns = now_ns + kMinLingerNs / 4;
      for (const auto& partition : partitions_) {
        if (partition->may_repeat_position && partition->last_heartbeat.first_sequence > 1)
          partition->lines.send(partition->last_heartbeat);
      }
    }
    std::int64_t activity_ns = update_time_ns_;
    for (const auto& partition : partitions_) {
      answer_requests(*partition);
      activity_ns = std::max(activity_ns, partition->lines.get_repair_time_ns());
    }
    if (now_ns - activity_ns >= kMinLingerNs) break;
    std::this_thread::sleep_for(std::chrono::nanoseconds(kPollDurationNs));
  }
}

std::uint64_t ThreadedLineSender::count_failed_sends() const noexcept {
  std::uint64_t count = 0;
  for (const auto& partition : partitions_) {
    const SocketStatistics& statistics = partition->lines.get_statistics();
    count += statistics.send_errors.get() + statistics.sends_blocked.get();
  }
  return count;
}

void ThreadedLineSender::start_thread() {
  event_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event_.is_open()) throw std::system_error(errno, std::generic_category(), "cannot create the sender's eventfd");
  descriptors_ = {{event_.get(), POLLIN, 0}};
  for (const auto& partition : partitions_) {
    for (const int descriptor : partition->lines.get_descriptors()) descriptors_.push_back({descriptor, POLLIN, 0});
  }
  is_thread_blocked_ = false;
  const BlockedSignals blocked_signals;
  thread_ = std::make_unique<std::jthread>([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

void ThreadedLineSender::send(std::size_t partition_index, const FeedBatch& message,
                              std::optional<std::int64_t> clock_offset_ns, std::int64_t now_ns) noexcept {
  calling_thread_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Both order the mutexes for is_call_interrupted.
  send_or_queue(*partitions_[partition_index], message, clock_offset_ns, now_ns);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  calling_thread_.store({}, std::memory_order_relaxed);
}

void ThreadedLineSender::send_or_queue(Partition& partition, const FeedBatch& message,
                                       std::optional<std::int64_t> clock_offset_ns, std::int64_t now_ns) noexcept {
  if (std::exchange(needs_thread_, false)) [[unlikely]] {
    try {
      for (const auto& each_partition : partitions_) each_partition->lines.open_sockets();
    } catch (const std::exception& error) {
      get_logger()->warn("this child process shares its parent's sockets, so repairs can fail: {}", error.what());
    }
    try {
      start_thread();
    } catch (const std::system_error& error) {
      get_logger()->warn("this child process sends within its calls only: {}", error.what());
    }
  }
  const FeedClockState clock{message.session_start_ns, clock_offset_ns, now_ns};
  spare_time_ns_ = std::clamp(spare_time_ns_ + std::max<std::int64_t>(now_ns - call_end_ns_, 0) - send_duration_ns_,
                              -kMaxSpareTimeNs, kMaxSpareTimeNs);
  call_end_ns_ = now_ns;
  const bool is_overdue =
      has_queued_messages_.load(std::memory_order_relaxed) && now_ns - queue_start_ns_ >= kMaxQueueDelayNs;
  std::unique_lock lock(lines_mutex_, std::defer_lock);
  if (!((spare_time_ns_ > 0 || is_overdue) && lock.try_lock())) {
    if (is_queue_enabled_ && thread_ && queue_message(partition, message, clock)) return;
    lock.lock();
  }
  send_queue();
  const std::int64_t start_ns = get_time_ns();
  send_message(partition, message, clock);
  call_end_ns_ = get_time_ns();
  send_duration_ns_ += (std::min(call_end_ns_ - start_ns, kMaxSendDurationNs) - send_duration_ns_) / 4;
  answer_requests(partition);  // The thread may have no CPU beside a caller that spins.
}

bool ThreadedLineSender::queue_message(Partition& partition, const FeedBatch& message,
                                       const FeedClockState& clock) noexcept {
  std::unique_lock lock(queue_mutex_);
  const bool is_first = !has_queued_messages_.load(std::memory_order_relaxed);
  if (!partition.queue.push_message(message)) return false;
  partition.queue.clock = clock;
  if (!is_first) return true;
  queue_start_ns_ = clock.call_time_ns;
  caller_cpu_.store(sched_getcpu(), std::memory_order_relaxed);
  has_queued_messages_.store(true, std::memory_order_relaxed);
  const bool must_wake = std::exchange(is_thread_blocked_, false);
  lock.unlock();
  if (must_wake) eventfd_write(event_.get(), 1);
  return true;
}

bool ThreadedLineSender::send_queue() noexcept {
  {
    // The caller holds it for nanoseconds, and waking this thread would take it microseconds.
    for (int count = 0; !queue_mutex_.try_lock(); ++count) count < 1000 ? pause_cpu() : std::this_thread::yield();
    const std::scoped_lock lock(std::adopt_lock, queue_mutex_);
    if (!has_queued_messages_.load(std::memory_order_relaxed)) return false;
    for (const auto& partition : partitions_) {
      if (!partition->queue.messages.empty()) std::swap(partition->queue, partition->sent_queue);
    }
    has_queued_messages_.store(false, std::memory_order_relaxed);
  }
  for (const auto& partition : partitions_) {
    Queue& queue = partition->sent_queue;
    for (const FeedBatch& message : queue.messages) send_message(*partition, message, queue.clock);
    queue.messages.clear();
    queue.updates.clear();
  }
  return true;
}

void ThreadedLineSender::send_message(Partition& partition, const FeedBatch& message,
                                      const FeedClockState& clock) noexcept {
  partition.lines.send(message);
  partition.clock = clock;
  partition.last_heartbeat = {message.session_start_ns, message.first_sequence + message.updates.size(),
                              message.feed_time_ns};
  if (!message.updates.empty()) update_time_ns_ = std::max(update_time_ns_, clock.call_time_ns);
  const SocketStatistics& statistics = partition.lines.get_statistics();
  if (statistics.send_errors.get() != 0 && !std::exchange(is_error_logged_, true)) [[unlikely]] {
    get_logger()->warn("a send failed, and further failures are only counted: {}",
                       std::generic_category().message(static_cast<int>(statistics.last_send_errno.get())));
  }
}

void ThreadedLineSender::answer_requests(Partition& partition) noexcept {
  const FeedClockState& clock = partition.clock;
  std::function<std::int64_t()> get_source_time_ns;
  if (clock.offset_ns) get_source_time_ns = [offset_ns = *clock.offset_ns] { return get_time_ns() + offset_ns; };
  partition.lines.answer_requests(clock.session_start_ns, get_source_time_ns);
}

void ThreadedLineSender::run_thread(const std::stop_token& stop_token) noexcept {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(lines_mutex_);
    const bool has_sent = send_queue();
    bool has_repairs = false;
    for (const auto& partition : partitions_) {
      answer_requests(*partition);
      has_repairs = has_repairs || partition->lines.has_repairs();
    }
    lock.unlock();
    if (has_sent) {
      wait_for_queue(get_time_ns() + kPollDurationNs);
    } else {
      wait_for_event(has_repairs);
    }
  }
}

// On the caller's CPU, spinning would keep the queue empty.
void ThreadedLineSender::wait_for_queue(std::int64_t deadline_ns) const noexcept {
  if (sched_getcpu() == caller_cpu_.load(std::memory_order_relaxed))
    return std::this_thread::sleep_for(std::chrono::nanoseconds(kPollDurationNs));
  while (!has_queued_messages_.load(std::memory_order_relaxed) && get_time_ns() < deadline_ns) pause_cpu();
}

void ThreadedLineSender::wait_for_event(bool has_repairs) noexcept {
  {
    const std::scoped_lock lock(queue_mutex_);
    if (has_queued_messages_.load(std::memory_order_relaxed)) return;
    is_thread_blocked_ = true;
  }
  const timespec timeout{0, kPollDurationNs};
  ppoll(descriptors_.data(), descriptors_.size(), has_repairs ? &timeout : nullptr, nullptr);
  eventfd_t count = 0;
  if (descriptors_.front().revents != 0) eventfd_read(event_.get(), &count);
  const std::scoped_lock lock(queue_mutex_);
  is_thread_blocked_ = false;
}

}  // namespace furlong
