#pragma once

#include <cstddef>
#include <exception>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "furlong/furlong.h"
#include "furlong/update.hpp"

// Shared by the two libraries of the C API. layout.cpp asserts that the C and C++ types match.
namespace furlong::c_api {

// Copies `source` into `text`, truncated to text_size bytes with the NUL.
inline const char* copy_text(std::string_view source, char* text, std::size_t text_size) noexcept {
  if (text_size > 0) text[source.copy(text, text_size - 1)] = '\0';
  return text;
}

[[nodiscard]] inline std::string get_optional_text(const char* text) { return text != nullptr ? text : ""; }

[[nodiscard]] inline std::string get_required_text(const char* text, const std::string& parameter_name) {
  if (text == nullptr) throw std::invalid_argument(parameter_name + " is NULL");
  return text;
}

// The layouts are equal, and only the caller's code writes through the C type.
[[nodiscard]] inline std::span<const Update> view_updates(const FurlongUpdate* updates,
                                                          std::size_t update_count) noexcept {
  return {reinterpret_cast<const Update*>(updates), update_count};
}

// Returns the result of `function`, or a zero result with the message of its exception in `error`.
template <typename Function>
auto catch_error(FurlongError* error, Function function) noexcept -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& exception) {
    if (error != nullptr) copy_text(exception.what(), error->message, sizeof(error->message));
    return {};
  }
}

// Returns a new Handle that wraps the result of `create`, or nullptr with the message of its exception in `error`.
template <typename Handle, typename Function>
Handle* create_handle(FurlongError* error, Function create) noexcept {
  // NOLINTNEXTLINE(bugprone-unhandled-exception-at-new): catch_error handles it.
  return catch_error(error, [&] { return new Handle{create()}; });
}

}  // namespace furlong::c_api
