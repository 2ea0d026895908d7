#pragma once

#include <CLI/CLI.hpp>

namespace furlong {

// Each function adds one subcommand, whose callback runs it. A callback reports a failure by throwing: main prints a
// std::exception and exits with status 1, and exits silently with the status of a CLI::RuntimeError.

}  // namespace furlong
