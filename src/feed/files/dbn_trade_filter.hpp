#pragma once

#include <cstdint>
#include <map>

#include "feed/files/dbn_reader.hpp"
#include "furlong/clock.hpp"
#include "furlong/update.hpp"

namespace furlong {

// Recognizes a trade that several files or schemas report. Equal trades of one origin are distinct fills, so a trade
// counts as often as the origin that has it most often.
class DbnTradeFilter {
 public:
  // A trade is remembered for at least this long. A live session's schemas are not exactly in time order.
  static constexpr std::int64_t kRetentionNs = kSecondNs;

  struct Key {
    std::int64_t receive_time_ns;
    std::int64_t event_time_ns;
    Price price;
    std::uint32_t size;
    std::uint32_t contract_index;
    std::uint16_t publisher_id;
    friend auto operator<=>(const Key&, const Key&) = default;
  };

  struct Origin {
    std::uint32_t input_index;
    std::uint32_t section_index;
    DbnRecordType type;
    friend auto operator<=>(const Origin&, const Origin&) = default;
  };

  struct Result {
    bool is_new_trade;
    bool is_new_book;          // The book precedes the trade, so its repetition could replace a later book.
    bool is_repeated = false;  // The origin had an equal record with the same venue sequence.
  };

  // Trades with different venue sequences are distinct. 0: the record has none.
  [[nodiscard]] Result add_trade(const Key& key, std::uint32_t venue_sequence, const Origin& origin, bool has_book);

 private:
  struct Report {
    Origin origin;
    std::uint32_t venue_sequence;
    bool has_book;
    std::uint64_t trade_count = 0;
  };

  std::multimap<Key, Report> reports_;
};

}  // namespace furlong
