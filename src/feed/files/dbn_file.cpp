#include "feed/files/dbn_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <exception>
#include <map>
#include <optional>
#include <queue>
#include <stdexcept>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "feed/files/dbn_books.hpp"
#include "feed/files/dbn_doubled_trades.hpp"
#include "feed/files/dbn_event_assembler.hpp"
#include "feed/files/dbn_records.hpp"
#include "feed/files/dbn_symbol_router.hpp"
#include "feed/files/dbn_trade_filter.hpp"
#include "feed/files/row_order.hpp"
#include "feed/files/symbol_index.hpp"
#include "furlong/clock.hpp"

namespace furlong {
namespace {

using namespace dbn;
using Bytes = std::span<const std::byte>;

constexpr std::int64_t kDayNs = 86'400 * kSecondNs;

class DbnTrace final : public BufferedTrace {
 public:
  DbnTrace(std::vector<DbnInput> inputs, const FileOptions& options)
      : inputs_(std::move(inputs)),
        sources_(inputs_.size()),
        symbols_(options.max_instruments),
        user_kind_count_(options.user_kind_count),
        book_depth_(options.book_depth),
        keeps_row_order_(options.csv.keep_row_order),
        report_warning_(options.report_warning) {
    for (std::size_t index = 0; index < inputs_.size(); ++index)
      order_.emplace(inputs_[index].stream ? 0 : scan_file(inputs_[index].file), INT64_MIN, index);
  }

 private:
  using Content = DbnContract::Content;
  using RecordEnd = DbnEventAssembler::RecordEnd;

  // One name of a publisher's instrument id.
  struct Binding {
    DbnContract* contract = nullptr;
    Symbol plain_symbol{};
    Symbol suffixed_symbol{};
  };

  // An id has several names if continuous symbols of one request are the same contract.
  struct BindingSet {
    std::vector<Binding> bindings;
    // They are resolved again when either has changed.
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
    std::unordered_map<std::uint64_t, BindingSet> bindings;
    std::optional<std::uint8_t> skipped_type;
    bool has_usable_record = false;
    bool has_late_record = false;
    bool has_reported_pair = false;
    bool has_unknown_orders = false;
    bool has_pending_gap = false;  // Its error record preceded every record with a time.
    std::unique_ptr<DbnDoubledTrades> doubled_trades;
    std::int64_t newest_time_ns = 0;
  };
  // Its ts_recv, its ts_event and its input's index. So no input's next event precedes the rest of an earlier one.
  using NextRecord = std::tuple<std::int64_t, std::int64_t, std::size_t>;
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
    if (source_->reader.read_record()) {
      if (!keeps_row_order_) check_order();
      return order_.emplace(source_->reader.get_time_ns(), source_->reader.get_header().event_time_ns, source_index_);
    }
    if (!source_->has_usable_record && source_->skipped_type == static_cast<std::uint8_t>(DbnRecordType::kImbalance))
      throw_error("the file has only imbalances, which need user_kind_count (--user-kind-count) of at least 11");
    if (!source_->has_usable_record && source_->skipped_type == static_cast<std::uint8_t>(DbnRecordType::kMbo))
      throw_error("the file has only MBO records, which need a book_depth (--book-depth) of at least 1");
    if (!source_->has_usable_record && source_->skipped_type) {
      throw_error(
          fmt::format("the file has no quote, trade, status or definition record (it has rtype {:#04x}); use the "
                      "schema mbp-1, tbbo, trades, status or definition",
                      *source_->skipped_type));
    }
    sources_[source_index_].reset();
    source_ = nullptr;
  }

  // With the limits of a CSV. A definition has no value, and a live session repeats it with its original time.
  void check_order() {
    const DbnReader& reader = source_->reader;
    if (!reader.has_own_time() || reader.get_header().type == DbnRecordType::kDefinition) return;
    source_->newest_time_ns = std::max(source_->newest_time_ns, reader.get_time_ns());
    const std::int64_t lateness_ns = source_->newest_time_ns - reader.get_time_ns();
    const bool is_unsorted = lateness_ns > RowOrderChecker::kMaxLatenessNs;
    if (lateness_ns <= RowOrderChecker::kMaxJitterNs || (std::exchange(source_->has_late_record, true) && !is_unsorted))
      return;
    const std::string cause =
        fmt::format("{}: byte {}: the ts_recv of an earlier record is {} ms newer", inputs_[source_index_].file.name,
                    reader.get_stream().get_offset(), lateness_ns / kMillisecondNs);
    if (is_unsorted)
      throw OrderError(cause + "; sort the records by ts_recv, or set keep_row_order (--keep-row-order)");
    report_warning_(cause + "; such records play in file order, at once");
  }

  // An error is thrown after the updates before it have been read.
  bool decode_next() override {
    if (error_) std::rethrow_exception(error_);
    try {
      if (decode_next_record()) {
        events_.emit_ended_events(receive_time_ns_);
        return true;
      }
    } catch (const std::runtime_error&) {
      error_ = std::current_exception();
    }
    events_.emit_all_events(error_ != nullptr);
    return error_ != nullptr;
  }

  bool decode_next_record() {
    if (source_ != nullptr) advance_source();
    if (order_.empty()) return false;
    const std::int64_t previous_time_ns = receive_time_ns_;
    std::tie(receive_time_ns_, std::ignore, source_index_) = order_.top();
    order_.pop();
    if (receive_time_ns_ != previous_time_ns)
      is_time_shared_ = !order_.empty() && std::get<0>(order_.top()) == receive_time_ns_;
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
    publisher_id_ = has_consolidated_type()
                        ? find_consolidated_publisher(reader.get_metadata().dataset, header_.publisher_id)
                        : header_.publisher_id;
    if (header_.event_time_ns < 0) header_.event_time_ns = receive_time_ns_;
    emit_pending_gap();
    binding_count_ = 1;  // get_binding raises it.
    for (binding_index_ = 0; binding_index_ < binding_count_; ++binding_index_) convert_record(reader);
  }

  void convert_record(const DbnReader& reader) {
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
      case kMbo:
        if (book_depth_ != 0) return decode_order();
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
    // A snapshot repeats a record from before the file's start.
    const bool has_trade =
        may_trade && tick.action == 'T' && tick.price != kNoPrice && (tick.flags & TickRecord::kSnapshotFlag) == 0;
    const auto [is_new_trade, is_new_book, is_repeated] =
        has_trade ? filter_trade(tick, has_book) : DbnTradeFilter::Result{false, true};
    const Quote quote = has_book ? load_level(record, 0) : kEmptyQuote;
    // A venue that only reports trades has an empty book in every record.
    const bool has_prices = quote.bid_price != kNoPrice || quote.ask_price != kNoPrice;
    const std::uint32_t id = resolve_id(has_prices ? Content::kBook : Content::kOther);
    // A trade without a book does not show where its event ends, but a copy in another file or schema may.
    const bool may_have_copy = is_time_shared_ || source_->reader.get_metadata().has_mixed_schemas;
    const bool is_event_record =
        may_trade && (has_book || may_have_copy) && (has_prices || !events_.has_foreign_event(id, publisher_id_));
    if (is_event_record) begin_event_record(id);
    if (has_prices || (has_book && !get_binding().contract->has_foreign_book(publisher_id_))) {
      const bool is_bad_book = (tick.flags & TickRecord::kBadBookFlag) != 0;
      if (header_.type == DbnRecordType::kMbp10 && user_kind_count_ != 0) decode_levels(id, is_bad_book);
      if (header_.type == DbnRecordType::kMbp10 && book_depth_ != 0 && is_new_book) {
        const Bytes levels = source_->reader.get_record(sizeof(TickRecord) + kLevelCount * kLevelSize);
        emit_book(id, is_bad_book ? std::nullopt : load_book(levels, book_depth_, header_.event_time_ns), 0);
      }
      if (is_new_book) add_update(make_quote(id, header_.event_time_ns, is_bad_book ? kEmptyQuote : quote));
    }
    if (is_new_trade) emit_trade(id, tick);
    if (is_event_record) end_event_record(has_book && (tick.flags & TickRecord::kLastFlag) != 0, RecordEnd::kUnmarked);
  }

  void begin_event_record(std::uint32_t id) {
    events_.begin_record({id, publisher_id_, receive_time_ns_, header_.event_time_ns});
  }
  // The merge passes the records with equal times input by input.
  void end_event_record(bool is_last, RecordEnd end_without_flag) {
    const RecordEnd flagged_end = is_time_shared_ ? RecordEnd::kLastCopy : RecordEnd::kLast;
    events_.end_record(is_last ? flagged_end : end_without_flag);
  }
  void add_update(const Update& update) { events_.add_update(receive_time_ns_, update); }

  void emit_trade(std::uint32_t id, const TickRecord& tick) {
    const Update update = make_trade(id, header_.event_time_ns, {tick.price, convert_size(tick.size)},
                                     {0, convert_side(tick.side), header_.publisher_id});
    get_binding().contract->record_update(publisher_id_, update, gap_count_);
    add_update(update);
  }

  // The book and the quote change at the last record of an event.
  void decode_order() {
    const auto record = load_record<OrderRecord>();
    const std::uint32_t id = resolve_id(Content::kBook);
    OrderTracker& orders = orders_[std::uint64_t{publisher_id_} << 32U | get_binding().contract->index];
    const bool is_applied = orders.apply_record(record);
    if (!is_applied && !std::exchange(source_->has_unknown_orders, true)) {
      report_warning_(fmt::format(
          "{}: byte {}: instrument_id={} has no snapshot before this record, or the record is flagged as bad or "
          "contradicts its orders; such an instrument has no quote and no book until its next snapshot or clear",
          inputs_[source_index_].file.name, source_->reader.get_stream().get_offset(), header_.instrument_id));
    }
    begin_event_record(id);
    const bool is_last = (record.flags & TickRecord::kLastFlag) != 0;
    if (record.action == 'T' && record.price != kNoPrice && (record.flags & TickRecord::kSnapshotFlag) == 0) {
      const TickRecord tick{
          .price = record.price, .size = record.size, .side = record.side, .venue_sequence = record.venue_sequence};
      if (filter_trade(tick, orders.has_book()).is_new_trade) emit_trade(id, tick);
    }
    if (is_last || !is_applied) emit_book(id, orders.get_book(book_depth_, header_.event_time_ns), kQuoteValid);
    end_event_record(is_last, RecordEnd::kContinues);
  }

  // Emits what differs from the id's last book. With quote_field, that includes the quote.
  void emit_book(std::uint32_t id, const std::optional<Book>& book, std::uint8_t quote_field) {
    Book& previous = emitted_books_[id];
    if (book) {
      emit_book_changes(id, previous, *book, [&](const Update& update) {
        if (update.kind == UpdateKind::kBookReset)
          get_binding().contract->record_update(publisher_id_, update, gap_count_);
        add_update(update);
      });
      if (quote_field != 0 && (previous.depth != book->depth || get_best_quote(previous) != get_best_quote(*book)))
        add_update(make_quote(id, header_.event_time_ns, get_best_quote(*book)));
    } else if (previous.depth != 0) {
      add_update(make_invalidation(id, header_.event_time_ns, kBookValid | quote_field));
    }
    previous = book.value_or(Book{});
  }

  DbnTradeFilter::Result filter_trade(const TickRecord& tick, bool has_book) {
    const DbnContract& contract = *get_binding().contract;
    const bool is_doubled = has_doubled_trades();
    if (is_doubled && source_->doubled_trades->is_copy(source_->reader.get_stream().get_offset())) {
      report_pair();
      return {false, false};
    }
    const bool has_sequence = header_.type < DbnRecordType::kConsolidatedMbp1;
    DbnTradeFilter::Result result = trade_filter_.add_trade(
        {receive_time_ns_, header_.event_time_ns, tick.price, tick.size, contract.index, header_.publisher_id},
        has_sequence ? tick.venue_sequence : 0,
        {static_cast<std::uint32_t>(source_index_), source_->section_index, header_.type}, has_book);
    if (!result.is_repeated) return result;
    if (may_have_two_schemas() && !inputs_[source_index_].file.can_reopen()) report_pair();
    // The record can be TBBO's, with a book that MBP-1 has replaced. MBP-1 has a record for each change of the book.
    if (is_doubled) result.is_new_book = false;
    return result;
  }

  bool may_have_two_schemas() const {
    return source_->reader.get_metadata().has_mixed_schemas && header_.type == DbnRecordType::kMbp1;
  }

  // True if the file has the current instrument's trades twice.
  bool has_doubled_trades() {
    const InputFile& file = inputs_[source_index_].file;
    if (!may_have_two_schemas() || !file.can_reopen()) return false;
    if (!source_->doubled_trades) source_->doubled_trades = std::make_unique<DbnDoubledTrades>(file);
    return source_->doubled_trades->contains({source_->section_index, header_.instrument_id});
  }

  void report_pair() {
    if (std::exchange(source_->has_reported_pair, true)) return;
    const InputFile& file = inputs_[source_index_].file;
    const std::string cause = fmt::format(
        "instrument_id={} has a trade twice, as a capture of both MBP-1 and TBBO does", header_.instrument_id);
    if (!file.can_reopen()) file.throw_error(cause + "; read it from a file instead of a pipe, so that it is checked");
    report_warning_(fmt::format("{}: {}; so have most of its trades, so each pair counts once", file.name, cause));
  }

  // Only the levels that differ from the instrument's previous record.
  void decode_levels(std::uint32_t id, bool is_bad_book) {
    const Bytes record = source_->reader.get_record(sizeof(TickRecord) + kLevelCount * kLevelSize);
    const auto [book, is_new] = books_.try_emplace(id);
    for (std::uint32_t index = 0; index < std::min(kLevelCount, user_kind_count_); ++index) {
      const Quote level = is_bad_book ? kEmptyQuote : load_level(record, index);
      if (std::exchange(book->second[index], level) == level && !is_new) continue;
      emit_user_value(make_user_update(id, header_.event_time_ns, index, level));
    }
  }

  void decode_imbalance() {
    const auto imbalance = load_record<ImbalanceRecord>();
    const std::uint32_t id = resolve_id(Content::kImbalance);
    const std::uint32_t size = convert_size(imbalance.imbalance_size);
    if (!std::in_range<std::int32_t>(size)) throw_error(fmt::format("total_imbalance_qty={} must be below 2^31", size));
    const ImbalanceValue value{imbalance.reference_price, imbalance.clearing_price, convert_size(imbalance.paired_size),
                               (imbalance.side == 'A' ? -1 : 1) * static_cast<std::int32_t>(size)};
    emit_user_value(make_user_update(id, header_.event_time_ns, kImbalanceKindIndex, value));
  }

  void emit_user_value(const Update& update) {
    get_binding().contract->record_update(publisher_id_, update, gap_count_);
    add_update(update);
  }

  void decode_status() {
    const auto status_record = load_record<StatusRecord>();
    has_status_record_ = true;
    for (const std::uint32_t id : std::exchange(default_status_ids_, {}))
      add_update(make_invalidation(id, header_.event_time_ns, kStatusValid));
    const std::uint32_t id = resolve_id(Content::kStatus);
    const std::optional<TradingStatus> status = convert_status(status_record);
    if (!status) return;
    const Binding& binding = get_binding();
    const Update update = make_status(id, header_.event_time_ns, *status);
    binding.contract->record_update(publisher_id_, update, gap_count_);
    add_update(update);
    if (binding.contract->shares_status(publisher_id_))
      add_update(make_status(define_symbol(binding.plain_symbol), header_.event_time_ns, *status));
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
    source_->has_pending_gap = true;
    emit_pending_gap();
  }

  void emit_pending_gap() {
    if (receive_time_ns_ == 0 || !std::exchange(source_->has_pending_gap, false)) return;
    symbols_.invalidate_definitions();
    books_.clear();
    emitted_books_.clear();
    orders_.clear();
    ++gap_count_;
    default_status_ids_.clear();
    events_.emit_all_events(true);
    emit_update(receive_time_ns_, make_feed_gap(receive_time_ns_));
  }

  void name_instrument() {
    std::string symbol = source_->reader.parse_symbol();
    if (symbol.empty()) return;
    source_->record_symbols[header_.instrument_id] = {std::move(symbol),
                                                      std::max(receive_time_ns_, header_.event_time_ns) / kDayNs};
    ++naming_count_;
  }

  // The dense id of the current record's instrument.
  std::uint32_t resolve_id(Content content) {
    const Binding& binding = get_binding();
    DbnContract& contract = *binding.contract;
    const bool is_consolidated = has_consolidated_type() || is_consolidated_publisher(publisher_id_);
    const bool is_plain = contract.route_record(publisher_id_, is_consolidated, content, gap_count_);
    for (auto& [publisher_id, update] : contract.take_corrections()) {
      update.instrument_id = define_symbol(contract.make_symbol(publisher_id));
      books_.erase(update.instrument_id);  // Its next record states every level.
      if (update.kind == UpdateKind::kInvalidation && (update.invalid_fields & kBookValid) != 0)
        emitted_books_.erase(update.instrument_id);
      if (update.kind != UpdateKind::kTradeSummary) update.source_time_ns = header_.event_time_ns;
      add_update(update);
    }
    return define_symbol(is_plain ? binding.plain_symbol : binding.suffixed_symbol);
  }

  // Returns the dense id. A symbol is defined at its first use, and again after a feed gap.
  std::uint32_t define_symbol(const Symbol& symbol) {
    const auto entry = symbols_.find_or_add(symbol);
    if (!entry)
      throw_error(fmt::format("the file has more symbols than max_instruments={}", symbols_.get_max_instruments()));
    const std::uint32_t id = entry->instrument_id;
    if (!entry->needs_definition) return id;
    add_update(make_definition(id, header_.event_time_ns, symbol));
    // No price is fresh without a valid status, and inputs without status records would never give one.
    if (gap_count_ != 0 && !has_status_record_) {
      add_update(make_status(id, header_.event_time_ns, TradingStatus::kUnspecified));
      default_status_ids_.push_back(id);
    }
    return id;
  }

  const Binding& get_binding() {
    const std::int64_t day = receive_time_ns_ / kDayNs;
    BindingSet& set = source_->bindings[std::uint64_t{publisher_id_} << 32U | header_.instrument_id];
    if (set.day != day || set.naming_count != naming_count_) {
      set = {{}, day, naming_count_};
      for (const std::string& name : find_names(day)) {
        DbnContract& contract = router_.get_contract(name, header_.instrument_id);
        if (!Symbol::parse(name)) warn_of_numeric_symbol("a name of more than 24 bytes");
        set.bindings.push_back({&contract, contract.make_symbol(std::nullopt), contract.make_symbol(publisher_id_)});
      }
      source_->has_usable_record = true;
    }
    binding_count_ = set.bindings.size();
    return set.bindings[binding_index_];
  }

  // A record's symbol holds until the metadata maps the id anew. Another file's definition holds only for its day,
  // because many datasets assign their ids daily.
  std::vector<std::string> find_names(std::int64_t day) {
    const auto named = source_->record_symbols.find(header_.instrument_id);
    const DbnMetadata& metadata = source_->reader.get_metadata();
    const DbnSymbolInterval* const interval = metadata.find_interval(header_.instrument_id, day);
    if (named == source_->record_symbols.end()) {
      if (interval != nullptr) return metadata.find_symbols(header_.instrument_id, day);
      const auto definition = definitions_.find(get_definition_key(source_->reader));
      if (definition != definitions_.end() && !definition->second.empty()) return {definition->second};
      warn_of_numeric_symbol("no symbol mapping, and no definition of that UTC day in any input");
      return {std::to_string(header_.instrument_id)};
    }
    const bool is_mapped_anew =
        interval != nullptr && interval->begin_day > named->second.day && interval->begin_day <= day;
    return is_mapped_anew ? metadata.find_symbols(header_.instrument_id, day) : std::vector{named->second.symbol};
  }

  bool has_consolidated_type() const {
    return header_.type >= DbnRecordType::kConsolidatedMbp1 && header_.type <= DbnRecordType::kConsolidatedTbbo;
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
  std::uint32_t book_depth_;
  std::unordered_map<std::uint32_t, Book> emitted_books_;   // By dense id. Of depth 0 while it is invalid.
  std::unordered_map<std::uint64_t, OrderTracker> orders_;  // By publisher id and the contract's index.
  DbnEventAssembler events_{[this](std::int64_t time_ns, const Update& update) { emit_update(time_ns, update); }};
  std::exception_ptr error_;
  bool keeps_row_order_;
  std::function<void(std::string_view)> report_warning_;
  std::uint64_t naming_count_ = 0;
  std::uint64_t gap_count_ = 0;
  std::vector<std::uint32_t> default_status_ids_;  // Those that got a status without a record after the last feed gap.
  bool has_status_record_ = false;
  bool has_numeric_symbol_ = false;
  // Of the current record.
  std::size_t source_index_ = 0;
  Source* source_ = nullptr;
  std::size_t binding_index_ = 0;
  std::size_t binding_count_ = 0;
  DbnRecordHeader header_{};
  std::uint16_t publisher_id_ = 0;  // Whose book it belongs to. A consolidated trade's header names the trade's venue.
  std::int64_t receive_time_ns_ = 0;
  bool is_time_shared_ = false;  // Several inputs have a record at that time.
};

}  // namespace

std::unique_ptr<Trace> open_dbn_trace(std::vector<DbnInput> inputs, const FileOptions& options) {
  return std::make_unique<DbnTrace>(std::move(inputs), options);
}

}  // namespace furlong
