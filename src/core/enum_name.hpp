#pragma once

#include <cstddef>
#include <initializer_list>
#include <string_view>

namespace furlong {

// The name of an enumerator whose values count up from 0.
template <typename Enum>
[[nodiscard]] constexpr std::string_view select_name(Enum value,
                                                     std::initializer_list<std::string_view> names) noexcept {
  const auto index = static_cast<std::size_t>(value);
  return index < names.size() ? names.begin()[index] : "invalid";
}

}  // namespace furlong
