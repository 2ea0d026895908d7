#include "furlong/events.hpp"

#include "core/enum_name.hpp"

namespace furlong {

std::string_view get_name(Status status) noexcept { return select_name(status, {"live", "stale", "blind"}); }

std::string_view get_name(GapCause cause) noexcept {
  return select_name(cause, {"lapped", "late", "host_recovery", "epoch_change", "feed_gap", "symbol_change"});
}

}  // namespace furlong
