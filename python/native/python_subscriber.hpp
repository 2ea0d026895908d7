#pragma once

#include <pybind11/numpy.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "conversion.hpp"
#include "furlong/subscriber.hpp"

namespace furlong::python {

// One element of a batch's array. Fields that do not belong to `kind` are kNoPrice or 0.
struct UpdateRow {
  std::uint64_t sequence;
  std::int64_t fresh_until_ns;
  std::int64_t source_time_ns;
  std::uint32_t instrument;
  std::uint8_t kind;
  std::uint8_t flags;
  std::uint16_t status;
  Price bid_price = kNoPrice;
  Price ask_price = kNoPrice;
  std::uint32_t bid_size;
  std::uint32_t ask_size;
  Price price = kNoPrice;
  std::uint64_t size;
  std::uint64_t volume;
  std::uint16_t conditions;
  std::uint16_t venue;
  std::uint16_t aggressor_side;
  std::uint16_t invalid_fields;
};

// Consecutive updates of one epoch, and the event that followed them, if any.
struct Batch {
  py::array_t<UpdateRow> updates;
  Epoch epoch;
  py::object event;
  std::int64_t fresh_until_ns;  // The minimum over the updates; kNeverFreshNs without any, or before a gap.
  ClockFunction clock;
};

// Each is a callable or None.
struct Callbacks {
  py::object on_update;
  py::object on_gap;
  py::object on_snapshot;
  py::object on_status;
};

// Adds what Python needs to a Subscriber: misuse raises an exception, and waiting releases the GIL and runs signal
// handlers. The GIL guards every member.
class PythonSubscriber {
 public:
  explicit PythonSubscriber(const SubscriberOptions& options)
      : subscriber_(std::make_shared<Subscriber>(options)), is_real_time_(true) {}
  // For a subscriber whose segment and clock advance only between calls. wait and read_batch do not wait.
  explicit PythonSubscriber(std::shared_ptr<Subscriber> subscriber) : subscriber_(std::move(subscriber)) {}

  std::size_t poll(const Callbacks& callbacks);
  void wait(std::int64_t timeout_ns);
  Batch read_batch(std::int64_t timeout_ns, std::int64_t max_count);
  void close();

  // For queries. Raises if the subscriber is closed, or if another thread is waiting on it.
  [[nodiscard]] const Subscriber& get_subscriber() const;
  // Raises IndexError for a handle that the subscriber did not issue.
  [[nodiscard]] InstrumentHandle check_instrument(std::int64_t instrument) const;
  // Also raises inside a callback.
  void check_idle() const;

 private:
  // Waits until poll has work, but at most until deadline_ns. Returns false if the deadline has passed.
  bool wait_until(std::int64_t deadline_ns);

  std::shared_ptr<Subscriber> subscriber_;
  bool is_real_time_ = false;
  std::vector<UpdateRow> rows_;      // Reused by read_batch.
  bool is_live_unreported_ = false;  // read_batch has deferred a change to kLive.
  bool is_busy_ = false;             // poll, wait or read_batch is running.
  bool is_waiting_ = false;          // A thread is using subscriber_ without the GIL.
};

}  // namespace furlong::python
