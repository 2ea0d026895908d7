#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>

#include "config/config_values.hpp"

namespace furlong {

// Adds an option whose value is written like a duration in the configuration file.
inline CLI::Option* add_duration_option(CLI::App& command, const std::string& name, std::int64_t& value_ns,
                                        const std::string& help, std::int64_t min_ns = 0) {
  const auto store_value = [&value_ns, min_ns](const std::string& text) {
    value_ns = parse_duration_ns(text).value_or(-1);
    if (value_ns >= min_ns) return;
    throw CLI::ValidationError(
        "\"" + escape_text(text) + "\"",
        "expected a duration of at least " + format_duration(min_ns) + " with the unit ns, us, ms or s");
  };
  CLI::Option* option = command.add_option(name, help)->each(store_value)->type_name("DURATION");
  return value_ns != 0 ? option->default_str(format_duration(value_ns)) : option;
}

}  // namespace furlong
