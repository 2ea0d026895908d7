#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "feed/escaped_literal.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/csv_rows.hpp"
#include "feed/files/decimal.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t kMaxQuotedSize = 60;

// Ignores letter case, and takes a space or a hyphen for an underscore.
bool is_name(std::string_view text, std::string_view name) {
  return std::ranges::equal(text, name, {}, [](char character) {
    if (character == ' ' || character == '-') return '_';
    return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
  });
}

std::string quote_text(std::string_view text) {
  return format_escaped_literal(text.substr(0, kMaxQuotedSize)) + (text.size() > kMaxQuotedSize ? "..." : "");
}

class CsvTrace final : public BufferedTrace {
 public:
  CsvTrace(const InputFile& file, std::uint32_t max_instruments) : rows_(file), symbols_(max_instruments) {
    if (file.starts_with("\xFF\xFE") || file.starts_with("\xFE\xFF"))
      file.throw_error("the file is UTF-16; save it as UTF-8");
    if (file.starts_with("\x1F\x8B") || file.starts_with("PK\x03\x04"))
      file.throw_error("the file is a gzip or ZIP archive; decompress it, or save the spreadsheet as CSV");
    if (!rows_.read_row()) file.throw_error("the file has no header row");
    read_header();
  }

 private:
  void read_header() {
    header_size_ = rows_.get_field_count();
    for (std::size_t index = 0; index < header_size_; ++index) {
      const std::string_view text = rows_.get_field(index);
      const auto* const name = std::ranges::find_if(kCsvColumnNames, [&](auto known) { return is_name(text, known); });
      if (name == kCsvColumnNames.end()) {
        if (!text.empty()) unknown_column_ = quote_text(text);
        continue;
      }
      auto& field_index = field_indexes_[static_cast<std::size_t>(name - kCsvColumnNames.begin())];
      if (field_index) rows_.throw_error(index, fmt::format("the header names {} twice", *name));
      field_index = index;
    }
    for (const CsvColumn column : {CsvColumn::kTime, CsvColumn::kSymbol, CsvColumn::kKind}) {
      if (get_index(column)) continue;
      rows_.throw_error(
          0, fmt::format("the first row, which starts with {}, has no column named {}; a feed CSV starts with a "
                         "header row such as time_ns,symbol,kind,price,size and has no title above it",
                         quote_text(rows_.get_field(0)), get_column_name(column)));
    }
  }

  bool decode_next() override {
    if (!rows_.read_row()) return false;
    validate_field_count();
    const std::int64_t time_ns = parse_integer(CsvColumn::kTime, -kMaxInteger, kMaxInteger);
    Update update = parse_update(time_ns);
    if (update.kind == UpdateKind::kFeedGap) {
      symbols_.invalidate_definitions();
    } else {
      update.instrument_id = define_symbol(time_ns);
    }
    emit_update(time_ns, update);
    return true;
  }

  // A short row may be a truncated one, and a long row may have a separator inside a number.
  void validate_field_count() const {
    const std::size_t count = rows_.get_field_count();
    if (count == header_size_) return;
    rows_.throw_error(std::min(count, header_size_),
                      fmt::format("the row has {} fields, but the header has {}", count, header_size_));
  }

  Update parse_update(std::int64_t time_ns) const {
    const std::string_view kind = get_text(CsvColumn::kKind);
    if (is_name(kind, "quote")) {
      const Price bid_price = parse_price(CsvColumn::kBidPrice);
      const std::uint32_t bid_size = parse_side_size(CsvColumn::kBidSize, bid_price);
      const Price ask_price = parse_price(CsvColumn::kAskPrice);
      return make_quote(0, time_ns, {bid_price, ask_price, bid_size, parse_side_size(CsvColumn::kAskSize, ask_price)});
    }
    if (is_name(kind, "trade")) {
      const Price price = parse_price(CsvColumn::kPrice);
      if (price == kNoPrice) throw_value_error(CsvColumn::kPrice, "a trade needs a price");
      return make_trade(0, time_ns, {price, parse_size(CsvColumn::kSize)});
    }
    if (is_name(kind, "status")) return make_status(0, time_ns, parse_status());
    if (is_name(kind, "trade_summary")) {
      return make_trade_summary(
          0, time_ns, {{parse_price(CsvColumn::kPrice), parse_size(CsvColumn::kSize)}, parse_size(CsvColumn::kVolume)});
    }
    if (is_name(kind, "feed_gap")) return make_feed_gap(time_ns);
    throw_value_error(CsvColumn::kKind, "expected quote, trade, status, trade_summary or feed_gap");
  }

  // Emits a definition at a symbol's first row, and at its first row after each feed gap.
  std::uint32_t define_symbol(std::int64_t time_ns) {
    std::string_view text = get_text(CsvColumn::kSymbol);
    if (text.size() > 1 && text[0] == '\'' && kCsvGuardedCharacters.find(text[1]) != std::string_view::npos)
      text.remove_prefix(1);
    const auto symbol = Symbol::parse(text);
    if (!symbol) throw_value_error(CsvColumn::kSymbol, "expected 1 to 24 bytes without NUL");
    const auto entry = symbols_.find_or_add(*symbol);
    if (!entry) {
      throw_value_error(CsvColumn::kSymbol, fmt::format("the file has more symbols than max_instruments={}",
                                                        symbols_.get_max_instruments()));
    }
    if (entry->needs_definition) emit_update(time_ns, make_definition(entry->instrument_id, time_ns, *symbol));
    return entry->instrument_id;
  }

  Price parse_price(CsvColumn column) const {
    const std::string_view text = get_text(column);
    if (text.empty()) return kNoPrice;
    const Price price = parse_decimal(text, 9).value_or(kNoPrice);
    if (price == kNoPrice) {
      throw_value_error(column,
                        "expected a decimal such as 101.25, with no digit grouping, at most 9 decimal places and a "
                        "magnitude below 9223372036");
    }
    return price;
  }

  // An exponent is refused, because a spreadsheet that writes 1.38112E+18 has dropped digits.
  std::int64_t parse_integer(CsvColumn column, std::int64_t minimum, std::int64_t maximum) const {
    const std::string_view text = get_text(column);
    const auto value = parse_decimal(text, 0);
    if (!value || *value < minimum || *value > maximum || !is_plain_integer(text)) {
      throw_value_error(column, fmt::format("expected an integer from {} to {}, with no exponent or digit grouping",
                                            minimum, maximum));
    }
    return *value;
  }

  // "100.0" is 100, but "1.000" may be a thousand.
  static bool is_plain_integer(std::string_view text) {
    return std::ranges::none_of(text, [](char value) { return value == 'e' || value == 'E'; }) &&
           !text.ends_with(".000");
  }

  std::uint64_t parse_size(CsvColumn column) const {
    return static_cast<std::uint64_t>(parse_integer(column, 0, kMaxInteger));
  }

  std::uint32_t parse_side_size(CsvColumn column, Price price) const {
    if (price == kNoPrice && get_text(column).empty()) return 0;
    return static_cast<std::uint32_t>(parse_integer(column, 0, std::numeric_limits<std::uint32_t>::max()));
  }

  TradingStatus parse_status() const {
    for (std::uint8_t value = 0; value <= static_cast<std::uint8_t>(TradingStatus::kClosed); ++value) {
      if (is_name(get_text(CsvColumn::kStatus), get_name(TradingStatus{value}))) return TradingStatus{value};
    }
    throw_value_error(CsvColumn::kStatus, "expected unspecified, pre_open, auction, trading, halted or closed");
  }

  // A missing column is empty, unless the header has an unknown name, which may be its misspelling.
  std::string_view get_text(CsvColumn column) const {
    if (const auto index = get_index(column)) return rows_.get_field(*index);
    if (!unknown_column_.empty()) throw_missing_column(column);
    return {};
  }

  [[noreturn]] void throw_missing_column(CsvColumn column) const {
    rows_.throw_error(
        get_index(CsvColumn::kKind).value_or(0),
        fmt::format("this row needs the column {}, which the header lacks{}", get_column_name(column),
                    unknown_column_.empty() ? "" : "; the header has the unknown column " + unknown_column_));
  }

  [[noreturn]] void throw_value_error(CsvColumn column, std::string_view rule) const {
    const auto index = get_index(column);
    if (!index) throw_missing_column(column);
    rows_.throw_error(*index,
                      fmt::format("{}={}: {}", get_column_name(column), quote_text(rows_.get_field(*index)), rule));
  }

  std::optional<std::size_t> get_index(CsvColumn column) const {
    return field_indexes_[static_cast<std::size_t>(column)];
  }
  static std::string_view get_column_name(CsvColumn column) {
    return kCsvColumnNames[static_cast<std::size_t>(column)];
  }

  CsvRows rows_;
  SymbolIndex symbols_;
  std::size_t header_size_ = 0;
  std::array<std::optional<std::size_t>, kCsvColumnNames.size()> field_indexes_;
  std::string unknown_column_;
};

}  // namespace

std::unique_ptr<Trace> open_csv_trace(const InputFile& file, std::uint32_t max_instruments) {
  return std::make_unique<CsvTrace>(file, max_instruments);
}

}  // namespace furlong
