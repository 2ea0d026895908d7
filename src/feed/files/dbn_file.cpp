#include "feed/files/dbn_file.hpp"

#include <fmt/format.h>

#include <cstring>
#include <limits>
#include <map>
#include <optional>
#include <queue>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "feed/files/dbn_reader.hpp"
#include "feed/files/dbn_symbol_router.hpp"
#include "feed/files/dbn_trade_filter.hpp"
#include "feed/files/symbol_index.hpp"
#include "furlong/clock.hpp"

namespace furlong {
namespace {

using Bytes = std::span<const std::byte>;

constexpr std::int64_t kDayNs = 86'400 * kSecondNs;

// A trade record, and the start of each book record.
struct TickRecord {
  static constexpr std::uint8_t kLastFlag = 0x80;
  static constexpr std::uint8_t kBadBookFlag = 0x04;

  DbnRecordHeader header;
  Price price;
  std::uint32_t size;
  char action;
  char side;
  std::uint8_t flags;
  std::uint8_t depth;
  std::int64_t receive_time_ns;
  std::array<std::uint32_t, 2> unused;
};
static_assert(sizeof(TickRecord) == 48);
constexpr std::size_t kLevelSize = 32;
constexpr std::size_t kBookRecordSize = sizeof(TickRecord) + kLevelSize;

struct StatusRecord {
  DbnRecordHeader header;
  std::int64_t receive_time_ns;
  std::uint16_t action;
  std::array<std::uint16_t, 2> unused;
  char is_trading;
};
static_assert(sizeof(StatusRecord) == 32);

struct ImbalanceRecord {
  DbnRecordHeader header;
  std::int64_t receive_time_ns;
  Price reference_price;
  std::int64_t auction_time_ns;
  Price clearing_price;
  std::array<Price, 5> unused_prices;
  std::uint32_t paired_size;
  std::uint32_t imbalance_size;
  std::array<std::uint32_t, 2> unused_sizes;
  char auction_type;
  char side;
};
static_assert(sizeof(ImbalanceRecord) == 112);

// The user-defined kinds of docs/feeds.md: a Quote for each level, and then this.
struct ImbalanceValue {
  Price reference_price;
  Price clearing_price;
  std::uint32_t paired_size;
  std::int32_t imbalance_size;
};
constexpr std::uint32_t kLevelCount = 10;
constexpr std::uint32_t kImbalanceKindIndex = kLevelCount;

// Empty if the record does not state the trading status.
std::optional<TradingStatus> convert_status(const StatusRecord& record) {
  switch (record.action) {
    case 1:  // Pre-open
    case 3:  // Quoting
      return TradingStatus::kPreOpen;
    case 2:  // Pre-cross
    case 4:  // Cross
    case 5:  // Rotation
      return TradingStatus::kAuction;
    case 7:
      return TradingStatus::kTrading;
    case 8:   // Halt
    case 9:   // Pause
    case 10:  // Suspend
      return TradingStatus::kHalted;
    case 11:  // Pre-close
      return record.is_trading == 'N' ? TradingStatus::kAuction : TradingStatus::kTrading;
    case 12:  // Close
    case 13:  // Post-close
    case 15:  // Not available
      return TradingStatus::kClosed;
    default:
      return record.is_trading == 'Y' ? std::optional(TradingStatus::kTrading) : std::nullopt;
  }
}

std::uint32_t convert_size(std::uint32_t size) { return size == std::numeric_limits<std::uint32_t>::max() ? 0 : size; }

Side convert_side(char side) {
  if (side == 'B') return Side::kBuy;
  return side == 'A' ? Side::kSell : Side::kUnknown;
}

constexpr Quote kEmptyQuote{kNoPrice, kNoPrice, 0, 0};

// A level starts with the layout of a Quote.
Quote load_level(Bytes record, std::size_t level_index) {
  const auto quote = read_unaligned<Quote>(record, sizeof(TickRecord) + level_index * kLevelSize);
  return {quote.bid_price, quote.ask_price, convert_size(quote.bid_size), convert_size(quote.ask_size)};
}

class DbnTrace final : public BufferedTrace {
 public:
  DbnTrace(std::vector<DbnInput> inputs, const FileOptions& options)
      : inputs_(std::move(inputs)),
        sources_(inputs_.size()),
        symbols_(options.max_instruments),
        user_kind_count_(options.user_kind_count),
        report_warning_(options.report_warning) {
    for (std::size_t index = 0; index < inputs_.size(); ++index)
      order_.emplace(inputs_[index].stream ? 0 : scan_file(inputs_[index].file), index);
  }

 private:
  using Content = DbnContract::Content;

  // What one publisher's instrument id stands for.
  struct Binding {
    DbnContract* contract = nullptr;
    Symbol plain_symbol{};
    Symbol suffixed_symbol{};
    // It is resolved again when either has changed.
    std::int64_t day = -1;
    std::uint64_t naming_count = 0;
  };

  // From a definition or a symbol mapping record.
  struct RecordSymbol {
    std::string symbol;
    std::int64_t day = 0;
  };

  // An open file.
  struct Source {
    DbnReader reader;
    std::uint32_t section_index = 0;  // The two maps belong to it.
    std::unordered_map<std::uint32_t, RecordSymbol> record_symbols;
    std::unordered_map<std::uint64_t, Binding> bindings;
    std::optional<std::uint8_t> skipped_type;
    bool has_usable_record = false;
  };
  using NextRecord = std::pair<std::int64_t, std::size_t>;                     // Its time and its input's index.
  using DefinitionKey = std::tuple<std::int64_t, std::uint32_t, std::string>;  // Day, instrument id and dataset.

  // Returns the file's first time. The definitions that open it also name other files' earlier records of their day,
  // so such a file has its turn at the start of that day.
  static std::int64_t scan_file(const InputFile& file) {
    DbnReader reader{ByteStream(file)};
    while (reader.get_time_ns() == 0 && reader.read_record()) {
    }
    const bool is_definition = reader.get_header().type == DbnRecordType::kDefinition;
    return is_definition ? reader.get_time_ns() / kDayNs * kDayNs - 1 : reader.get_time_ns();
  }

  void open_source() {
    DbnInput& input = inputs_[source_index_];
    if (!input.stream) {
      DbnReader reader{ByteStream(input.file)};
      while (reader.read_record() && reader.get_header().type == DbnRecordType::kDefinition)
        definitions_.try_emplace(get_definition_key(reader), reader.parse_symbol());
    }
    sources_[source_index_] =
        std::make_unique<Source>(Source{DbnReader(input.stream ? std::move(*input.stream) : ByteStream(input.file))});
  }

  static DefinitionKey get_definition_key(const DbnReader& reader) {
    return {reader.get_time_ns() / kDayNs, reader.get_header().instrument_id, reader.get_metadata().dataset};
  }

  // The current record is consumed only here, so that its updates precede an error in the next one.
  void advance_source() {
    if (source_->reader.read_record()) return order_.emplace(source_->reader.get_time_ns(), source_index_);
    if (!source_->has_usable_record && source_->skipped_type) {
      throw_error(
          fmt::format("the file has no quote, trade, status or definition record (it has rtype {:#04x}); use the "
                      "schema mbp-1, tbbo, trades, status or definition",
                      *source_->skipped_type));
    }
    sources_[source_index_].reset();
    source_ = nullptr;
  }

  bool decode_next() override {
    if (source_ != nullptr) advance_source();
    if (order_.empty()) return false;
    std::tie(receive_time_ns_, source_index_) = order_.top();
    order_.pop();
    const bool has_record = sources_[source_index_] != nullptr;
    if (!has_record) {
      definitions_.erase(definitions_.begin(), definitions_.lower_bound({receive_time_ns_ / kDayNs - 1, 0, ""}));
      open_source();
    }
    source_ = sources_[source_index_].get();
    if (has_record) decode_record();
    return true;
  }

  void decode_record() {
    const DbnReader& reader = source_->reader;
    if (std::exchange(source_->section_index, reader.get_section_index()) != reader.get_section_index()) {
      source_->record_symbols.clear();
      source_->bindings.clear();
    }
    header_ = reader.get_header();
    if (header_.event_time_ns < 0) header_.event_time_ns = receive_time_ns_;
    using enum DbnRecordType;
    switch (header_.type) {
      case kTrade:
        return decode_tick(false, true);
      case kMbp1:
      case kMbp10:
      case kConsolidatedMbp1:
      case kConsolidatedTbbo:
        return decode_tick(true, true);
      case kConsolidatedBboSecond:
      case kConsolidatedBboMinute:
      case kBboSecond:
      case kBboMinute:
        header_.event_time_ns = receive_time_ns_;  // In these schemas, ts_event is the time of the last trade.
        return decode_tick(true, false);
      case kStatus:
        return decode_status();
      case kDefinition:
        name_instrument();
        definitions_[get_definition_key(reader)] = reader.parse_symbol();
        resolve_id(Content::kOther);
        return;
      case kImbalance:
        if (user_kind_count_ > kImbalanceKindIndex) return decode_imbalance();
        break;
      case kError:
        return decode_error();
      case kSymbolMapping:
        return name_instrument();
    }
    source_->skipped_type = static_cast<std::uint8_t>(header_.type);
  }

  // A record's book precedes its trade. A book that the source marks as unreliable becomes an empty quote.
  void decode_tick(bool has_book, bool may_trade) {
    const Bytes record = source_->reader.get_record(has_book ? kBookRecordSize : sizeof(TickRecord));
    const auto tick = read_unaligned<TickRecord>(record, 0);
    const bool has_trade = may_trade && tick.action == 'T' && tick.price != kNoPrice;
    const auto [is_new_trade, is_new_book] =
        has_trade ? filter_trade(tick, has_book) : DbnTradeFilter::Result{false, true};
    const std::uint8_t last_flags =
        (tick.flags & TickRecord::kLastFlag) != 0 || !has_book || !may_trade ? kEndOfEventFlag : 0;
    const Quote quote = has_book ? load_level(record, 0) : kEmptyQuote;
    // A venue that only reports trades has an empty book in every record.
    const bool has_prices = quote.bid_price != kNoPrice || quote.ask_price != kNoPrice;
    const std::uint32_t id = resolve_id(has_prices ? Content::kBook : Content::kOther);
    if (has_prices ||
        (has_book && !get_binding().contract->has_foreign_book(header_.publisher_id, is_consolidated()))) {
      const bool is_bad_book = (tick.flags & TickRecord::kBadBookFlag) != 0;
      if (header_.type == DbnRecordType::kMbp10 && user_kind_count_ != 0) decode_levels(id, is_bad_book);
      Update update = make_quote(id, header_.event_time_ns, is_bad_book ? kEmptyQuote : quote);
      update.flags = is_new_trade ? 0 : last_flags;
      if (is_new_book) emit_update(receive_time_ns_, update);
    }
    if (is_new_trade) {
      Update update = make_trade(id, header_.event_time_ns, {tick.price, convert_size(tick.size)},
                                 {0, convert_side(tick.side), header_.publisher_id});
      update.flags = last_flags;
      emit_update(receive_time_ns_, update);
    }
  }

  DbnTradeFilter::Result filter_trade(const TickRecord& tick, bool has_book) {
    return trade_filter_.add_trade(
        {receive_time_ns_, header_.event_time_ns, tick.price, tick.size, header_.instrument_id, header_.publisher_id},
        {static_cast<std::uint32_t>(source_index_), source_->section_index, header_.type}, has_book);
  }

  // Only the levels that differ from the instrument's previous record.
  void decode_levels(std::uint32_t id, bool is_bad_book) {
    const Bytes record = source_->reader.get_record(sizeof(TickRecord) + kLevelCount * kLevelSize);
    const auto [book, is_new] = books_.try_emplace(id);
    for (std::uint32_t index = 0; index < std::min(kLevelCount, user_kind_count_); ++index) {
      const Quote level = is_bad_book ? kEmptyQuote : load_level(record, index);
      if (std::exchange(book->second[index], level) == level && !is_new) continue;
      Update update = make_user_update(id, header_.event_time_ns, index, level);
      update.flags = 0;
      emit_update(receive_time_ns_, update);
    }
  }

  void decode_imbalance() {
    const auto imbalance = load_record<ImbalanceRecord>();
    const std::uint32_t id = resolve_id(Content::kImbalance);
    const std::uint32_t size = convert_size(imbalance.imbalance_size);
    if (!std::in_range<std::int32_t>(size)) throw_error(fmt::format("total_imbalance_qty={} must be below 2^31", size));
    const ImbalanceValue value{imbalance.reference_price, imbalance.clearing_price, convert_size(imbalance.paired_size),
                               (imbalance.side == 'A' ? -1 : 1) * static_cast<std::int32_t>(size)};
    emit_update(receive_time_ns_, make_user_update(id, header_.event_time_ns, kImbalanceKindIndex, value));
  }

  void decode_status() {
    const auto status_record = load_record<StatusRecord>();
    const std::uint32_t id = resolve_id(Content::kStatus);
    if (const auto status = convert_status(status_record))
      emit_update(receive_time_ns_, make_status(id, header_.event_time_ns, *status));
  }

  // The gateway of a live session reports the records that it left out. Older ones have no code, only the text.
  void decode_error() {
    constexpr std::size_t kCodeOffset = 318;
    constexpr std::uint8_t kSkippedRecordsAfterSlowReading = 7;
    constexpr std::uint8_t kReplayDataAgedOut = 8;
    const Bytes record = source_->reader.get_record(sizeof(DbnRecordHeader));
    const auto code = record.size() > kCodeOffset ? read_unaligned<std::uint8_t>(record, kCodeOffset) : 0;
    const std::string text = parse_dbn_symbol(record.subspan(sizeof(DbnRecordHeader)));
    if (code != kSkippedRecordsAfterSlowReading && code != kReplayDataAgedOut &&
        strcasestr(text.c_str(), "skip") == nullptr)
      return;
    symbols_.invalidate_definitions();
    books_.clear();
    has_feed_gap_ = true;
    emit_update(receive_time_ns_, make_feed_gap(header_.event_time_ns));
  }

  void name_instrument() {
    std::string symbol = source_->reader.parse_symbol();
    if (symbol.empty()) return;
    source_->record_symbols[header_.instrument_id] = {std::move(symbol),
                                                      std::max(receive_time_ns_, header_.event_time_ns) / kDayNs};
    ++naming_count_;
  }

  // The dense id of the current record's instrument, which is defined at its first use and again after a feed gap.
  std::uint32_t resolve_id(Content content) {
    const Binding& binding = get_binding();
    const bool is_plain = binding.contract->route_record(header_.publisher_id, is_consolidated(), content);
    const Symbol& symbol = is_plain ? binding.plain_symbol : binding.suffixed_symbol;
    const auto entry = symbols_.find_or_add(symbol);
    if (!entry)
      throw_error(fmt::format("the file has more symbols than max_instruments={}", symbols_.get_max_instruments()));
    const std::uint32_t id = entry->instrument_id;
    if (!entry->needs_definition) return id;
    emit_update(receive_time_ns_, make_definition(id, header_.event_time_ns, symbol));
    // No price is fresh without a valid status, and a contract without status records would never get one.
    if (has_feed_gap_ && !binding.contract->has_status()) {
      emit_update(receive_time_ns_, make_status(id, header_.event_time_ns, TradingStatus::kUnspecified));
    }
    return id;
  }

  const Binding& get_binding() {
    const std::int64_t day = receive_time_ns_ / kDayNs;
    Binding& binding = source_->bindings[std::uint64_t{header_.publisher_id} << 32U | header_.instrument_id];
    if (binding.day == day && binding.naming_count == naming_count_) return binding;
    const std::string name = find_name(day);
    DbnContract& contract = router_.get_contract(name, header_.instrument_id);
    if (!Symbol::parse(name)) warn_of_numeric_symbol("a name of more than 24 bytes");
    source_->has_usable_record = true;
    const auto make_symbol = [&](const std::string& suffix) {
      return Symbol::parse(name + suffix).value_or(Symbol::parse(contract.short_name + suffix).value_or(Symbol{}));
    };
    binding = {&contract, make_symbol(""), make_symbol(fmt::format("@{}", header_.publisher_id)), day, naming_count_};
    return binding;
  }

  // A record's symbol holds until the metadata maps the id anew. Another file's definition holds only for its day,
  // because many datasets assign their ids daily.
  std::string find_name(std::int64_t day) {
    const auto named = source_->record_symbols.find(header_.instrument_id);
    const DbnSymbolInterval* const interval = source_->reader.get_metadata().find_interval(header_.instrument_id, day);
    if (named == source_->record_symbols.end()) {
      if (interval != nullptr) return interval->symbol;
      const auto definition = definitions_.find(get_definition_key(source_->reader));
      if (definition != definitions_.end() && !definition->second.empty()) return definition->second;
      warn_of_numeric_symbol("no symbol mapping, and no definition of that UTC day in any input");
      return std::to_string(header_.instrument_id);
    }
    const bool is_mapped_anew =
        interval != nullptr && interval->begin_day > named->second.day && interval->begin_day <= day;
    return is_mapped_anew ? interval->symbol : named->second.symbol;
  }

  bool is_consolidated() const {
    return (header_.type >= DbnRecordType::kConsolidatedMbp1 && header_.type <= DbnRecordType::kConsolidatedTbbo) ||
           is_consolidated_publisher(header_.publisher_id);
  }

  void warn_of_numeric_symbol(std::string_view cause) {
    if (std::exchange(has_numeric_symbol_, true)) return;
    report_warning_(fmt::format("{}: instrument_id={} has {}; the symbol of such an instrument is its id",
                                inputs_[source_index_].file.name, header_.instrument_id, cause));
  }

  template <typename Record>
  Record load_record() const {
    return read_unaligned<Record>(source_->reader.get_record(sizeof(Record)), 0);
  }

  [[noreturn]] void throw_error(std::string_view message) const { source_->reader.get_stream().throw_error(message); }

  std::vector<DbnInput> inputs_;
  std::vector<std::unique_ptr<Source>> sources_;  // Null unless the input is open.
  std::priority_queue<NextRecord, std::vector<NextRecord>, std::greater<>> order_;
  std::map<DefinitionKey, std::string> definitions_;
  DbnSymbolRouter router_;
  DbnTradeFilter trade_filter_;
  SymbolIndex symbols_;
  std::uint32_t user_kind_count_;
  std::unordered_map<std::uint32_t, std::array<Quote, kLevelCount>> books_;  // By dense id.
  std::function<void(std::string_view)> report_warning_;
  std::uint64_t naming_count_ = 0;
  bool has_feed_gap_ = false;
  bool has_numeric_symbol_ = false;
  // Of the current record.
  std::size_t source_index_ = 0;
  Source* source_ = nullptr;
  DbnRecordHeader header_{};
  std::int64_t receive_time_ns_ = 0;
};

}  // namespace

std::unique_ptr<Trace> open_dbn_trace(std::vector<DbnInput> inputs, const FileOptions& options) {
  return std::make_unique<DbnTrace>(std::move(inputs), options);
}

}  // namespace furlong
