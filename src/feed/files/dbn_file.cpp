#include "feed/files/dbn_file.hpp"

#include <fmt/format.h>

#include <cstring>
#include <limits>
#include <optional>
#include <unordered_map>
#include <utility>

#include "feed/files/dbn_metadata.hpp"
#include "feed/files/symbol_index.hpp"
#include "furlong/clock.hpp"

namespace furlong {
namespace {

using Bytes = std::span<const std::byte>;

constexpr std::int64_t kDayNs = 86'400 * kSecondNs;

enum class RecordType : std::uint8_t {
  kTrade = 0x00,
  kMbp1 = 0x01,  // Also TBBO.
  kMbp10 = 0x0A,
  kStatus = 0x12,
  kDefinition = 0x13,
  kImbalance = 0x14,
  kError = 0x15,
  kSymbolMapping = 0x16,
  kConsolidatedMbp1 = 0xB1,
  kConsolidatedBboSecond = 0xC0,
  kConsolidatedBboMinute = 0xC1,
  kConsolidatedTbbo = 0xC2,
  kBboSecond = 0xC3,
  kBboMinute = 0xC4,
};

struct RecordHeader {
  std::uint8_t word_count;
  RecordType type;
  std::uint16_t publisher_id;
  std::uint32_t instrument_id;
  std::int64_t event_time_ns;  // Negative if undefined.
};
static_assert(sizeof(RecordHeader) == 16);

// A trade record, and the start of each book record.
struct TickRecord {
  static constexpr std::uint8_t kLastFlag = 0x80;
  static constexpr std::uint8_t kBadBookFlag = 0x04;

  RecordHeader header;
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
  RecordHeader header;
  std::int64_t receive_time_ns;
  std::uint16_t action;
  std::array<std::uint16_t, 2> unused;
  char is_trading;
};
static_assert(sizeof(StatusRecord) == 32);

struct ImbalanceRecord {
  RecordHeader header;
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
  DbnTrace(ByteStream stream, const FileOptions& options, std::shared_ptr<DbnSymbolRouter> router)
      : stream_(std::move(stream)),
        metadata_(read_dbn_metadata(stream_)),
        router_(std::move(router)),
        symbols_(options.max_instruments),
        user_kind_count_(options.user_kind_count) {}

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

  bool decode_next() override {
    if (stream_.is_at_end()) {
      if (!bindings_.empty() || !skipped_type_) return false;
      stream_.throw_error(
          fmt::format("the file has no quote, trade, status or definition record (it has rtype {:#04x}); use the "
                      "schema mbp-1, tbbo, trades, status or definition",
                      *skipped_type_));
    }
    header_ = read_unaligned<RecordHeader>(stream_.peek_bytes(sizeof(RecordHeader)), 0);
    require_size(sizeof(RecordHeader));
    const Bytes record = stream_.peek_bytes(get_record_size());
    decode_record(record);
    stream_.read_bytes(record.size());
    return true;
  }

  void decode_record(Bytes record) {
    using enum RecordType;
    switch (header_.type) {
      case kTrade:
        return decode_tick(record, false, true);
      case kMbp1:
      case kMbp10:
      case kConsolidatedMbp1:
      case kConsolidatedTbbo:
        return decode_tick(record, true, true);
      case kConsolidatedBboSecond:
      case kConsolidatedBboMinute:
      case kBboSecond:
      case kBboMinute:
        return decode_tick(record, true, false);
      case kStatus:
        return decode_status(record);
      case kDefinition:
        require_size(sizeof(RecordHeader) + sizeof(std::int64_t));
        set_times(read_unaligned<std::int64_t>(record, sizeof(RecordHeader)));
        name_instrument(record, metadata_.version == 3 ? 238 : 200);
        resolve_id(Content::kOther);
        return;
      case kImbalance:
        if (user_kind_count_ > kImbalanceKindIndex) return decode_imbalance(record);
        break;
      case kError:
        return decode_error(record);
      case kSymbolMapping:
        return name_instrument(record, metadata_.version == 1 ? 38 : 89);
    }
    skipped_type_ = static_cast<std::uint8_t>(header_.type);
  }

  // A record's book precedes its trade. A book that the source marks as unreliable becomes an empty quote.
  void decode_tick(Bytes record, bool has_book, bool may_trade) {
    require_size(has_book ? kBookRecordSize : sizeof(TickRecord));
    const auto tick = read_unaligned<TickRecord>(record, 0);
    set_times(tick.receive_time_ns);
    const bool is_trade = may_trade && tick.action == 'T' && tick.price != kNoPrice;
    const std::uint8_t last_flags =
        (tick.flags & TickRecord::kLastFlag) != 0 || !has_book || !may_trade ? kEndOfEventFlag : 0;
    const Quote quote = has_book ? load_level(record, 0) : kEmptyQuote;
    // A venue that only reports trades has an empty book in every record.
    const bool has_prices = quote.bid_price != kNoPrice || quote.ask_price != kNoPrice;
    const std::uint32_t id = resolve_id(has_prices ? Content::kBook : Content::kOther);
    if (has_prices ||
        (has_book && !get_binding().contract->has_foreign_book(header_.publisher_id, is_consolidated()))) {
      const bool is_bad_book = (tick.flags & TickRecord::kBadBookFlag) != 0;
      if (header_.type == RecordType::kMbp10 && user_kind_count_ != 0) decode_levels(record, id, is_bad_book);
      Update update = make_quote(id, header_.event_time_ns, is_bad_book ? kEmptyQuote : quote);
      update.flags = is_trade ? 0 : last_flags;
      emit_update(receive_time_ns_, update);
    }
    if (is_trade) {
      Update update = make_trade(id, header_.event_time_ns, {tick.price, convert_size(tick.size)},
                                 {0, convert_side(tick.side), header_.publisher_id});
      update.flags = last_flags;
      emit_update(receive_time_ns_, update);
    }
  }

  // Only the levels that differ from the instrument's previous record.
  void decode_levels(Bytes record, std::uint32_t id, bool is_bad_book) {
    require_size(sizeof(TickRecord) + kLevelCount * kLevelSize);
    const auto [book, is_new] = books_.try_emplace(id);
    for (std::uint32_t index = 0; index < std::min(kLevelCount, user_kind_count_); ++index) {
      const Quote level = is_bad_book ? kEmptyQuote : load_level(record, index);
      if (std::exchange(book->second[index], level) == level && !is_new) continue;
      Update update = make_user_update(id, header_.event_time_ns, index, level);
      update.flags = 0;
      emit_update(receive_time_ns_, update);
    }
  }

  void decode_imbalance(Bytes record) {
    require_size(sizeof(ImbalanceRecord));
    const auto imbalance = read_unaligned<ImbalanceRecord>(record, 0);
    set_times(imbalance.receive_time_ns);
    const std::uint32_t id = resolve_id(Content::kImbalance);
    const std::uint32_t size = convert_size(imbalance.imbalance_size);
    if (!std::in_range<std::int32_t>(size))
      stream_.throw_error(fmt::format("total_imbalance_qty={} must be below 2^31", size));
    const ImbalanceValue value{imbalance.reference_price, imbalance.clearing_price, convert_size(imbalance.paired_size),
                               (imbalance.side == 'A' ? -1 : 1) * static_cast<std::int32_t>(size)};
    emit_update(receive_time_ns_, make_user_update(id, header_.event_time_ns, kImbalanceKindIndex, value));
  }

  void decode_status(Bytes record) {
    require_size(sizeof(StatusRecord));
    const auto status_record = read_unaligned<StatusRecord>(record, 0);
    set_times(status_record.receive_time_ns);
    const std::uint32_t id = resolve_id(Content::kStatus);
    if (const auto status = convert_status(status_record))
      emit_update(receive_time_ns_, make_status(id, header_.event_time_ns, *status));
  }

  // The gateway of a live session reports the records that it left out. Older ones have no code, only the text.
  void decode_error(Bytes record) {
    constexpr std::size_t kCodeOffset = 318;
    constexpr std::uint8_t kSkippedRecordsAfterSlowReading = 7;
    constexpr std::uint8_t kReplayDataAgedOut = 8;
    const auto code = record.size() > kCodeOffset ? read_unaligned<std::uint8_t>(record, kCodeOffset) : 0;
    const std::string text = parse_dbn_symbol(record.subspan(sizeof(RecordHeader)));
    if (code != kSkippedRecordsAfterSlowReading && code != kReplayDataAgedOut &&
        strcasestr(text.c_str(), "skip") == nullptr)
      return;
    set_times(-1);
    symbols_.invalidate_definitions();
    books_.clear();
    has_feed_gap_ = true;
    emit_update(receive_time_ns_, make_feed_gap(header_.event_time_ns));
  }

  // Either time stands in for the other if that is undefined.
  void set_times(std::int64_t receive_time_ns) {
    if (receive_time_ns < 0) receive_time_ns = header_.event_time_ns;
    if (receive_time_ns >= 0) receive_time_ns_ = receive_time_ns;
    if (header_.event_time_ns < 0) header_.event_time_ns = receive_time_ns_;
  }

  void name_instrument(Bytes record, std::size_t symbol_offset) {
    require_size(symbol_offset + metadata_.symbol_width);
    std::string symbol = parse_dbn_symbol(record.subspan(symbol_offset, metadata_.symbol_width));
    if (symbol.empty()) return;
    record_symbols_[header_.instrument_id] = {std::move(symbol),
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
      stream_.throw_error(
          fmt::format("the file has more symbols than max_instruments={}", symbols_.get_max_instruments()));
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
    Binding& binding = bindings_[std::uint64_t{header_.publisher_id} << 32U | header_.instrument_id];
    if (binding.day == day && binding.naming_count == naming_count_) return binding;
    const std::string name = find_name(day);
    DbnContract& contract = router_->get_contract(name, header_.instrument_id);
    const auto make_symbol = [&](const std::string& suffix) {
      return Symbol::parse(name + suffix).value_or(Symbol::parse(contract.short_name + suffix).value_or(Symbol{}));
    };
    binding = {&contract, make_symbol(""), make_symbol(fmt::format("@{}", header_.publisher_id)), day, naming_count_};
    return binding;
  }

  // A record's symbol holds until the metadata maps the id anew.
  std::string find_name(std::int64_t day) const {
    const auto named = record_symbols_.find(header_.instrument_id);
    const DbnSymbolInterval* const interval = metadata_.find_interval(header_.instrument_id, day);
    if (named == record_symbols_.end())
      return interval != nullptr ? interval->symbol : std::to_string(header_.instrument_id);
    const bool is_mapped_anew =
        interval != nullptr && interval->begin_day > named->second.day && interval->begin_day <= day;
    return is_mapped_anew ? interval->symbol : named->second.symbol;
  }

  bool is_consolidated() const {
    return (header_.type >= RecordType::kConsolidatedMbp1 && header_.type <= RecordType::kConsolidatedTbbo) ||
           is_consolidated_publisher(header_.publisher_id);
  }

  void require_size(std::size_t size) const {
    if (get_record_size() >= size) return;
    stream_.throw_error(fmt::format("a record of rtype {:#04x} has {} bytes, but needs at least {}",
                                    static_cast<int>(header_.type), get_record_size(), size));
  }

  std::size_t get_record_size() const { return std::size_t{4} * header_.word_count; }

  ByteStream stream_;
  DbnMetadata metadata_;
  std::shared_ptr<DbnSymbolRouter> router_;
  SymbolIndex symbols_;
  std::uint32_t user_kind_count_;
  std::unordered_map<std::uint32_t, std::array<Quote, kLevelCount>> books_;  // By dense id.
  std::unordered_map<std::uint32_t, RecordSymbol> record_symbols_;
  std::uint64_t naming_count_ = 0;
  bool has_feed_gap_ = false;
  std::unordered_map<std::uint64_t, Binding> bindings_;
  std::optional<std::uint8_t> skipped_type_;
  RecordHeader header_{};  // Of the current record.
  std::int64_t receive_time_ns_ = 0;
};

}  // namespace

std::unique_ptr<Trace> open_dbn_trace(ByteStream stream, const FileOptions& options,
                                      std::shared_ptr<DbnSymbolRouter> router) {
  return std::make_unique<DbnTrace>(std::move(stream), options, std::move(router));
}

}  // namespace furlong
