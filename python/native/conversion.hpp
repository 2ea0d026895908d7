#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "furlong/book.hpp"
#include "furlong/events.hpp"
#include "furlong/instrument_state.hpp"

// Converts C++ values to the types of furlong/_types.py. Every function needs the GIL.
namespace furlong::python {

namespace py = pybind11;

// Owns the new reference that a function of the C API returned, or throws its error.
py::object check_result(PyObject* result);

// Wraps each call that can release the GIL, which any Python code can. An interpreter that is exiting ends a daemon
// thread with pthread_exit when it asks for the GIL again. Unwinding the callers would release Python objects without
// the GIL, so the thread blocks here until the process has exited. `function` must own no Python object at that call.
template <typename Function>
decltype(auto) call_interpreter(Function function) {
  try {
    return function();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

template <typename... Arguments>
py::object call_object(py::handle callable, Arguments&&... arguments) {
  const py::tuple tuple = py::make_tuple(std::forward<Arguments>(arguments)...);
  return check_result(call_interpreter([&] { return PyObject_CallObject(callable.ptr(), tuple.ptr()); }));
}

// The class `name` of furlong._types.
py::object get_type(const char* name);

// Symbols are bytes. They are UTF-8 here, and other bytes survive a round trip as lone surrogates.
py::object to_python(std::string_view text);
std::string encode_text(const py::str& text);
// None, which means every instrument, gives an empty result. An empty list raises ValueError.
std::vector<std::string> encode_symbols(const std::optional<std::vector<py::str>>& symbols,
                                        const std::string& parameter_name = "symbols");

inline py::object to_python(std::uint64_t value) { return py::int_(value); }
inline py::object to_python(InstrumentHandle instrument) { return py::int_(instrument.index); }
py::object to_python(Status status);
py::object to_python(TradingStatus status);
py::object to_python(UpdateKind kind);
py::object convert_update_flags(std::uint8_t flags);
py::object convert_valid_fields(std::uint8_t fields);
py::object to_python(const Epoch& epoch);
py::object to_python(const Quote& quote);
py::object to_python(const Trade& trade);
py::object to_python(const TradeDetails& details);
py::object to_python(const BookLevel& level);
py::object to_python(const Book& book);
py::object to_python(const BookReset& reset);
py::object to_python(const UserPayload& payload);
py::object to_python(const UserValue& value);
py::object to_python(const InstrumentState& state);
py::object to_python(const PartitionState& state);
py::object to_python(const ReaderPosition& position);
py::object to_python(const Gap& gap);
py::object to_python(const Snapshot& snapshot);

template <typename Value>
py::object to_python(const std::optional<Value>& value) {
  return value ? to_python(*value) : py::none();
}

}  // namespace furlong::python
