#pragma once

#include "conversion.hpp"

// furlong.Update, the argument of an on_update callback.
namespace furlong::python {

// Adds the class to `module`. It must precede make_update.
void declare_update(py::module_& module);

// The result is a copy, so the program may keep it.
py::object make_update(const Update& update, const Delivery& delivery);

}  // namespace furlong::python
