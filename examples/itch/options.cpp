#include "options.hpp"

#include <cstdlib>

#include "fields.hpp"

namespace itch {
namespace {

std::string read_credential(const std::string& variable_name, std::size_t max_size) {
  const char* const value = std::getenv(variable_name.c_str());
  if (value == nullptr || std::string_view(value).size() > max_size) {
    throw std::runtime_error("set " + variable_name + " to at most " + std::to_string(max_size) + " bytes");
  }
  return value;
}

void set_option(Options& options, std::string_view name, std::string_view value) {
  if (name == "--host") {
    options.publisher.host = value;
  } else if (name == "--line-a" || name == "--line-b") {
    options.lines.push_back(parse_endpoint(name, value));
  } else if (name == "--local-address") {
    options.local_address = parse_address(name, value);
  } else if (name == "--request-server") {
    options.request_server = parse_endpoint(name, value);
  } else if (name == "--snapshot-server") {
    options.snapshot_server = {parse_endpoint(name, value), read_credential("GLIMPSE_USERNAME", 6),
                               read_credential("GLIMPSE_PASSWORD", 10)};
  } else if (name == "--time-zone") {
    options.time_zone = value;
  } else {
    throw std::runtime_error("unknown option " + std::string(name));
  }
}

}  // namespace

Options parse_options(std::span<char* const> arguments) {
  Options options;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string argument = arguments[index];
    if (argument == "--sleep") {
      options.sleeps = true;
    } else if (!argument.starts_with('-') && options.publisher.config_path.empty()) {
      options.publisher.config_path = argument;
    } else {
      set_option(options, argument, ++index < arguments.size() ? arguments[index] : "");
    }
  }
  if (options.publisher.config_path.empty() || options.lines.empty() || options.local_address.s_addr == INADDR_ANY ||
      options.request_server.sin_port == 0) {
    throw std::runtime_error("CONFIG, --line-a, --local-address and --request-server are required");
  }
  return options;
}

}  // namespace itch
