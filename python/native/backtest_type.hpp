#pragma once

#include "conversion.hpp"

namespace furlong::python {

// Declares the classes of furlong.backtest. setup.py leaves its definition out where the file libraries are missing.
void declare_backtest(py::module_& module);

}  // namespace furlong::python
