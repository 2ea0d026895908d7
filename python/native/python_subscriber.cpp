#include "python_subscriber.hpp"

#include <unistd.h>

#include <algorithm>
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

class ScopedFlag {
 public:
  explicit ScopedFlag(bool& flag) noexcept : flag_(flag) { flag_ = true; }
  ScopedFlag(const ScopedFlag&) = delete;
  ScopedFlag& operator=(const ScopedFlag&) = delete;
  ~ScopedFlag() { flag_ = false; }

 private:
  bool& flag_;
};

struct CallbackHandler {
  const Callbacks& callbacks;

  void on_update(const Update& update, const Delivery& delivery) const {
    if (callbacks.on_update.is_none()) return;
    check_result(PyObject_CallOneArg(callbacks.on_update.ptr(), make_update(update, delivery).ptr()));
  }
  void on_change(const InstrumentState& state, const Change& change) const {
    if (callbacks.on_change.is_none()) return;
    check_result(PyObject_CallOneArg(callbacks.on_change.ptr(), make_change(state, change).ptr()));
  }
  void on_gap(const Gap& gap) const { invoke_callback(callbacks.on_gap, gap); }
  void on_snapshot(const Snapshot& snapshot) const { invoke_callback(callbacks.on_snapshot, snapshot); }
  void on_status(Status status) const { invoke_callback(callbacks.on_status, status); }

  template <typename Event>
  static void invoke_callback(const py::object& callback, const Event& event) {
    if (!callback.is_none()) callback(to_python(event));
  }
};

// Thrown to leave a poll early; the next poll continues after the last delivered event. The subscriber's state is
// therefore exactly that at the end of the batch.
struct BatchComplete : std::exception {};

template <typename Row>
struct BatchHandler {
  const Subscriber& subscriber;
  std::vector<Row>& rows;
  std::size_t max_count;
  bool& is_live_unreported;
  Epoch epoch;
  std::int64_t fresh_until_ns = std::numeric_limits<std::int64_t>::max();
  py::object event = py::none();
  ClockFunction clock = &get_time_ns;

  void on_update(const Update& update, const Delivery& delivery) {
    if constexpr (std::is_same_v<Row, UpdateRow>) fill_row(update, delivery, rows.emplace_back());
    finish_row(delivery);
  }
  void on_change(const InstrumentState& state, const Change& change) {
    // An instrument that changes again is queued behind those that are pending now.
    if (rows.empty()) max_count = std::min(max_count, subscriber.get_pending_change_count() + 1);
    if constexpr (std::is_same_v<Row, ChangeRow>) fill_row(state, change, rows.emplace_back());
    finish_row(change);
  }
  void finish_row(const Delivery& delivery) {
    epoch = delivery.epoch;
    clock = delivery.clock;
    fresh_until_ns = std::min(fresh_until_ns, delivery.fresh_until_ns);
    if (rows.size() == max_count) throw BatchComplete();
  }
  void on_gap(const Gap& gap) {
    fresh_until_ns = kNeverFreshNs;
    complete_batch(gap);
  }
  void on_snapshot(const Snapshot& snapshot) { complete_batch(snapshot); }
  // A subscriber that is catching up becomes live at a lag of max_age. Returning to Python at that point would make it
  // stale again, and so hold it at that lag.
  void on_status(Status status) {
    is_live_unreported = status == Status::kLive;
    if (!is_live_unreported) complete_batch(status);
  }

  template <typename Event>
  void complete_batch(const Event& final_event) {
    event = to_python(final_event);
    throw BatchComplete();
  }
};

// The constructor that takes a pointer would have NumPy copy the rows, which it does one field at a time.
template <typename Row>
py::array_t<Row> make_array(const std::vector<Row>& rows) {
  // The stride is explicit: pybind11 below 2.12 takes the default from a field of the dtype that NumPy 2 has moved.
  py::array_t<Row> array({rows.size()}, {sizeof(Row)});
  std::ranges::copy(rows, array.mutable_data());
  return array;
}

// An interpreter that is exiting ends a daemon thread here with pthread_exit. Unwinding its stack would release Python
// objects without the GIL, so the thread blocks until the process has exited.
void reacquire_gil(PyThreadState* thread_state) {
  try {
    PyEval_RestoreThread(thread_state);
  } catch (...) {
    for (;;) pause();
  }
}

std::int64_t compute_deadline_ns(std::int64_t timeout_ns) {
  if (timeout_ns < 0) throw py::value_error("timeout_ns=" + std::to_string(timeout_ns) + " must not be negative");
  const std::int64_t now_ns = get_time_ns();
  return now_ns + std::min(timeout_ns, std::numeric_limits<std::int64_t>::max() - now_ns);
}

}  // namespace

std::size_t PythonSubscriber::poll(const Callbacks& callbacks) {
  // Checked first, because a TypeError from the call itself would lose the event.
  for (const auto* callback :
       {&callbacks.on_update, &callbacks.on_gap, &callbacks.on_snapshot, &callbacks.on_status, &callbacks.on_change}) {
    if (!callback->is_none() && PyCallable_Check(callback->ptr()) == 0) {
      throw py::type_error("a callback must be callable or None, not " + py::repr(*callback).cast<std::string>());
    }
  }
  check_idle();
  const ScopedFlag busy(is_busy_);
  if (const bool has_on_change = !callbacks.on_change.is_none(); has_on_change == callbacks.on_update.is_none()) {
    check_mode(has_on_change, has_on_change ? "on_change" : "on_update");
  }
  const CallbackHandler handler{callbacks};
  if (std::exchange(is_live_unreported_, false)) handler.on_status(Status::kLive);
  return subscriber_->poll_pending(handler);
}

void PythonSubscriber::wait(std::int64_t timeout_ns) {
  check_idle();
  const ScopedFlag busy(is_busy_);
  wait_until(compute_deadline_ns(timeout_ns));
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
  const ScopedFlag busy(is_busy_);
  const std::int64_t deadline_ns = compute_deadline_ns(timeout_ns);
  rows.clear();
  // poll_pending stops at a change of epoch, so the rows have one.
  BatchHandler<Row> handler{.subscriber = *subscriber_,
                            .rows = rows,
                            .max_count = static_cast<std::size_t>(max_count),
                            .is_live_unreported = is_live_unreported_,
                            .epoch = subscriber_->get_epoch()};
  try {
    // The GIL is kept while there is work: reacquiring it can take another thread's whole switch interval.
    do {
      subscriber_->poll_pending(handler);
    } while (rows.empty() && !is_live_unreported_ && wait_until(deadline_ns));
  } catch (const BatchComplete&) {  // NOLINT(bugprone-empty-catch): it only ends the loop.
  }
  if (handler.event.is_none() && std::exchange(is_live_unreported_, false)) handler.event = to_python(Status::kLive);
  return {.rows = make_array(rows),
          .epoch = handler.epoch,
          .event = std::move(handler.event),
          .fresh_until_ns = rows.empty() ? kNeverFreshNs : handler.fresh_until_ns,
          .clock = handler.clock};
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

bool PythonSubscriber::wait_until(std::int64_t deadline_ns) {
  if (!is_real_time_) return false;
  for (std::int64_t now_ns = get_time_ns(); now_ns < deadline_ns;) {
    const std::int64_t interval_end_ns = now_ns + std::min(deadline_ns - now_ns, kSignalCheckIntervalNs);
    bool has_work = false;
    {
      const ScopedFlag waiting(is_waiting_);
      PyThreadState* const thread_state = PyEval_SaveThread();
      subscriber_->wait(interval_end_ns - now_ns);
      has_work = get_time_ns() < interval_end_ns;
      reacquire_gil(thread_state);
    }
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    if (has_work) return true;
    now_ns = get_time_ns();
  }
  return false;
}

}  // namespace furlong::python
