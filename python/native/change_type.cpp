#include "change_type.hpp"

#include "value_type.hpp"

namespace furlong::python {
namespace {

struct ChangeValue {
  InstrumentState state;
  Change delivery;
};

using Self = const ChangeValue&;
using Type = ValueType<ChangeValue>;

template <auto kMember>
py::object get_change_member(Self self) {
  return py::cast(self.delivery.*kMember);
}

template <auto kMember, std::uint8_t kField>
py::object get_valid_member(Self self) {
  return self.state.has_valid(kField) ? to_python(self.state.*kMember) : py::none();
}

py::object get_state(Self self) { return to_python(self.state); }

py::object format_change(Self self) {
  return call_object(py::str("Change(instrument={}, first_sequence={}, update_count={}, state={})").attr("format"),
                     self.delivery.instrument.index, self.delivery.first_sequence, self.delivery.update_count,
                     get_state(self));
}

}  // namespace

void declare_change(py::module_& module) {
  Type::declare<format_change>(
      module, "furlong._native.Change",
      "An instrument's latest state, and the updates that were merged into it. A value that is not valid is None.",
      {Type::define_property<get_change_member<&Change::first_sequence>>("first_sequence"),
       Type::define_property<get_change_member<&Change::update_count>>("update_count"),
       Type::define_property<get_change_member<&Change::kind_bits>>("kind_bits", "1 << kind for each merged update."),
       Type::define_property<get_change_member<&Change::includes_snapshot>>("includes_snapshot"),
       Type::define_property<get_valid_member<&InstrumentState::quote, kQuoteValid>>("quote"),
       Type::define_property<get_valid_member<&InstrumentState::last_trade, kTradeValid>>("last_trade"),
       Type::define_property<get_valid_member<&InstrumentState::status, kStatusValid>>("status"),
       Type::define_property<get_valid_member<&InstrumentState::volume, kVolumeValid>>("volume"),
       Type::define_property<get_state>("state")});
}

py::object make_change(const InstrumentState& state, const Change& change) {
  return Type::make_instance(state, change);
}

}  // namespace furlong::python
