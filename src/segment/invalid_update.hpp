#pragma once

#include <optional>

#include "furlong/instrument_state.hpp"

namespace furlong {

// The update that stands for an invalid one, and invalidates what that could have changed.
[[nodiscard]] inline Update make_replacement(const Update& update, std::uint32_t max_instruments,
                                             bool has_books = true) noexcept {
  // Bytes after a symbol's NUL leave no doubt about what was meant.
  const std::optional<Symbol> symbol =
      update.kind == UpdateKind::kDefinition ? Symbol::parse(update.symbol.get_text()) : std::nullopt;
  if (symbol && update.instrument_id < max_instruments) {
    Update definition = update;
    definition.symbol = *symbol;
    return definition;
  }
  if (update.instrument_id < max_instruments && is_book_kind(update.kind))
    return make_invalidation(update.instrument_id, update.source_time_ns, has_books ? kBookValid : 0);
  if (update.instrument_id < max_instruments && !is_user_kind(update.kind)) {
    return make_invalidation(update.instrument_id, update.source_time_ns,
                             update.kind == UpdateKind::kStatus ? kStatusValid : kAllFieldsValid);
  }
  // No state has that id or kind, but the symbol of a definition may be moving there.
  Update replacement = make_invalidation(0, update.source_time_ns, 0);
  if (symbol) {
    replacement.flags |= detail::kBySymbolFlag;
    replacement.symbol = *symbol;
  }
  return replacement;
}

}  // namespace furlong
