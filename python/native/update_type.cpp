#include "update_type.hpp"

#include "furlong/detail/apply_update.hpp"
#include "value_type.hpp"

namespace furlong::python {
namespace {

struct UpdateValue {
  Update update;
  Delivery delivery;
};

using Self = const UpdateValue&;
using Type = ValueType<UpdateValue>;

py::object get_kind(Self self) { return to_python(self.update.kind); }
py::object get_flags(Self self) { return convert_update_flags(self.update.flags); }
py::object is_event_end(Self self) { return py::bool_(self.delivery.is_event_end); }
py::object get_source_time_ns(Self self) { return py::int_(self.update.source_time_ns); }

py::object get_quote(Self self) {
  return self.update.kind == UpdateKind::kQuote ? to_python(self.update.quote) : py::none();
}

py::object get_trade(Self self) {
  if (self.update.kind == UpdateKind::kTradeSummary) return to_python(self.update.trade_summary.last_trade);
  return detail::has_trade(self.update.kind) ? to_python(self.update.trade) : py::none();
}

py::object get_trade_details(Self self) {
  return self.update.kind == UpdateKind::kTrade ? to_python(self.update.trade_report.details) : py::none();
}

py::object get_invalid_fields(Self self) {
  return self.update.kind == UpdateKind::kInvalidation ? convert_valid_fields(self.update.invalid_fields) : py::none();
}

py::object get_user_payload(Self self) {
  return is_user_kind(self.update.kind) ? to_python(self.update.user_payload) : py::none();
}

py::object get_level(Self self) {
  const auto& [price, size, order_count] = self.update.level;
  return is_level_kind(self.update.kind) ? to_python(BookLevel{price, size, order_count}) : py::none();
}

py::object get_book_reset(Self self) {
  return self.update.kind == UpdateKind::kBookReset ? to_python(self.update.book_reset) : py::none();
}

py::object get_status(Self self) {
  return self.update.kind == UpdateKind::kStatus ? to_python(self.update.status) : py::none();
}

py::object get_volume(Self self) {
  return self.update.kind == UpdateKind::kTradeSummary ? to_python(self.update.trade_summary.volume) : py::none();
}

py::object format_update(Self self) {
  return call_object(
      py::str("Update(sequence={}, instrument={}, kind={.name}, quote={}, trade={}, status={!r})").attr("format"),
      self.delivery.sequence, self.delivery.instrument.index, get_kind(self), get_quote(self), get_trade(self),
      get_status(self));
}

}  // namespace

void declare_update(py::module_& module) {
  Type::declare<format_update>(
      module, "furlong._native.Update", "One update. The members of other kinds are None.",
      {Type::define_property<get_kind>("kind"), Type::define_property<get_flags>("flags"),
       Type::define_property<get_source_time_ns>("source_time_ns"), Type::define_property<get_quote>("quote"),
       Type::define_property<get_trade>("trade",
                                        "A TRADE, or the last trade that a TRADE_SUMMARY or LAST_TRADE restates."),
       Type::define_property<get_trade_details>("trade_details"),
       Type::define_property<get_invalid_fields>("invalid_fields", "The fields that an INVALIDATION makes unknown."),
       Type::define_property<get_level>("level", "Of a BID_LEVEL or an ASK_LEVEL."),
       Type::define_property<get_book_reset>("book_reset"),
       Type::define_property<get_user_payload>("user_payload", "The 24 bytes of a user-defined kind."),
       Type::define_property<is_event_end>("is_event_end",
                                           "Whether it is the last subscribed update of its feed event."),
       Type::define_property<get_status>("status"), Type::define_property<get_volume>("volume")});
}

py::object make_update(const Update& update, const Delivery& delivery) { return Type::make_instance(update, delivery); }

}  // namespace furlong::python
