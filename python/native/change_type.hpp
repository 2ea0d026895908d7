#pragma once

#include "conversion.hpp"

// The class furlong.Change.
namespace furlong::python {

void declare_change(py::module_& module);
py::object make_change(const InstrumentState& state, const Change& change);

}  // namespace furlong::python
