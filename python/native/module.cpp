// Declares furlong._native. furlong/_native.pyi holds its type annotations.

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <filesystem>

#include "backtest_type.hpp"
#include "change_type.hpp"
#include "furlong/recording.hpp"
#include "furlong/version.h"
#include "python_subscriber.hpp"
#include "update_type.hpp"

namespace furlong::python {
namespace {

using namespace pybind11::literals;

constexpr std::int64_t kDefaultTimeoutNs = 100 * kMillisecondNs;
constexpr std::int64_t kDefaultBatchCount = 16384;
constexpr std::int64_t kDefaultChangeCount = 1024;

using PositionTuple = std::pair<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t>;  // (epoch, sequence)

std::shared_ptr<const Recording> find_recording(const std::optional<std::filesystem::path>& path,
                                                std::optional<std::int64_t> start_time_ns) {
  if (!path && start_time_ns) throw py::value_error("start_time_ns needs a recording");
  if (!path) return nullptr;
#ifdef FURLONG_HAS_BACKTEST
  return open_recording(*path, start_time_ns);
#else
  py::module_::import("furlong.backtest");  // Its ImportError names the missing packages.
  throw py::import_error("furlong was built without the libraries that read recordings");
#endif
}

ReaderPosition convert_position(const PositionTuple& position) noexcept {
  return {{position.first.first, position.first.second}, position.second};
}

std::unique_ptr<PythonSubscriber> create_subscriber(
    const std::string& stream, const std::optional<std::vector<py::str>>& symbols,
    const std::optional<std::filesystem::path>& directory, const std::string& name, std::int64_t max_age_ns,
    std::int64_t max_lag_ns, bool replay_until_lapped, const py::object& wait_strategy, std::int64_t sleep_interval_ns,
    const std::optional<std::vector<py::str>>& prefixes, bool starts_empty, bool conflate,
    const std::optional<PositionTuple>& start_after, bool updates_only,
    const std::optional<std::filesystem::path>& recording, std::optional<std::int64_t> start_time_ns,
    const std::optional<std::vector<PositionTuple>>& start_after_partitions) {
  std::vector<ReaderPosition> positions;
  if (start_after_partitions)
    std::ranges::transform(*start_after_partitions, std::back_inserter(positions), convert_position);
  return std::make_unique<PythonSubscriber>(SubscriberOptions{
      .stream = stream,
      .symbols = encode_symbols(symbols),
      .directory = directory.value_or(""),
      .name = name,
      .max_age_ns = max_age_ns,
      .max_lag_ns = max_lag_ns,
      .replay_until_lapped = replay_until_lapped,
      .wait_strategy = static_cast<WaitStrategy>(call_object(get_type("WaitStrategy"), wait_strategy).cast<int>()),
      .sleep_interval_ns = sleep_interval_ns,
      .prefixes = encode_symbols(prefixes, "prefixes"),
      .starts_empty = starts_empty,
      .conflate = conflate,
      .start_after = convert_position(start_after.value_or(PositionTuple())),
      .updates_only = updates_only,
      .start_after_partitions = positions,
      .recording = find_recording(recording, start_time_ns)});
}

// Each makes a Python method from a const member function of Subscriber.
template <auto kQuery>
py::object query_subscriber(const PythonSubscriber& self) {
  return to_python((self.get_subscriber().*kQuery)());
}
template <auto kQuery>
py::object query_instrument(const PythonSubscriber& self, std::int64_t instrument) {
  return to_python((self.get_subscriber().*kQuery)(self.check_instrument(instrument)));
}
template <auto kQuery>
py::object query_user_value(const PythonSubscriber& self, std::int64_t instrument, std::int64_t kind_index) {
  if (kind_index < 0 || kind_index >= kMaxUserKindCount) {
    throw py::value_error("kind_index=" + std::to_string(kind_index) + " must be 0 to " +
                          std::to_string(kMaxUserKindCount - 1));
  }
  return to_python(
      (self.get_subscriber().*kQuery)(self.check_instrument(instrument), static_cast<std::uint32_t>(kind_index)));
}

template <typename Row>
void declare_batch(py::module_& module, const char* name, const char* help, const std::string& array_name) {
  using Self = Batch<Row>;
  py::class_<Self>(module, name, help)
      .def_property_readonly(array_name.c_str(), &Self::get_rows,
                             "A structured array, which the program may keep. If the batch can be fresh, the rows of "
                             "invalid instruments have no values.")
      .def_property_readonly(("unmasked_" + array_name).c_str(), &Self::get_unmasked_rows,
                             "The same rows with all of their values, which is_fresh does not cover.")
      .def_property_readonly("epoch", &Self::get_epoch, "Of the last row.")
      .def_property_readonly("epochs", &Self::get_epochs, "The epoch of each partition's rows.")
      .def_property_readonly("event", &Self::get_event,
                             "The Gap, Snapshot, Status or EventEnd that came after the rows, or None.")
      .def_property_readonly("fresh_until_ns", &Self::get_fresh_until_ns,
                             "The minimum over the rows of valid instruments. NEVER_FRESH_NS if there are none, or if "
                             "event is a Gap.")
      .def("is_fresh", &Self::is_fresh, "Whether every value in the rows is fresh. Reads the clock.");
}

void declare_batches(py::module_& module) {
  PYBIND11_NUMPY_DTYPE(UpdateRow, sequence, fresh_until_ns, source_time_ns, instrument, kind, flags, status, bid_price,
                       ask_price, bid_size, ask_size, price, size, volume, conditions, venue, aggressor_side,
                       invalid_fields, user_payload, is_event_end, partition);
  module.attr("UPDATE_DTYPE") = py::dtype::of<UpdateRow>();
  declare_batch<UpdateRow>(module, "Batch", "Consecutive updates of one epoch, and the event after them.", "updates");
  PYBIND11_NUMPY_DTYPE(ChangeRow, sequence, first_sequence, update_count, kind_bits, fresh_until_ns, instrument,
                       includes_snapshot, valid_fields, status, bid_price, ask_price, bid_size, ask_size, quote_time_ns,
                       price, size, trade_time_ns, volume, partition);
  module.attr("CHANGE_DTYPE") = py::dtype::of<ChangeRow>();
  declare_batch<ChangeRow>(module, "ChangeBatch", "The states of different instruments, and the event after them.",
                           "changes");
}

// Makes a Python method from a member function of Subscriber that takes a symbol or a prefix.
template <auto kFunction>
auto call_with_text(const PythonSubscriber& self, const py::str& text) {
  return (self.get_subscriber().*kFunction)(encode_text(text));
}

void declare_subscription(py::class_<PythonSubscriber>& type) {
  const auto subscribe = [](const PythonSubscriber& self, const py::str& symbol) {
    return call_with_text<&Subscriber::subscribe>(self, symbol).index;
  };
  const auto get_undefined_symbols = [](const PythonSubscriber& self) {
    py::list symbols;
    for (const std::string& symbol : self.get_subscriber().get_undefined_symbols()) symbols.append(to_python(symbol));
    return symbols;
  };
  const auto request_change = [](const PythonSubscriber& self, std::int64_t instrument) {
    self.get_subscriber().request_change(self.check_instrument(instrument));
  };
  constexpr const char* kRemovalHelp = "Returns whether the argument was subscribed as such.";
  type.def("subscribe", subscribe, "symbol"_a, "Returns the handle. A later snapshot gives the instrument its state.")
      .def("subscribe_prefix", &call_with_text<&Subscriber::subscribe_prefix>, "prefix"_a)
      .def("unsubscribe", &call_with_text<&Subscriber::unsubscribe>, "symbol"_a, kRemovalHelp)
      .def("unsubscribe_prefix", &call_with_text<&Subscriber::unsubscribe_prefix>, "prefix"_a, kRemovalHelp)
      .def("has_pending_additions", &query_subscriber<&Subscriber::has_pending_additions>,
           "False from the last snapshot of the added symbols and prefixes on.")
      .def("request_change", request_change, "instrument"_a, "Queues an unchanged instrument, with conflate=True.")
      .def("get_undefined_symbols", get_undefined_symbols, "The subscribed symbols without a definition.");
}

void declare_queries(py::class_<PythonSubscriber>& type) {
  constexpr const char* kFreshHelp = "None unless the value is exact and within max_age at the time of the call.";
  type.def("get_fresh_quote", &query_instrument<&Subscriber::get_fresh_quote>, "instrument"_a, kFreshHelp)
      .def("get_fresh_trade", &query_instrument<&Subscriber::get_fresh_trade>, "instrument"_a, kFreshHelp)
      .def("get_fresh_volume", &query_instrument<&Subscriber::get_fresh_volume>, "instrument"_a, kFreshHelp)
      .def("get_fresh_trading_status", &query_instrument<&Subscriber::get_fresh_trading_status>, "instrument"_a,
           kFreshHelp)
      .def("get_fresh_book", &query_instrument<&Subscriber::get_fresh_book>, "instrument"_a,
           "The book of a whole feed event, or None.")
      .def("get_last_book", &query_instrument<&Subscriber::get_last_book>, "instrument"_a,
           "Of any age and validity. Not for trading decisions.")
      .def("get_fresh_user_value", &query_user_value<&Subscriber::get_fresh_user_value>, "instrument"_a, "kind_index"_a,
           kFreshHelp)
      .def("get_last_user_value", &query_user_value<&Subscriber::get_last_user_value>, "instrument"_a, "kind_index"_a,
           "Of any age. Not for trading decisions.")
      .def("get_last_state", &query_instrument<&Subscriber::get_last_state>, "instrument"_a,
           "The last known state, of any age. Not for trading decisions.")
      .def("get_symbol", &query_instrument<&Subscriber::get_symbol>, "instrument"_a)
      .def("get_status", &query_subscriber<&Subscriber::get_status>, "Reads the clock.")
      .def("get_instrument_count", &query_subscriber<&Subscriber::get_instrument_count>)
      .def("get_epoch", &query_subscriber<&Subscriber::get_epoch>)
      .def("get_sequence", &query_subscriber<&Subscriber::get_sequence>)
      .def(
          "get_time_ns", [](const PythonSubscriber& self) { return self.get_subscriber().get_time_ns(); },
          "The clock of fresh_until_ns. In a backtest, the recorded time.")
      .def("get_resume_position", &query_subscriber<&Subscriber::get_resume_position>,
           "The start_after with which a later subscriber continues after the last delivered update.")
      .def("get_max_age_ns", &query_subscriber<&Subscriber::get_max_age_ns>)
      .def("get_pending_change_count", &query_subscriber<&Subscriber::get_pending_change_count>)
      .def("get_poll_timeout_ns", &query_subscriber<&Subscriber::get_poll_timeout_ns>,
           "How long an event loop may block before its next poll.")
      .def("describe_staleness", &query_subscriber<&Subscriber::describe_staleness>, "Empty if the status is LIVE.")
      .def(
          "find_instrument",
          [](const PythonSubscriber& self, const py::str& symbol) {
            return to_python(self.get_subscriber().find_instrument(encode_text(symbol)));
          },
          "symbol"_a, "None if symbol is not subscribed or, with a subscription to everything, not yet defined.");
}

void declare_partition_queries(py::class_<PythonSubscriber>& type) {
  const auto get_partition_state = [](const PythonSubscriber& self, std::int64_t partition) {
    const std::uint32_t partition_count = self.get_subscriber().get_partition_count();
    if (partition < 0 || partition >= partition_count) {
      throw py::index_error("partition=" + std::to_string(partition) +
                            " must be below partition_count=" + std::to_string(partition_count));
    }
    return to_python(self.get_subscriber().get_partition_state(static_cast<std::uint32_t>(partition)));
  };
  const auto get_resume_positions = [](const PythonSubscriber& self) {
    py::list positions;
    for (const ReaderPosition& position : self.get_subscriber().get_resume_positions())
      positions.append(to_python(position));
    return positions;
  };
  type.def("get_partition_count", &query_subscriber<&Subscriber::get_partition_count>)
      .def("get_partition", &query_instrument<&Subscriber::get_partition>, "instrument"_a)
      .def("get_partition_state", get_partition_state, "partition"_a, "Reads the clock.")
      .def("get_resume_positions", get_resume_positions, "The start_after_partitions of a later subscriber.");
}

void declare_subscriber(py::module_& module) {
  py::class_<PythonSubscriber> type(module, "Subscriber", "Reads one stream on this host, from one thread at a time.");
  type.def(py::init(&create_subscriber), "stream"_a, "symbols"_a = py::none(), py::kw_only(),
           "directory"_a = py::none(), "name"_a = "", "max_age_ns"_a = 0, "max_lag_ns"_a = 0,
           "replay_until_lapped"_a = false, "wait_strategy"_a = get_type("WaitStrategy").attr("SLEEP"),
           "sleep_interval_ns"_a = 0, "prefixes"_a = py::none(), "starts_empty"_a = false, "conflate"_a = false,
           "start_after"_a = py::none(), "updates_only"_a = false, "recording"_a = py::none(),
           "start_time_ns"_a = py::none(), "start_after_partitions"_a = py::none(),
           "Instrument handles are the indexes in symbols. None subscribes to everything.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](PythonSubscriber& self, const py::args&) { self.close(); })
      .def("close", &PythonSubscriber::close)
      .def(
          "poll",
          [](PythonSubscriber& self, py::object on_update, py::object on_gap, py::object on_snapshot,
             py::object on_status, py::object on_change, py::object on_event_end, py::object on_partition_status) {
            return self.poll({std::move(on_update), std::move(on_gap), std::move(on_snapshot), std::move(on_status),
                              std::move(on_change), std::move(on_event_end), std::move(on_partition_status)});
          },
          py::kw_only(), "on_update"_a = py::none(), "on_gap"_a = py::none(), "on_snapshot"_a = py::none(),
          "on_status"_a = py::none(), "on_change"_a = py::none(), "on_event_end"_a = py::none(),
          "on_partition_status"_a = py::none(),
          "Delivers the pending events without blocking, and returns the number of updates or changes among them.")
      .def("wait", &PythonSubscriber::wait, "timeout_ns"_a = kDefaultTimeoutNs,
           "Returns when poll has work or after timeout_ns. Releases the GIL.")
      .def("read_batch", &PythonSubscriber::read_batch, "timeout_ns"_a = kDefaultTimeoutNs,
           "max_count"_a = kDefaultBatchCount,
           "Returns the pending updates, up to the next event, or to max_count and the rest of that feed event. If "
           "nothing "
           "is pending, waits without the GIL for at most timeout_ns.")
      .def("read_changes", &PythonSubscriber::read_changes, "timeout_ns"_a = kDefaultTimeoutNs,
           "max_count"_a = kDefaultChangeCount,
           "Like read_batch, for conflate=True. The rows are of one state, and each instrument has at most one.");
  declare_subscription(type);
  declare_queries(type);
  declare_partition_queries(type);
}

bool wait_for_subscribers(const py::iterable& subscribers, std::int64_t timeout_ns) {
  const py::tuple references(subscribers);  // Another thread can change a list while this one waits.
  std::vector<PythonSubscriber*> pointers;
  for (const py::handle subscriber : references) {
    if (!py::isinstance<PythonSubscriber>(subscriber)) {
      throw py::type_error(std::string("subscribers must contain only Subscriber objects, not ") +
                           Py_TYPE(subscriber.ptr())->tp_name);
    }
    pointers.push_back(subscriber.cast<PythonSubscriber*>());
  }
  return PythonSubscriber::wait_for_any(pointers, timeout_ns);
}

void declare_module(py::module_& module) {
  module.attr("__version__") = furlong_get_version();
  module.attr("NEVER_FRESH_NS") = kNeverFreshNs;
  module.attr("NO_PRICE") = kNoPrice;
  module.attr("PRICE_SCALE") = kPriceScale;
  module.def("get_time_ns", &get_time_ns, "The clock of fresh_until_ns: CLOCK_MONOTONIC_RAW plus suspended time.");
  module.def(
      "format_price", [](std::optional<Price> price) { return format_price(price.value_or(kNoPrice)); }, "price"_a,
      "The shortest exact decimal form of price; empty for None and NO_PRICE.");
  declare_update(module);
  declare_change(module);
  declare_batches(module);
  declare_subscriber(module);
  module.def("wait_for_any", &wait_for_subscribers, "subscribers"_a, "timeout_ns"_a = kDefaultTimeoutNs,
             "Subscriber.wait for several subscribers. Returns False if none has work after timeout_ns.");
#ifdef FURLONG_HAS_BACKTEST
  declare_backtest(module);
#endif
}

}  // namespace
}  // namespace furlong::python

PYBIND11_MODULE(_native, module) { furlong::python::declare_module(module); }
