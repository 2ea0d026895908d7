#pragma once

#include <zstd.h>

#include <cstring>
#include <string>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

inline std::string compress_zstd(const std::string& bytes) {
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), 1));
  return compressed;
}

// Writes DBN files by byte offset, independently of the decoder's structs.
class DbnBuilder {
 public:
  static constexpr std::int64_t kTimeNs = 1'609'160'400'000'000'000;  // On 2020-12-28.

  struct Mapping {
    std::string input;
    std::uint32_t begin_date;
    std::uint32_t end_date;
    std::string output;
  };

  DbnBuilder(int version, const std::vector<Mapping>& mappings, std::uint8_t input_symbology = 1) : version_(version) {
    const std::size_t width = version == 1 ? 22 : 71;
    start_block(128);
    put_text(0, "DBN" + std::string(1, static_cast<char>(version)));
    put_value(version == 1 ? 58 : 50, input_symbology);
    if (version != 1) put_value(53, static_cast<std::uint16_t>(width));
    put_value(124, static_cast<std::uint32_t>(mappings.size()));
    for (const Mapping& mapping : mappings) {
      start_block(2 * width + 12);
      put_text(0, mapping.input);
      put_value(width, std::array<std::uint32_t, 3>{1, mapping.begin_date, mapping.end_date});
      put_text(width + 12, mapping.output);
    }
    if (version == 3) start_block((8 - bytes_.size() % 8) % 8);
    block_offset_ = 0;
    put_value(4, static_cast<std::uint32_t>(bytes_.size() - 8));
  }

  DbnBuilder& add_record(std::uint8_t type, std::size_t size, std::uint32_t id, std::int64_t event_time_ns = kTimeNs) {
    start_block(size);
    put_value(0, std::array<std::uint8_t, 4>{static_cast<std::uint8_t>(size / 4), type, 1, 0});
    put_value(4, id);
    return put_value(8, event_time_ns);
  }

  DbnBuilder& add_trade(std::uint32_t id, const Trade& trade, std::int64_t time_ns = kTimeNs) {
    return add_record(0x00, 48, id, time_ns).put_event('T', trade, 0x80, time_ns);
  }

  DbnBuilder& add_book(std::uint32_t id, char action, const Trade& event, const Quote& quote,
                       std::uint8_t flags = 0x80) {
    add_record(0x01, 80, id).put_event(action, event, flags, kTimeNs);
    return put_value(48, quote.bid_price)
        .put_value(56, quote.ask_price)
        .put_value(64, quote.bid_size)
        .put_value(68, quote.ask_size);
  }

  DbnBuilder& add_status(std::uint32_t id, std::uint16_t action, char is_trading) {
    return add_record(0x12, 40, id).put_value(16, kTimeNs).put_value(24, action).put_value(30, is_trading);
  }

  DbnBuilder& add_definition(std::uint32_t id, const std::string& symbol) {
    const std::array<std::size_t, 3> sizes{360, 400, 520};
    return add_record(0x13, sizes.at(version_ - 1), id)
        .put_value(16, kTimeNs)
        .put_text(version_ == 3 ? 238 : 200, symbol);
  }

  DbnBuilder& add_symbol_mapping(std::uint32_t id, const std::string& symbol) {
    return add_record(0x16, version_ == 1 ? 80 : 176, id).put_text(version_ == 1 ? 38 : 89, symbol);
  }

  DbnBuilder& put_publisher(std::uint16_t publisher_id) { return put_value(2, publisher_id); }

  // `offset` counts from the start of the last record.
  template <typename Value>
  DbnBuilder& put_value(std::size_t offset, const Value& value) {
    std::memcpy(&bytes_[block_offset_ + offset], &value, sizeof(value));
    return *this;
  }

  [[nodiscard]] const std::string& get_bytes() const { return bytes_; }

 private:
  void start_block(std::size_t size) {
    block_offset_ = bytes_.size();
    bytes_.resize(block_offset_ + size);
  }

  DbnBuilder& put_text(std::size_t offset, const std::string& text) {
    bytes_.replace(block_offset_ + offset, text.size(), text);
    return *this;
  }

  DbnBuilder& put_event(char action, const Trade& event, std::uint8_t flags, std::int64_t receive_time_ns) {
    put_value(16, event.price).put_value(24, static_cast<std::uint32_t>(event.size));
    return put_value(28, action).put_value(30, flags).put_value(32, receive_time_ns);
  }

  int version_;
  std::string bytes_;
  std::size_t block_offset_ = 0;
};

}  // namespace furlong
