#include "conversion.hpp"

#include <array>

namespace furlong::python {
namespace {

// A class that is looked up at its first use. The reference is never released, because a static destructor would run
// after the interpreter's shutdown. The GIL guards it; a static initializer's lock could deadlock with the GIL.
class CachedType {
 public:
  explicit CachedType(const char* name) noexcept : name_(name) {}

  py::handle get_class() {
    if (!type_) type_ = get_type(name_).release();
    return type_;
  }

  // Makes an instance of a NamedTuple class with tuple.__new__, because its own __new__ is a Python function.
  template <typename... Fields>
  py::object make_tuple(Fields&&... fields) {
    const py::tuple arguments = py::make_tuple(py::make_tuple(std::forward<Fields>(fields)...));
    auto* const type = reinterpret_cast<PyTypeObject*>(get_class().ptr());
    return check_result(PyTuple_Type.tp_new(type, arguments.ptr(), nullptr));
  }

 private:
  const char* name_;
  py::handle type_;
};

// An enum class and its members, each of which is looked up at its first use and never released.
class CachedEnum {
 public:
  explicit CachedEnum(const char* name) noexcept : name_(name) {}

  template <typename Value>
  py::object get_member(Value value) {
    static_assert(sizeof(Value) == 1);
    const auto index = static_cast<std::uint8_t>(value);
    if (!members_[index]) members_[index] = call_object(get_type(name_), index).release();
    return py::reinterpret_borrow<py::object>(members_[index]);
  }

 private:
  const char* name_;
  std::array<py::handle, 256> members_;
};

py::object convert_price(Price price) { return price == kNoPrice ? py::object(py::none()) : py::int_(price); }

}  // namespace

py::object check_result(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

py::object get_type(const char* name) {
  return check_result(call_interpreter([] { return PyImport_ImportModule("furlong._types"); })).attr(name);
}

py::object to_python(std::string_view text) {
  return check_result(PyUnicode_DecodeUTF8(text.data(), static_cast<Py_ssize_t>(text.size()), "surrogateescape"));
}

std::string encode_text(const py::str& text) {
  return check_result(PyUnicode_AsEncodedString(text.ptr(), "utf-8", "surrogateescape")).cast<std::string>();
}

std::vector<std::string> encode_symbols(const std::optional<std::vector<py::str>>& symbols,
                                        const std::string& parameter_name) {
  if (!symbols) return {};
  if (symbols->empty())
    throw py::value_error(parameter_name +
                          " is empty; pass None to subscribe to every instrument, or with starts_empty=True to none");
  std::vector<std::string> encoded_symbols;
  for (const py::str& symbol : *symbols) encoded_symbols.push_back(encode_text(symbol));
  return encoded_symbols;
}

py::object to_python(Status status) {
  static CachedEnum type("Status");
  return type.get_member(status);
}

py::object to_python(TradingStatus status) {
  static CachedEnum type("TradingStatus");
  return type.get_member(status);
}

py::object to_python(UpdateKind kind) {
  static CachedEnum type("UpdateKind");
  return type.get_member(kind);
}

py::object convert_update_flags(std::uint8_t flags) {
  static CachedEnum type("UpdateFlag");
  return type.get_member(flags);
}

py::object convert_valid_fields(std::uint8_t fields) {
  static CachedEnum type("ValidField");
  return type.get_member(fields);
}

py::object to_python(const Epoch& epoch) {
  static CachedType type("Epoch");
  return type.make_tuple(epoch.counter, epoch.incarnation);
}

py::object to_python(const Quote& quote) {
  static CachedType type("Quote");
  return type.make_tuple(convert_price(quote.bid_price), convert_price(quote.ask_price), quote.bid_size,
                         quote.ask_size);
}

py::object to_python(const Trade& trade) {
  static CachedType type("Trade");
  return type.make_tuple(convert_price(trade.price), trade.size);
}

py::object to_python(const TradeDetails& details) {
  static CachedType type("TradeDetails");
  static CachedEnum side_type("Side");
  const Side side = details.aggressor_side <= Side::kSell ? details.aggressor_side : Side::kUnknown;
  return type.make_tuple(details.conditions, side_type.get_member(side), details.venue);
}

py::object to_python(const BookLevel& level) {
  static CachedType type("BookLevel");
  return type.make_tuple(level.price, level.size, level.order_count);
}

py::object to_python(const Book& book) {
  static CachedType type("Book");
  const auto convert_levels = [](std::span<const BookLevel> levels) {
    py::tuple result(levels.size());
    for (std::size_t index = 0; index < levels.size(); ++index) result[index] = to_python(levels[index]);
    return result;
  };
  return type.make_tuple(book.source_time_ns, book.depth, convert_levels(book.get_bids()),
                         convert_levels(book.get_asks()), book.missing_level_count);
}

py::object to_python(const BookReset& reset) {
  static CachedType type("BookReset");
  return type.make_tuple(reset.depth, reset.level_count);
}

py::object to_python(const UserPayload& payload) {
  return py::bytes(reinterpret_cast<const char*>(payload.bytes.data()), payload.bytes.size());
}

py::object to_python(const UserValue& value) {
  static CachedType type("UserValue");
  return type.make_tuple(value.source_time_ns, to_python(value.payload));
}

py::object to_python(const InstrumentState& state) {
  static CachedType type("InstrumentState");
  return call_object(type.get_class(), state.sequence, convert_valid_fields(state.valid_fields),
                     to_python(state.status), to_python(state.quote), state.quote_time_ns, to_python(state.last_trade),
                     state.trade_time_ns, state.volume);
}

py::object to_python(const PartitionState& state) {
  static CachedType type("PartitionState");
  return type.make_tuple(state.is_subscribed, to_python(state.status), to_python(state.epoch), state.sequence,
                         state.fresh_until_ns);
}

py::object to_python(const ReaderPosition& position) {
  return py::make_tuple(to_python(position.epoch), position.sequence);
}

py::object to_python(const Gap& gap) {
  const FeedGap feed_gap = gap.cause == GapCause::kFeedGap ? gap.feed_gap : FeedGap{};
  const py::object range_type = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(&PyRange_Type));
  return call_object(get_type("Gap"), call_object(get_type("GapCause"), static_cast<int>(gap.cause)),
                     to_python(gap.epoch), gap.first_sequence,
                     gap.last_sequence == kUnknownSequence ? py::none() : to_python(gap.last_sequence),
                     range_type(feed_gap.first_missing_sequence, feed_gap.next_sequence), gap.partition);
}

py::object to_python(const Snapshot& snapshot) {
  py::list changed_instruments;
  for (const InstrumentHandle instrument : snapshot.changed_instruments) changed_instruments.append(instrument.index);
  return call_object(get_type("Snapshot"), to_python(snapshot.epoch), snapshot.sequence,
                     snapshot.feed_position.session_id, snapshot.feed_position.next_sequence, changed_instruments,
                     snapshot.is_inside_event, snapshot.partition);
}

}  // namespace furlong::python
