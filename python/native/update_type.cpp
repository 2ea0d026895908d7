#include "update_type.hpp"

#include <array>

namespace furlong::python {
namespace {

struct UpdateObject {
  PyObject header;
  Update update;
  Delivery delivery;
};

using Self = const UpdateObject&;

PyTypeObject* update_type = nullptr;  // Never released, like the classes of conversion.cpp.

// Calls kFunction for the interpreter, which expects a null result instead of an exception.
template <py::object (*kFunction)(Self), typename... Ignored>
PyObject* call_function(PyObject* self, Ignored... /*ignored*/) noexcept {
  try {
    return kFunction(*reinterpret_cast<const UpdateObject*>(self)).release().ptr();
  } catch (py::error_already_set& error) {
    error.restore();
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_RuntimeError, error.what());
  }
  return nullptr;
}

template <py::object (*kGetter)(Self)>
constexpr PyGetSetDef define_property(const char* name, const char* help = nullptr) {
  return {name, &call_function<kGetter, void*>, nullptr, help, nullptr};
}

py::object get_epoch(Self self) { return to_python(self.delivery.epoch); }
py::object get_sequence(Self self) { return to_python(self.delivery.sequence); }
py::object get_instrument(Self self) { return to_python(self.delivery.instrument); }
py::object get_kind(Self self) { return to_python(self.update.kind); }
py::object get_flags(Self self) { return convert_update_flags(self.update.flags); }
py::object get_source_time_ns(Self self) { return py::int_(self.update.source_time_ns); }
py::object get_fresh_until_ns(Self self) { return py::int_(self.delivery.fresh_until_ns); }
py::object is_fresh(Self self) { return py::bool_(self.delivery.is_fresh()); }

py::object get_quote(Self self) {
  return self.update.kind == UpdateKind::kQuote ? to_python(self.update.quote) : py::none();
}

py::object get_trade(Self self) {
  if (self.update.kind == UpdateKind::kTradeSummary) return to_python(self.update.trade_summary.last_trade);
  return self.update.kind == UpdateKind::kTrade ? to_python(self.update.trade) : py::none();
}

py::object get_trade_details(Self self) {
  return self.update.kind == UpdateKind::kTrade ? to_python(self.update.trade_report.details) : py::none();
}

py::object get_invalid_fields(Self self) {
  return self.update.kind == UpdateKind::kInvalidation ? convert_valid_fields(self.update.invalid_fields) : py::none();
}

py::object get_status(Self self) {
  return self.update.kind == UpdateKind::kStatus ? to_python(self.update.status) : py::none();
}

py::object get_volume(Self self) {
  return self.update.kind == UpdateKind::kTradeSummary ? to_python(self.update.trade_summary.volume) : py::none();
}

py::object format_update(Self self) {
  return py::str("Update(sequence={}, instrument={}, kind={.name}, quote={}, trade={}, status={!r})")
      .format(get_sequence(self), get_instrument(self), get_kind(self), get_quote(self), get_trade(self),
              get_status(self));
}

}  // namespace

void declare_update(py::module_& module) {
  static std::array properties{
      define_property<get_epoch>("epoch"),
      define_property<get_sequence>("sequence"),
      define_property<get_instrument>("instrument"),
      define_property<get_kind>("kind"),
      define_property<get_flags>("flags"),
      define_property<get_source_time_ns>("source_time_ns"),
      define_property<get_quote>("quote"),
      define_property<get_trade>("trade", "A TRADE, or the last trade that a TRADE_SUMMARY restates."),
      define_property<get_trade_details>("trade_details"),
      define_property<get_invalid_fields>("invalid_fields", "The fields that an INVALIDATION makes unknown."),
      define_property<get_status>("status"),
      define_property<get_volume>("volume"),
      define_property<get_fresh_until_ns>("fresh_until_ns"),
      PyGetSetDef{}};
  static std::array methods{
      PyMethodDef{"is_fresh", &call_function<is_fresh, PyObject*>, METH_NOARGS, "Reads the clock."}, PyMethodDef{}};
  static std::array help = std::to_array("One update. quote, trade, status and volume are None for other kinds.");
  std::array slots{PyType_Slot{Py_tp_getset, properties.data()}, PyType_Slot{Py_tp_methods, methods.data()},
                   PyType_Slot{Py_tp_repr, reinterpret_cast<void*>(&call_function<format_update>)},
                   PyType_Slot{Py_tp_doc, help.data()}, PyType_Slot{}};
  PyType_Spec specification{"furlong._native.Update", sizeof(UpdateObject), 0,
                            Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
  py::object type = check_result(PyType_FromSpec(&specification));
  module.attr("Update") = type;
  update_type = reinterpret_cast<PyTypeObject*>(type.release().ptr());
}

py::object make_update(const Update& update, const Delivery& delivery) {
  py::object result = check_result(PyType_GenericAlloc(update_type, 0));
  auto& object = *reinterpret_cast<UpdateObject*>(result.ptr());
  object.update = update;
  object.delivery = delivery;
  return result;
}

}  // namespace furlong::python
