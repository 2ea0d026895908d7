#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <span>
#include <stdexcept>
#include <string>

#include "furlong/furlong.h"

// Reads the structs whose size the caller states, because it may be built for an earlier or a later release.
namespace furlong::c_api {

// What a size of 0 stands for. A release after 0.5 that adds a field must replace these by that field's offset.
inline constexpr std::size_t kDefaultOptionsSize = sizeof(FurlongSubscriberOptions);
inline constexpr std::size_t kDefaultHandlerSize = sizeof(FurlongHandler);

// Copies source_size bytes to the zeroed `result`. False if a byte beyond sizeof(Struct) is set.
template <typename Struct>
[[nodiscard]] bool copy_struct(const Struct* source, std::size_t source_size, Struct& result) noexcept {
  if (source_size == sizeof(Struct)) [[likely]] {
    result = *source;
    return true;
  }
  const std::span bytes(reinterpret_cast<const unsigned char*>(source), source_size);
  const std::size_t known_size = std::min(source_size, sizeof(Struct));
  std::memcpy(&result, bytes.data(), known_size);
  return std::ranges::none_of(bytes.subspan(known_size), std::identity());
}

// Returns this release's form of `options`, with handler_size set. Throws std::invalid_argument.
[[nodiscard]] inline FurlongSubscriberOptions read_options(const FurlongSubscriberOptions* options) {
  if (options == nullptr) throw std::invalid_argument("options is NULL");
  // No address is this low, so a struct of release 0.4, which starts with `stream`, is always refused.
  constexpr std::size_t kMaxSize = 2048;
  const auto is_valid_size = [](std::size_t size) { return size <= kMaxSize && size % sizeof(void*) == 0; };
  const std::size_t struct_size = options->struct_size != 0 ? options->struct_size : kDefaultOptionsSize;
  const std::size_t handler_size = options->handler_size != 0 ? options->handler_size : kDefaultHandlerSize;
  const std::string sizes =
      ": struct_size=" + std::to_string(struct_size) + " handler_size=" + std::to_string(handler_size);
  if (!is_valid_size(struct_size) || !is_valid_size(handler_size) ||
      struct_size <= offsetof(FurlongSubscriberOptions, stream)) {
    throw std::invalid_argument("the options must start with their size and that of the handler" + sizes +
                                "; in a binding for release 0.4, put struct_size and handler_size before `stream`");
  }
  FurlongSubscriberOptions result{};
  if (!copy_struct(options, struct_size, result))
    throw std::invalid_argument("an option of a later release is set" + sizes);
  result.handler_size = handler_size;
  return result;
}

}  // namespace furlong::c_api
