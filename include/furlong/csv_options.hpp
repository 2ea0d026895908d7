#pragma once

#include <string>

namespace furlong {

// How to read a feed CSV. See docs/feeds.md.
struct CsvOptions {
  double size_scale = 1;  // A power of ten from 1e-9 to 1e18 that turns each size and volume into an integer.
  std::string symbol;     // For a file without a symbol column.
  // Plays the rows in file order even if their times decrease, which is otherwise an error.
  bool keep_row_order = false;
};

}  // namespace furlong
