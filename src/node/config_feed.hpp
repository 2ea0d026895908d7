#pragma once

#include "feed/feed_config.hpp"
#include "node/config_table.hpp"

namespace furlong {

[[nodiscard]] FeedConfig read_feed(ConfigTable table, std::uint32_t max_instruments);

}  // namespace furlong
