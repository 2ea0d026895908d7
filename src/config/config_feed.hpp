#pragma once

#include "config/config_table.hpp"
#include "feed/feed_config.hpp"

namespace furlong {

[[nodiscard]] FeedConfig read_feed(ConfigTable table, std::uint32_t max_instruments);

}  // namespace furlong
