#include "core/stream_name.hpp"

#include <stdexcept>
#include <string>

namespace furlong {

void validate_stream_name(std::string_view stream) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.";
  if (stream.empty() || stream.size() > 64 || stream.find_first_not_of(kAllowed) != std::string_view::npos) {
    throw std::invalid_argument("stream must be 1 to 64 letters, digits, '_', '-' or '.': stream=\"" +
                                std::string(stream) + "\"");
  }
}

std::string get_partition_name(std::string_view stream, std::uint32_t partition_index) {
  return std::string(stream) + "+" + std::to_string(partition_index);
}

std::string_view get_whole_stream_name(std::string_view name) noexcept {
  const std::size_t offset = name.find_last_not_of("0123456789");
  const bool has_index = offset != std::string_view::npos && name[offset] == '+' &&
                         (name.size() == offset + 2 || name.size() == offset + 3);
  return has_index ? name.substr(0, offset) : name;
}

void validate_segment_name(std::string_view name) { validate_stream_name(get_whole_stream_name(name)); }

}  // namespace furlong
