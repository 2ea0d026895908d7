#include "backtest_type.hpp"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <filesystem>
#include <utility>
#include <variant>

#include "furlong/backtest.hpp"
#include "python_subscriber.hpp"

namespace furlong::python {
namespace {

using namespace pybind11::literals;
using Texts = std::optional<std::vector<py::str>>;
using Paths = std::variant<std::filesystem::path, std::vector<std::filesystem::path>>;

// The Python subscriber owns the C++ backtest, so closing it frees everything. The GIL guards both.
class PythonBacktest {
 public:
  explicit PythonBacktest(const std::shared_ptr<Backtest>& backtest)
      : backtest_(backtest.get()), subscriber_(std::shared_ptr<Subscriber>(backtest, &backtest->get_subscriber())) {}

  [[nodiscard]] PythonSubscriber& get_subscriber() noexcept { return subscriber_; }
  // Raises inside a callback, and after close.
  [[nodiscard]] Backtest& get_backtest() const {
    subscriber_.check_idle();
    return *backtest_;
  }

 private:
  Backtest* backtest_;
  PythonSubscriber subscriber_;
};

class PythonScript : public PythonBacktest {
 public:
  using PythonBacktest::PythonBacktest;
  [[nodiscard]] ScriptedBacktest& get_script() const { return dynamic_cast<ScriptedBacktest&>(get_backtest()); }
};

SubscriberOptions make_subscriber_options(const Texts& symbols, std::int64_t max_age_ns, const Texts& prefixes,
                                          bool starts_empty, bool conflate) {
  return {.symbols = encode_symbols(symbols),
          .max_age_ns = max_age_ns,
          .prefixes = encode_symbols(prefixes, "prefixes"),
          .starts_empty = starts_empty,
          .conflate = conflate};
}

std::unique_ptr<PythonBacktest> create_backtest(
    const Paths& paths, const Texts& symbols, std::int64_t max_age_ns, const Texts& prefixes, bool starts_empty,
    bool conflate, std::optional<std::int64_t> begin_time_ns, std::optional<std::int64_t> end_time_ns,
    std::int64_t poll_interval_ns, std::uint32_t max_instruments, double size_scale, const std::string& csv_symbol,
    bool keep_row_order, std::uint32_t book_depth, std::uint32_t partition_count, const Texts& partition_boundaries) {
  BacktestOptions options{.begin_time_ns = begin_time_ns,
                          .end_time_ns = end_time_ns,
                          .poll_interval_ns = poll_interval_ns,
                          .max_instruments = max_instruments,
                          .book_depth = book_depth};
  options.partition_count = partition_count;
  for (const py::str& boundary : partition_boundaries.value_or(std::vector<py::str>()))
    options.partition_boundaries.push_back(encode_text(boundary));
  options.csv = {size_scale, csv_symbol, keep_row_order};
  if (paths.index() == 0) {
    options.paths = {std::get<0>(paths)};
  } else {
    options.paths.assign(std::get<1>(paths).begin(), std::get<1>(paths).end());
  }
  return std::make_unique<PythonBacktest>(std::make_shared<Backtest>(
      options, make_subscriber_options(symbols, max_age_ns, prefixes, starts_empty, conflate)));
}

std::unique_ptr<PythonScript> create_script(const Texts& symbols, std::int64_t max_age_ns, const Texts& prefixes,
                                            bool starts_empty, bool conflate) {
  return std::make_unique<PythonScript>(std::make_shared<ScriptedBacktest>(
      make_subscriber_options(symbols, max_age_ns, prefixes, starts_empty, conflate)));
}

std::size_t run_to_end(PythonBacktest& self, py::object on_update, py::object on_gap, py::object on_snapshot,
                       py::object on_status, py::object on_change, py::object on_event_end,
                       py::object on_partition_status) {
  const Callbacks callbacks{std::move(on_update),          std::move(on_gap),    std::move(on_snapshot),
                            std::move(on_status),          std::move(on_change), std::move(on_event_end),
                            std::move(on_partition_status)};
  std::size_t update_count = 0;
  while (self.get_backtest().advance_clock()) {
    update_count += self.get_subscriber().poll(callbacks);
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
  return update_count;
}

using Levels = std::vector<std::tuple<Price, std::uint32_t, std::uint32_t>>;

void add_book(const PythonScript& self, const py::str& symbol, const Levels& bids, const Levels& asks) {
  const auto convert_levels = [](const Levels& levels) {
    std::vector<BookLevel> result;
    for (const auto& [price, size, order_count] : levels) result.push_back({price, size, order_count});
    return result;
  };
  self.get_script().add_book(encode_text(symbol), convert_levels(bids), convert_levels(asks));
}

void declare_script(py::module_& module) {
  py::class_<PythonScript, PythonBacktest>(module, "ScriptedBacktest", "A backtest whose events a unit test writes.")
      .def(py::init(&create_script), "symbols"_a = py::none(), py::kw_only(), "max_age_ns"_a = 0,
           "prefixes"_a = py::none(), "starts_empty"_a = false, "conflate"_a = false)
      .def(
          "add_quote",
          [](const PythonScript& self, const py::str& symbol, std::optional<Price> bid_price,
             std::optional<Price> ask_price, std::uint32_t bid_size, std::uint32_t ask_size) {
            self.get_script().add_quote(
                encode_text(symbol), {bid_price.value_or(kNoPrice), ask_price.value_or(kNoPrice), bid_size, ask_size});
          },
          "symbol"_a, "bid_price"_a, "ask_price"_a, "bid_size"_a = 0, "ask_size"_a = 0,
          "A price of None is an absent side.")
      .def(
          "add_trade",
          [](const PythonScript& self, const py::str& symbol, Price price, std::uint64_t size,
             std::uint8_t aggressor_side, std::uint16_t venue, std::uint16_t conditions) {
            self.get_script().add_trade(encode_text(symbol), {price, size}, {conditions, Side{aggressor_side}, venue});
          },
          "symbol"_a, "price"_a, "size"_a, py::kw_only(), "aggressor_side"_a = 0, "venue"_a = 0, "conditions"_a = 0)
      .def(
          "add_status",
          [](const PythonScript& self, const py::str& symbol, std::uint8_t status) {
            self.get_script().add_status(encode_text(symbol), TradingStatus{status});
          },
          "symbol"_a, "status"_a)
      .def("add_book", &add_book, "symbol"_a, "bids"_a, "asks"_a, "Each level is (price, size, order_count).")
      .def(
          "add_user_update",
          [](const PythonScript& self, const py::str& symbol, std::uint32_t kind_index, const py::bytes& payload) {
            std::array<char, sizeof(UserPayload)> bytes{};
            if (py::len(payload) > bytes.size()) throw py::value_error("payload must have at most 24 bytes");
            std::string(payload).copy(bytes.data(), bytes.size());
            self.get_script().add_update(encode_text(symbol), make_user_update(0, 0, kind_index, bytes));
          },
          "symbol"_a, "kind_index"_a, "payload"_a)
      .def(
          "add_delay",
          [](const PythonScript& self, std::int64_t duration_ns) { self.get_script().add_delay(duration_ns); },
          "duration_ns"_a)
      .def(
          "set_stale", [](const PythonScript& self, bool is_stale) { self.get_script().set_stale(is_stale); },
          "is_stale"_a)
      .def(
          "begin_gap", [](const PythonScript& self) { self.get_script().begin_gap(); },
          "The subscriber misses what is added until end_gap, and then gets a gap and a snapshot.")
      .def("end_gap", [](const PythonScript& self) { self.get_script().end_gap(); })
      .def("add_feed_gap", [](const PythonScript& self) { self.get_script().add_feed_gap(); });
}

}  // namespace

void declare_backtest(py::module_& module) {
  py::class_<PythonBacktest>(module, "Backtest",
                             "Plays recordings or feed files to a Subscriber, on the recorded clock.")
      .def(py::init(&create_backtest), "paths"_a, "symbols"_a = py::none(), py::kw_only(), "max_age_ns"_a = 0,
           "prefixes"_a = py::none(), "starts_empty"_a = false, "conflate"_a = false, "begin_time_ns"_a = py::none(),
           "end_time_ns"_a = py::none(), "poll_interval_ns"_a = 0,
           "max_instruments"_a = BacktestOptions().max_instruments, "size_scale"_a = 1.0, "csv_symbol"_a = "",
           "keep_row_order"_a = false, "book_depth"_a = 0, "partition_count"_a = 0,
           "partition_boundaries"_a = py::none())
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](PythonBacktest& self, const py::args&) { self.get_subscriber().close(); })
      .def("close", [](PythonBacktest& self) { self.get_subscriber().close(); })
      .def_property_readonly("subscriber", &PythonBacktest::get_subscriber)
      .def(
          "advance_clock",
          [](const PythonBacktest& self, std::optional<std::int64_t> timeout_ns) {
            return timeout_ns ? self.get_backtest().advance_clock(*timeout_ns) : self.get_backtest().advance_clock();
          },
          "timeout_ns"_a = py::none(), "Replaces Subscriber.wait. False once everything has been delivered.")
      .def("run_to_end", &run_to_end, py::kw_only(), "on_update"_a = py::none(), "on_gap"_a = py::none(),
           "on_snapshot"_a = py::none(), "on_status"_a = py::none(), "on_change"_a = py::none(),
           "on_event_end"_a = py::none(), "on_partition_status"_a = py::none(),
           "Polls until everything has been delivered, and returns the number of updates.");
  declare_script(module);
}

}  // namespace furlong::python
