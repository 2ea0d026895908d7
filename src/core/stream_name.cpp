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

}  // namespace furlong
