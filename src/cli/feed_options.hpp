#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "feed/feed_config.hpp"

namespace furlong {

// An option whose value is a duration such as "1.5ms".
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 const std::function<void(std::int64_t)>& set_ns, const std::string& help);

// The generator's keys of the [feed] table. `config` must outlive `command`.
void add_generator_options(CLI::App& command, GeneratorConfig& config);

}  // namespace furlong
