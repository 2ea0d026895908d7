#include "furlong/update.hpp"

#include "core/enum_name.hpp"

namespace furlong {

std::string format_price(Price price) {
  if (price == kNoPrice) return {};
  constexpr auto kScale = static_cast<std::uint64_t>(kPriceScale);
  const std::uint64_t magnitude = price < 0 ? 0 - static_cast<std::uint64_t>(price) : static_cast<std::uint64_t>(price);
  std::string text = (price < 0 ? "-" : "") + std::to_string(magnitude / kScale);
  if (magnitude % kScale == 0) return text;
  std::string fraction = std::to_string(kScale + magnitude % kScale);  // The leading 1 preserves leading zeros.
  fraction.front() = '.';
  fraction.erase(fraction.find_last_not_of('0') + 1);
  return text + fraction;
}

std::string_view get_name(TradingStatus status) noexcept {
  return select_name(status, {"unspecified", "pre_open", "auction", "trading", "halted", "closed"});
}

}  // namespace furlong
