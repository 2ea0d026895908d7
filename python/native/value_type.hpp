#pragma once

#include <array>
#include <vector>

#include "conversion.hpp"

namespace furlong::python {

// An immutable Python class that holds a trivially copyable Value. It uses the C API, because a pybind11 class costs
// several times as much for each instance and each attribute (journal/python-callbacks.md).
template <typename Value>
class ValueType {
 public:
  using Function = py::object (*)(const Value&);

  template <Function kGetter>
  static constexpr PyGetSetDef define_property(const char* name, const char* help = nullptr) {
    return {name, &call_function<kGetter, void*>, nullptr, help, nullptr};
  }

  // Adds the class, with `properties` and the members of value.delivery. qualified_name must be a literal.
  template <Function kFormat>
  static void declare(py::module_& module, const char* qualified_name, std::string help,
                      std::vector<PyGetSetDef> properties) {
    properties.insert(properties.end(),
                      {define_property<get_epoch>("epoch"), define_property<get_sequence>("sequence"),
                       define_property<get_instrument>("instrument"), define_property<get_partition>("partition"),
                       define_property<get_fresh_until_ns>("fresh_until_ns"), PyGetSetDef{}});
    static std::vector<PyGetSetDef> all_properties = std::move(properties);
    static std::array methods{
        PyMethodDef{"is_fresh", &call_function<is_fresh, PyObject*>, METH_NOARGS, "Reads the clock."}, PyMethodDef{}};
    std::array slots{PyType_Slot{Py_tp_getset, all_properties.data()}, PyType_Slot{Py_tp_methods, methods.data()},
                     PyType_Slot{Py_tp_repr, reinterpret_cast<void*>(&call_function<kFormat>)},
                     PyType_Slot{Py_tp_doc, help.data()}, PyType_Slot{}};
    PyType_Spec specification{qualified_name, sizeof(Object), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION,
                              slots.data()};
    py::object type = check_result(PyType_FromSpec(&specification));
    module.attr(type.attr("__name__")) = type;
    type_object = reinterpret_cast<PyTypeObject*>(type.release().ptr());
  }

  template <typename... Fields>
  static py::object make_instance(const Fields&... fields) {
    py::object result = check_result(PyType_GenericAlloc(type_object, 0));
    reinterpret_cast<Object*>(result.ptr())->value = {fields...};
    return result;
  }

 private:
  struct Object {
    PyObject header;
    Value value;
  };

  // Calls kFunction for the interpreter, which expects a null result instead of an exception.
  template <Function kFunction, typename... Ignored>
  static PyObject* call_function(PyObject* self, Ignored... /*ignored*/) noexcept {
    try {
      return kFunction(reinterpret_cast<const Object*>(self)->value).release().ptr();
    } catch (py::error_already_set& error) {
      error.restore();
    } catch (const std::exception& error) {
      PyErr_SetString(PyExc_RuntimeError, error.what());
    }
    return nullptr;
  }

  static py::object get_epoch(const Value& value) { return to_python(value.delivery.epoch); }
  static py::object get_sequence(const Value& value) { return to_python(value.delivery.sequence); }
  static py::object get_instrument(const Value& value) { return to_python(value.delivery.instrument); }
  static py::object get_partition(const Value& value) { return py::int_(value.delivery.partition); }
  static py::object get_fresh_until_ns(const Value& value) { return py::int_(value.delivery.fresh_until_ns); }
  static py::object is_fresh(const Value& value) { return py::bool_(value.delivery.is_fresh()); }

  static inline PyTypeObject* type_object = nullptr;  // Never released, like the classes of conversion.cpp.
};

}  // namespace furlong::python
