#include "python_subscriber.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <stdexcept>
#include <string>
#include <utility>

#include "change_type.hpp"
#include "update_type.hpp"

namespace furlong::python {
namespace {

constexpr std::int64_t kSignalCheckIntervalNs = 20 * kMillisecondNs;
constexpr std::int64_t kMaxBatchCount = 1 << 20;

// Sets a member of each subscriber for its lifetime.
class ScopedFlag {
 public:
  ScopedFlag(std::span<PythonSubscriber* const> subscribers, bool PythonSubscriber::*flag) noexcept
      : subscribers_(subscribers), flag_(flag) {
    for (PythonSubscriber* const subscriber : subscribers_) subscriber->*flag_ = true;
  }
  ScopedFlag(const ScopedFlag&) = delete;
  ScopedFlag& operator=(const ScopedFlag&) = delete;
  ~ScopedFlag() {
    for (PythonSubscriber* const subscriber : subscribers_) subscriber->*flag_ = false;
  }

 private:
  std::span<PythonSubscriber* const> subscribers_;
  bool PythonSubscriber::*flag_;
};

// Without `argument`, the callback gets none.
void call_callback(const py::object& callback, const py::object& argument = {}) {
  PyObject* const result = call_interpreter([&] {
    return argument ? PyObject_CallOneArg(callback.ptr(), argument.ptr()) : PyObject_CallNoArgs(callback.ptr());
  });
  if (result == nullptr) throw py::error_already_set();
  call_interpreter([&] { Py_DECREF(result); });  // It can run a finalizer.
}

struct CallbackHandler {
  const Callbacks& callbacks;

  void on_update(const Update& update, const Delivery& delivery) const {
    if (callbacks.on_update.is_none()) return;
    call_callback(callbacks.on_update, make_update(update, delivery));
  }
  void on_event_end() const {
    if (!callbacks.on_event_end.is_none()) call_callback(callbacks.on_event_end);
  }
  void on_change(const InstrumentState& state, const Change& change) const {
    if (callbacks.on_change.is_none()) return;
    call_callback(callbacks.on_change, make_change(state, change));
  }
  void on_gap(const Gap& gap) const { invoke_callback(callbacks.on_gap, gap); }
  void on_snapshot(const Snapshot& snapshot) const { invoke_callback(callbacks.on_snapshot, snapshot); }
  void on_status(Status status) const { invoke_callback(callbacks.on_status, status); }
  void on_partition_status(std::uint32_t partition, Status status) const {
    if (callbacks.on_partition_status.is_none()) return;
    py::object result = call_object(callbacks.on_partition_status, partition, to_python(status));
    call_interpreter([&] { Py_DECREF(result.release().ptr()); });  // It can run a finalizer.
  }

  template <typename Event>
  static void invoke_callback(const py::object& callback, const Event& event) {
    if (!callback.is_none()) call_callback(callback, to_python(event));
  }
};

std::int64_t compute_deadline_ns(std::int64_t timeout_ns) {
  if (timeout_ns < 0) throw py::value_error("timeout_ns=" + std::to_string(timeout_ns) + " must not be negative");
  const std::int64_t now_ns = get_time_ns();
  return now_ns + std::min(timeout_ns, std::numeric_limits<std::int64_t>::max() - now_ns);
}

}  // namespace

std::size_t PythonSubscriber::poll(const Callbacks& callbacks) {
  // Checked first, because a TypeError from the call itself would lose the event.
  for (const auto* callback : {&callbacks.on_update, &callbacks.on_gap, &callbacks.on_snapshot, &callbacks.on_status,
                               &callbacks.on_change, &callbacks.on_event_end, &callbacks.on_partition_status}) {
    if (!callback->is_none() && PyCallable_Check(callback->ptr()) == 0) {
      throw py::type_error("a callback must be callable or None, not " + py::repr(*callback).cast<std::string>());
    }
  }
  check_idle();
  const std::array subscribers{this};
  const ScopedFlag busy(subscribers, &PythonSubscriber::is_busy_);
  if (const bool has_on_change = !callbacks.on_change.is_none(); has_on_change == callbacks.on_update.is_none()) {
    check_mode(has_on_change, has_on_change ? "on_change" : "on_update");
  }
  report_expired_batch();
  const CallbackHandler handler{callbacks};
  if (std::exchange(is_live_unreported_, false)) handler.on_status(Status::kLive);
  return subscriber_->poll_pending_while(handler, [] {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    return true;
  });
}

bool PythonSubscriber::wait_for_any(std::span<PythonSubscriber* const> subscribers, std::int64_t timeout_ns) {
  const std::int64_t deadline_ns = compute_deadline_ns(timeout_ns);
  for (const PythonSubscriber* const subscriber : subscribers) subscriber->check_idle();
  const ScopedFlag busy(subscribers, &PythonSubscriber::is_busy_);
  for (PythonSubscriber* const subscriber : subscribers) subscriber->report_expired_batch();
  return wait_until(subscribers, deadline_ns);
}

Batch<UpdateRow> PythonSubscriber::read_batch(std::int64_t timeout_ns, std::int64_t max_count) {
  check_mode(false, "read_batch");
  return read_rows(update_rows_, timeout_ns, max_count);
}

Batch<ChangeRow> PythonSubscriber::read_changes(std::int64_t timeout_ns, std::int64_t max_count) {
  check_mode(true, "read_changes");
  return read_rows(change_rows_, timeout_ns, max_count);
}

template <typename Row>
Batch<Row> PythonSubscriber::read_rows(std::vector<Row>& rows, std::int64_t timeout_ns, std::int64_t max_count) {
  if (max_count < 1 || max_count > kMaxBatchCount) {
    throw py::value_error("max_count=" + std::to_string(max_count) + " must be 1 to " + std::to_string(kMaxBatchCount));
  }
  check_idle();
  const std::array subscribers{this};
  const ScopedFlag busy(subscribers, &PythonSubscriber::is_busy_);
  const std::int64_t deadline_ns = compute_deadline_ns(timeout_ns);
  report_expired_batch();
  rows.clear();
  BatchHandler<Row> handler{.subscriber = *subscriber_,
                            .rows = rows,
                            .max_count = static_cast<std::size_t>(max_count),
                            .is_live_unreported = is_live_unreported_,
                            .open_event_partitions = open_event_partitions_,
                            .epoch = subscriber_->get_epoch()};
  // A program quotes again at kLive, so its rows must not end with a part of an event then.
  const auto is_live_due = [&] {
    return is_live_unreported_ && (std::is_same_v<Row, ChangeRow> || !subscriber_->batch_->has_open_event());
  };
  try {
    // The GIL is kept while there is work: reacquiring it can take another thread's whole switch interval.
    while (true) {
      // The replay of a recording can be pending for minutes without a row, so it pauses for signals and other threads.
      const std::int64_t pause_ns = get_time_ns() + kSignalCheckIntervalNs;
      subscriber_->poll_pending_while(handler, [&] {
        return handler.can_continue() &&
               (subscriber_->batch_->status == Status::kLive || !is_real_time_ || get_time_ns() < pause_ns);
      });
      if (!rows.empty() || is_live_due() || !is_real_time_ || get_time_ns() >= deadline_ns) break;
      // A poll also follows a timeout: only a poll records the deadline of the state that the program then acts on.
      wait_until(subscribers, deadline_ns);
    }
  } catch (const BatchComplete&) {  // NOLINT(bugprone-empty-catch): it only ends the loop.
  }
  if (handler.event.is_none() && is_live_due()) {
    is_live_unreported_ = false;
    handler.event = to_python(Status::kLive);
  }
  last_batch_ = std::make_shared<BatchExpiry>();
  return {std::move(handler), last_batch_, expired_batches_};
}

void PythonSubscriber::report_expired_batch() {
  const std::shared_ptr<BatchExpiry> last = std::move(last_batch_);
  // In a backtest the program takes no time, and the clock advances only after it is done with a batch.
  if (last && is_real_time_ && subscriber_->get_time_ns() > last->queried_deadline_ns &&
      !std::exchange(last->has_expired, true))
    expired_batches_->push_back(last);
  for (const std::shared_ptr<BatchExpiry>& batch : std::exchange(*expired_batches_, {})) {
    subscriber_->report_expiry(batch->partitions);
    subscriber_->repeat_changes(batch->changed_instruments);
  }
}

void PythonSubscriber::close() {
  if (!subscriber_) return;
  check_idle();
  subscriber_.reset();
  update_rows_ = std::vector<UpdateRow>();
  change_rows_ = std::vector<ChangeRow>();
}

Subscriber& PythonSubscriber::get_subscriber() const {
  if (!subscriber_) throw py::value_error("the subscriber is closed");
  if (is_waiting_) throw std::runtime_error("another thread is waiting on this subscriber; use one for each thread");
  return *subscriber_;
}

InstrumentHandle PythonSubscriber::check_instrument(std::int64_t instrument) const {
  const std::uint32_t instrument_count = get_subscriber().get_instrument_count();
  if (instrument < 0 || instrument >= instrument_count) {
    throw py::index_error("instrument=" + std::to_string(instrument) +
                          " is not a handle of this subscriber: instrument_count=" + std::to_string(instrument_count));
  }
  return {static_cast<std::uint32_t>(instrument)};
}

void PythonSubscriber::check_mode(bool is_conflating, const char* feature) const {
  if (get_subscriber().is_conflating() == is_conflating) return;
  throw py::value_error(std::string(feature) +
                        " needs a subscriber with conflate=" + (is_conflating ? "True" : "False"));
}

void PythonSubscriber::check_idle() const {
  static_cast<void>(get_subscriber());
  if (is_busy_) throw std::runtime_error("poll, wait or read_batch is already running; a callback may only query");
}

bool PythonSubscriber::wait_until(std::span<PythonSubscriber* const> subscribers, std::int64_t deadline_ns) {
  std::vector<Subscriber*> instances;
  for (const PythonSubscriber* const subscriber : subscribers) {
    if (!subscriber->is_real_time_) return true;
    instances.push_back(subscriber->subscriber_.get());
  }
  for (std::int64_t now_ns = get_time_ns(); now_ns < deadline_ns; now_ns = get_time_ns()) {
    bool has_work = false;
    {
      const ScopedFlag waiting(subscribers, &PythonSubscriber::is_waiting_);
      PyThreadState* const thread_state = PyEval_SaveThread();
      has_work = furlong::wait_for_any(instances, std::min(deadline_ns - now_ns, kSignalCheckIntervalNs));
      call_interpreter([&] { PyEval_RestoreThread(thread_state); });
    }
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    // The end of a slice is no wake-up, so it must not shorten sleep_interval_ns.
    const std::int64_t end_ns = get_time_ns();
    const auto is_sleeping = [&](const Subscriber* instance) { return end_ns < instance->get_earliest_wake_ns(); };
    if (has_work && (end_ns - now_ns < kSignalCheckIntervalNs || !std::ranges::all_of(instances, is_sleeping)))
      return true;
  }
  return std::ranges::any_of(instances, &Subscriber::has_work);
}

}  // namespace furlong::python
