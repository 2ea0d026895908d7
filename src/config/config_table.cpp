#include "config/config_table.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <cctype>
#include <charconv>
#include <filesystem>
#include <sstream>

#include "config/config.hpp"
#include "config/config_values.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxNameLength = 48;

std::string format_value(const toml::node& node) {
  constexpr std::size_t kMaxShownElementCount = 8;
  if (const auto* text = node.as_string()) return fmt::format("\"{}\"", escape_text(text->get()));
  if (node.is_table()) return "{...}";
  if (const auto* array = node.as_array()) {
    std::vector<std::string> elements;
    for (const toml::node& element : *array) {
      if (elements.size() == kMaxShownElementCount) return fmt::format("[{}, ...]", fmt::join(elements, ", "));
      elements.push_back(format_value(element));
    }
    return fmt::format("[{}]", fmt::join(elements, ", "));
  }
  std::ostringstream stream;
  stream << toml::node_view(node);
  return stream.str();
}

std::optional<std::uint32_t> parse_address_of_kind(const std::string& text, AddressKind kind) {
  in_addr parsed{};
  if (inet_pton(AF_INET, text.c_str(), &parsed) != 1) return std::nullopt;
  const std::uint32_t address = ntohl(parsed.s_addr);
  const std::uint32_t first_byte = address >> 24U;
  if (kind == AddressKind::kUnicast && (first_byte == 0 || first_byte >= 224)) return std::nullopt;
  // 224.0.0.0/24 is reserved for routing protocols, and switches flood it to every port.
  if (kind == AddressKind::kMulticast && (!IN_MULTICAST(address) || address <= INADDR_MAX_LOCAL_GROUP)) {
    return std::nullopt;
  }
  return address;
}

bool is_alphanumeric(unsigned char character) { return character < 128 && std::isalnum(character) != 0; }
bool is_name_character(char character) {
  return is_alphanumeric(character) || character == '_' || character == '-' || character == '.';
}
bool is_plain_text(std::string_view text) {
  return !text.empty() && std::ranges::none_of(text, [](unsigned char byte) { return byte < ' ' || byte == 0x7F; });
}

}  // namespace

ConfigTable::ConfigTable(const toml::table& table, std::string path, std::string key_prefix)
    : layers_{{&table, std::move(key_prefix)}}, path_(std::move(path)) {}

void ConfigTable::inherit_keys(const ConfigTable& defaults) {
  layers_.insert(layers_.end(), defaults.layers_.begin(), defaults.layers_.end());
}

void ConfigTable::override_keys(const ConfigTable& overrides) {
  if (overrides.layers_.front().table->empty()) return;
  layers_.insert(layers_.begin(), overrides.layers_.front());
  ++own_layer_count_;
}

ConfigTable ConfigTable::get_own_keys() const {
  ConfigTable result = *this;
  result.layers_.resize(own_layer_count_);
  result.known_keys_.clear();
  return result;
}

const ConfigTable::Layer& ConfigTable::find_layer(std::string_view key) const {
  const auto layer = std::ranges::find_if(layers_, [&](const Layer& other) { return other.table->contains(key); });
  return layer != layers_.end() ? *layer : layers_.front();
}

const toml::node* ConfigTable::find_node(std::string_view key) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) known_keys_.emplace_back(key);
  return find_layer(key).table->get(key);
}

ConfigTable ConfigTable::get_table(std::string_view key) {
  static const toml::table& empty_table = *new toml::table;  // Never destroyed: a reload can run during exit.
  accept_key(key);
  ConfigTable result(empty_table, path_, "");
  result.layers_.clear();
  result.own_layer_count_ = own_layer_count_;
  for (const auto& [table, key_prefix] : layers_) {
    const toml::node* node = table->get(key);
    if (node != nullptr && !node->is_table()) {
      ConfigTable(*table, path_, key_prefix).reject_value(key, fmt::format("expected a table [{}{}]", key_prefix, key));
    }
    result.layers_.push_back(
        {node != nullptr ? node->as_table() : &empty_table, fmt::format("{}{}.", key_prefix, key)});
  }
  return result;
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key) {
  std::vector<ConfigTable> tables;
  const toml::node* node = find_node(key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) reject_value(key, fmt::format("expected one or more tables [[{}]]", key));
  for (const toml::node& element : *node->as_array()) {
    tables.emplace_back(*element.as_table(), path_,
                        fmt::format("{}{}[{}].", find_layer(key).key_prefix, key, tables.size()));
  }
  return tables;
}

std::optional<std::int64_t> ConfigTable::find_integer(std::string_view key, IntegerRange range,
                                                      bool requires_power_of_two) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const auto value = node->value_exact<std::int64_t>();
  if (!value || *value < range.min || *value > range.max ||
      (requires_power_of_two && !std::has_single_bit(static_cast<std::uint64_t>(*value)))) {
    reject_value(key, fmt::format("expected {} from {} to {}", requires_power_of_two ? "a power of two" : "an integer",
                                  range.min, range.max));
  }
  return value;
}

void ConfigTable::read_power_of_two(std::string_view key, std::uint64_t& value, IntegerRange range) {
  if (const auto integer = find_integer(key, range, true)) value = static_cast<std::uint64_t>(*integer);
}

void ConfigTable::read_integers(std::string_view key, std::vector<int>& values, IntegerRange range,
                                std::size_t max_count) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  values.clear();
  if (!node->is_array()) return read_integer(key, values.emplace_back(), range);
  const std::string rule = fmt::format("expected 1 to {} integers from {} to {}", max_count, range.min, range.max);
  for (const toml::node& element : *node->as_array()) {
    const auto value = element.value_exact<std::int64_t>();
    if (!value || *value < range.min || *value > range.max) reject_value(key, rule);
    values.push_back(static_cast<int>(*value));
  }
  if (values.empty() || values.size() > max_count) reject_value(key, rule);
}

void ConfigTable::read_number(std::string_view key, double& value, ValueRange<double> range) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const auto number = node->value<double>();
  const bool is_in_range = number && *number >= range.min && *number <= range.max;  // False for NaN.
  if (!is_in_range) reject_value(key, fmt::format("expected a number from {} to {}", range.min, range.max));
  value = *number;
}

void ConfigTable::read_duration(std::string_view key, std::int64_t& value_ns, IntegerRange range_ns) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const auto duration_ns = parse_duration_ns(node->value_or(std::string_view{}));
  if (!duration_ns || *duration_ns < range_ns.min || *duration_ns > range_ns.max) {
    reject_value(key, fmt::format(R"(expected a duration from "{}" to "{}", as a string with the unit ns, us, ms or s)",
                                  format_duration(range_ns.min), format_duration(range_ns.max)));
  }
  value_ns = *duration_ns;
}

void ConfigTable::read_boolean(std::string_view key, bool& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) reject_value(key, "expected true or false");
  value = node->value_or(false);
}

void ConfigTable::read_string(std::string_view key, std::string& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  value = node->value_or(std::string{});
  if (!is_plain_text(value)) reject_value(key, "expected a non-empty string without control characters");
}

void ConfigTable::read_strings(std::string_view key, std::vector<std::string>& values) {
  constexpr std::string_view kRule = "expected an array of non-empty strings without control characters";
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_array()) reject_value(key, kRule);
  values.clear();
  for (const toml::node& element : *node->as_array()) {
    if (!is_plain_text(values.emplace_back(element.value_or(std::string{})))) reject_value(key, kRule);
  }
}

void ConfigTable::read_name(std::string_view key, std::string& value) {
  read_string(key, value);
  if (!has_key(key)) return;
  if (value.size() > kMaxNameLength || !is_alphanumeric(value.front()) ||
      !std::ranges::all_of(value, is_name_character)) {
    reject_value(key, fmt::format("expected 1 to {} ASCII letters, digits, '_', '-' or '.', starting with a letter or "
                                  "a digit",
                                  kMaxNameLength));
  }
}

void ConfigTable::read_path(std::string_view key, std::string& value) {
  read_string(key, value);
  if (has_key(key)) value = (std::filesystem::path(path_).parent_path() / value).string();
}

void ConfigTable::read_address(std::string_view key, std::uint32_t& value, AddressKind kind) {
  std::string text;
  read_string(key, text);
  if (!has_key(key)) return;
  const auto address = parse_address_of_kind(text, kind);
  if (!address) {
    reject_value(key, kind == AddressKind::kMulticast
                          ? "expected an IPv4 multicast address from 224.0.1.0 to 239.255.255.255"
                          : R"(expected the IPv4 address of an interface, such as "10.0.0.1")");
  }
  value = *address;
}

void ConfigTable::read_addresses(std::string_view key, std::vector<std::uint32_t>& values) {
  std::vector<std::string> texts;
  read_strings(key, texts);
  if (has_key(key)) values.clear();
  for (const std::string& text : texts) {
    const auto address = parse_address_of_kind(text, AddressKind::kUnicast);
    if (!address) reject_value(key, fmt::format("\"{}\" is not an IPv4 unicast address", escape_text(text)));
    values.push_back(*address);
  }
}

void ConfigTable::read_endpoint(std::string_view key, Endpoint& value) {
  constexpr std::string_view kRule = R"(expected "ADDRESS:PORT", with an IPv4 address and a port from 1 to 65535)";
  std::string text;
  read_string(key, text);
  if (!has_key(key)) return;
  const std::size_t colon_index = text.find(':');
  if (colon_index == std::string::npos) reject_value(key, kRule);
  const auto address = parse_address_of_kind(text.substr(0, colon_index), AddressKind::kAny);
  const char* const end = text.data() + text.size();
  std::uint16_t port = 0;
  if (!address || std::from_chars(text.data() + colon_index + 1, end, port).ptr != end || port == 0) {
    reject_value(key, kRule);
  }
  value = {*address, port};
}

std::size_t ConfigTable::get_key_count() const {
  std::size_t key_count = 0;
  for (const Layer& layer : layers_) {
    for (const auto& [key, node] : *layer.table) key_count += &find_layer(key.str()) == &layer ? 1 : 0;
  }
  return key_count;
}

std::size_t ConfigTable::count_read_keys() const {
  return std::ranges::count_if(known_keys_, [this](const std::string& key) { return has_key(key); });
}

void ConfigTable::require_key(std::string_view key, std::string_view rule) const {
  if (!has_key(key)) reject_value(key, rule);
}

void ConfigTable::reject_unknown_keys() const {
  for (const Layer& layer : layers_) reject_unknown_keys(layer);
}

void ConfigTable::reject_unknown_own_keys() const {
  for (std::size_t index = 0; index < own_layer_count_; ++index) reject_unknown_keys(layers_[index]);
}

void ConfigTable::reject_unknown_keys(const Layer& layer) const {
  for (const auto& [key, node] : *layer.table) {
    if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
    reject_value(key.str(), fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
  }
}

std::string ConfigTable::get_location(std::string_view key) const {
  const toml::table& table = *find_layer(key).table;
  const toml::node* node = table.get(key);
  const toml::source_index line = (node != nullptr ? node->source() : table.source()).begin.line;
  return fmt::format("{}:{}", path_, std::max<toml::source_index>(line, 1));
}

void ConfigTable::reject_value(std::string_view key, std::string_view rule) const {
  const auto& [table, key_prefix] = find_layer(key);
  const toml::node* node = table->get(key);
  throw ConfigError(fmt::format("{}: {}{} {}: {}", get_location(key), key_prefix, escape_text(key),
                                node != nullptr ? "= " + format_value(*node) : "is not set", rule));
}

}  // namespace furlong
