#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "furlong/update.hpp"

namespace furlong {

// Throws std::invalid_argument for bad text, and without is_filtered, because that subscription cannot change.
[[nodiscard]] inline Symbol parse_subscription_text(const char* parameter_name, std::string_view text,
                                                    bool is_filtered) {
  const std::optional<Symbol> symbol = Symbol::parse(text);
  if (symbol && is_filtered) return *symbol;
  const std::string name = parameter_name;
  const std::string value = ": " + name + "=\"" + std::string(text) + "\"";
  if (!symbol) throw std::invalid_argument("a " + name + " must be 1 to 24 bytes without NUL" + value);
  throw std::invalid_argument("a subscription to every instrument cannot change" + value +
                              "; set symbols, prefixes or starts_empty in the options");
}

}  // namespace furlong
