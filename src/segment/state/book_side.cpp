#include "segment/state/book_side.hpp"

namespace furlong::detail {
namespace {

#if defined(FURLONG_HAS_LINE_GROUPS)
[[FURLONG_AVX512, gnu::flatten]] void change_side(std::span<BookLevel> row, const Update& update) noexcept {
  const std::size_t depth = row.size() / 2;
  const std::span levels = row.subspan(get_side_index(depth, update.kind), depth);
  visit_book_side(levels, [&](auto& side) {
    side.apply_update(update);
    side.store_levels(levels.data());
  });
  row[0] = make_book_header(row[0], update);
}
#endif

}  // namespace

void apply_private_book_update(std::span<BookLevel> row, const Update& update) noexcept {
#if defined(FURLONG_HAS_LINE_GROUPS)
  if (is_level_kind(update.kind) && can_use_line_groups()) return change_side(row, update);
#endif
  apply_book_update(row, update, [](BookLevel& level, const BookLevel& value) { level = value; });
}

}  // namespace furlong::detail
