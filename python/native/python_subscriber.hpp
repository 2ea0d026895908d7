#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "batch.hpp"
#include "conversion.hpp"
#include "furlong/subscriber.hpp"

namespace furlong::python {

// Each is a callable or None.
struct Callbacks {
  py::object on_update;
  py::object on_gap;
  py::object on_snapshot;
  py::object on_status;
  py::object on_change;
  py::object on_event_end;
  py::object on_partition_status;
};

// Adds what Python needs to a Subscriber: misuse raises an exception, and waiting releases the GIL and runs signal
// handlers. The GIL guards every member.
class PythonSubscriber {
 public:
  explicit PythonSubscriber(const SubscriberOptions& options)
      : subscriber_(std::make_shared<Subscriber>(options)), is_real_time_(true) {
    subscriber_->reports_next_partition_ = true;
  }
  // For a subscriber whose segment and clock advance only between calls. wait and read_batch do not wait.
  explicit PythonSubscriber(std::shared_ptr<Subscriber> subscriber) : subscriber_(std::move(subscriber)) {
    subscriber_->reports_next_partition_ = true;
  }

  std::size_t poll(const Callbacks& callbacks);
  void wait(std::int64_t timeout_ns) { wait_for_any(std::array{this}, timeout_ns); }
  // False if none has work after timeout_ns.
  static bool wait_for_any(std::span<PythonSubscriber* const> subscribers, std::int64_t timeout_ns);
  Batch<UpdateRow> read_batch(std::int64_t timeout_ns, std::int64_t max_count);
  Batch<ChangeRow> read_changes(std::int64_t timeout_ns, std::int64_t max_count);
  void close();

  // For queries and changes of the subscription. Raises if the subscriber is closed, or if another thread is waiting on
  // it.
  [[nodiscard]] Subscriber& get_subscriber() const;
  // Raises IndexError for a handle that the subscriber did not issue.
  [[nodiscard]] InstrumentHandle check_instrument(std::int64_t instrument) const;
  // Also raises inside a callback.
  void check_idle() const;

 private:
  template <typename Row>
  Batch<Row> read_rows(std::vector<Row>& rows, std::int64_t timeout_ns, std::int64_t max_count);
  // Tells the subscriber if the program found a batch expired.
  void report_expired_batch();
  // Raises ValueError unless the subscriber has that mode, which `feature` needs.
  void check_mode(bool is_conflating, const char* feature) const;
  // Waits until a poll has work, but at most until deadline_ns. False if none has.
  static bool wait_until(std::span<PythonSubscriber* const> subscribers, std::int64_t deadline_ns);

  std::shared_ptr<Subscriber> subscriber_;
  bool is_real_time_ = false;
  std::vector<UpdateRow> update_rows_;  // These two are reused.
  std::vector<ChangeRow> change_rows_;
  std::shared_ptr<BatchExpiry> last_batch_;  // If nothing was read since.
  std::shared_ptr<ExpiredBatches> expired_batches_ = std::make_shared<ExpiredBatches>();
  std::uint64_t open_event_partitions_ = 0;  // For BatchHandler.
  bool is_live_unreported_ = false;          // read_batch has deferred a change to kLive.
  bool is_busy_ = false;                     // poll, wait or read_batch is running.
  bool is_waiting_ = false;                  // A thread is using subscriber_ without the GIL.
};

}  // namespace furlong::python
