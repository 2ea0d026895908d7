#pragma once

#include "config/config_table.hpp"
#include "feed/feed_config.hpp"

namespace furlong {

[[nodiscard]] FeedConfig read_feed(ConfigTable table, std::uint32_t max_instruments);

// Whether `table` has source = "linked", with which it ignores the keys of a feed that it inherits.
[[nodiscard]] bool is_linked_feed(ConfigTable table);

}  // namespace furlong
