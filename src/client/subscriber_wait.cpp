#include <algorithm>
#include <array>

#include "client/partitioned_subscriber.hpp"
#include "core/spin.hpp"

namespace furlong {

// One thread's wait for any number of subscribers.
class SubscriberWait {
 public:
  explicit SubscriberWait(std::span<Subscriber* const> subscribers) noexcept : subscribers_(subscribers) {}

  // False after the timeout.
  bool wait_for_work(ClockFunction clock, std::int64_t timeout_ns) const noexcept {
    if (std::ranges::any_of(subscribers_, has_partition_work)) return true;
    if (holds_for_any([](SubscriberCore& core) { return core.has_known_work(); })) return true;
    std::int64_t now_ns = clock();
    if (holds_for_any([&](SubscriberCore& core) { return !core.begin_wait(now_ns); })) return true;
    const bool is_spinning = holds_for_any([](SubscriberCore& core) { return core.is_spinning(); });
    const std::int64_t deadline_ns = now_ns + std::clamp<std::int64_t>(timeout_ns, 0, kMaxAgeLimitNs);
    bool has_work = false;
    while (!has_work && now_ns < deadline_ns) {
      // Sleeping comes before the check: on a busy stream there is always a new record, and the core would never idle.
      if (!is_spinning) sleep_until_woken(deadline_ns - now_ns, now_ns);
      if (is_spinning && spin_for_records()) return true;
      now_ns = clock();
      visit_cores([&](SubscriberCore& core) {
        if (!is_spinning) core.finish_sleep(now_ns);
        has_work = has_work || core.check_for_work(now_ns);
      });
    }
    return has_work;
  }

  [[nodiscard]] ClockFunction get_clock() const noexcept {
    return subscribers_.empty() ? &get_time_ns : subscribers_.front()->batch_->clock;
  }

 private:
  static constexpr int kSpinsPerClockReading = 16;

  template <typename Predicate>
  [[nodiscard]] bool holds_for_any(Predicate predicate) const noexcept {
    return std::ranges::any_of(subscribers_, [&](Subscriber* subscriber) {
      if (subscriber->core_) [[likely]]
        return predicate(*subscriber->core_);
      return std::ranges::any_of(subscriber->partitions_->get_cores(),
                                 [&](SubscriberCore* core) { return predicate(*core); });
    });
  }
  template <typename Visitor>
  void visit_cores(Visitor visitor) const noexcept {
    static_cast<void>(holds_for_any([&](SubscriberCore& core) {
      visitor(core);
      return false;
    }));
  }

  [[nodiscard]] static bool has_partition_work(const Subscriber* subscriber) noexcept {
    return subscriber->is_status_due_ || (subscriber->partitions_ && subscriber->partitions_->has_own_work());
  }

  [[nodiscard]] bool spin_for_records() const noexcept {
    for (int spin = 0; spin < kSpinsPerClockReading; ++spin) {
      if (holds_for_any([](SubscriberCore& core) { return core.has_new_records(); })) return true;
      pause_cpu();
    }
    return false;
  }

  [[gnu::noinline]] void sleep_until_woken(std::int64_t timeout_ns, std::int64_t now_ns) const noexcept {
    std::array<FutexCondition, kMaxFutexConditionCount> conditions;
    std::size_t condition_count = 0;
    visit_cores([&](SubscriberCore& core) {
      const SleepSchedule::Sleep sleep = core.plan_sleep(now_ns);
      timeout_ns = std::min(timeout_ns, sleep.timeout_ns);
      if (sleep.wake_condition && condition_count < conditions.size())
        conditions[condition_count++] = *sleep.wake_condition;
    });
    wait_on_futexes(std::span(conditions).first(condition_count), timeout_ns);
  }

  std::span<Subscriber* const> subscribers_;
};

[[gnu::flatten]] void Subscriber::wait(std::int64_t timeout_ns) noexcept {
  const std::array subscribers{this};
  SubscriberWait(subscribers).wait_for_work(batch_->clock, timeout_ns);
}

bool wait_for_any(std::span<Subscriber* const> subscribers, std::int64_t timeout_ns) noexcept {
  const SubscriberWait wait(subscribers);
  return wait.wait_for_work(wait.get_clock(), timeout_ns) || std::ranges::any_of(subscribers, &Subscriber::has_work);
}

}  // namespace furlong
