// The field types of ITCH, MoldUDP64 and SoupBinTCP: big-endian integers, and text that is padded with spaces.
#pragma once

#include <charconv>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace itch {

// Throws std::runtime_error if `bytes` ends before the field does.
inline std::string_view read_bytes(std::string_view bytes, std::size_t offset, std::size_t size) {
  if (offset + size > bytes.size()) {
    throw std::runtime_error("truncated message: size=" + std::to_string(bytes.size()) + ", expected at least " +
                             std::to_string(offset + size));
  }
  return bytes.substr(offset, size);
}

inline char read_code(std::string_view bytes, std::size_t offset) { return read_bytes(bytes, offset, 1).front(); }

inline std::uint64_t read_integer(std::string_view bytes, std::size_t offset, std::size_t size) {
  std::uint64_t value = 0;
  for (const char byte : read_bytes(bytes, offset, size)) value = value << 8U | static_cast<unsigned char>(byte);
  return value;
}

// Without the padding on either side.
inline std::string_view read_text(std::string_view bytes, std::size_t offset, std::size_t size) {
  std::string_view text = read_bytes(bytes, offset, size);
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

// Throws std::runtime_error, with `name`, unless `text` is a decimal number from 1 to max_value.
inline std::uint64_t parse_decimal(std::string_view name, std::string_view text, std::uint64_t max_value) {
  std::uint64_t value = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value).ptr != end || value == 0 || value > max_value) {
    throw std::runtime_error(std::string(name) + "=\"" + std::string(text) + "\": expected an integer from 1 to " +
                             std::to_string(max_value));
  }
  return value;
}

// An ITCH message's time, in nanoseconds since the exchange's midnight.
inline std::int64_t read_timestamp_ns(std::string_view message) {
  return static_cast<std::int64_t>(read_integer(message, 5, 6));
}

inline std::string encode_integer(std::uint64_t value, std::size_t size) {
  std::string bytes(size, '\0');
  for (std::size_t index = size; index-- > 0; value >>= 8U) bytes[index] = static_cast<char>(value);
  return bytes;
}

}  // namespace itch
