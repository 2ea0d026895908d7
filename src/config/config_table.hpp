#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transport/transport.hpp"

namespace furlong {

template <typename Value>
struct ValueRange {
  Value min;
  Value max;
};
using IntegerRange = ValueRange<std::int64_t>;

enum class AddressKind : std::uint8_t { kUnicast, kMulticast, kAny };

// Typed access to one TOML table. A read_ function leaves `value` unchanged if the key is absent, and throws
// ConfigError if its value has another type or is out of range.
class ConfigTable {
 public:
  // key_prefix is the table's name and a dot, or empty for the root. `table` must outlive this object.
  ConfigTable(const toml::table& table, std::string path, std::string key_prefix);

  // Makes each key that this table lacks read as that of `defaults`, also in the tables that get_table returns.
  void inherit_keys(const ConfigTable& defaults);
  // Makes each key of `overrides` read instead of this table's. Both count as its own keys.
  void override_keys(const ConfigTable& overrides);
  [[nodiscard]] bool is_overridden(std::string_view key) const {
    return own_layer_count_ > 1 && layers_.front().table->contains(key);
  }

  // An absent table reads as an empty one.
  [[nodiscard]] ConfigTable get_table(std::string_view key);
  [[nodiscard]] std::vector<ConfigTable> get_tables(std::string_view key);

  template <typename Integer>
  void read_integer(std::string_view key, Integer& value, IntegerRange range) {
    if (const auto integer = find_integer(key, range, false)) value = static_cast<Integer>(*integer);
  }
  void read_power_of_two(std::string_view key, std::uint64_t& value, IntegerRange range);
  void read_boolean(std::string_view key, bool& value);
  void read_number(std::string_view key, double& value, ValueRange<double> range);
  void read_duration(std::string_view key, std::int64_t& value_ns, IntegerRange range_ns);
  // One integer, or an array of 1 to max_count.
  void read_integers(std::string_view key, std::vector<int>& values, IntegerRange range, std::size_t max_count);
  // Not empty, and without control characters.
  void read_string(std::string_view key, std::string& value);
  void read_strings(std::string_view key, std::vector<std::string>& values);
  // Safe in a file name, a command line and a metric label.
  void read_name(std::string_view key, std::string& value);
  // A relative path is resolved against the directory of the configuration file.
  void read_path(std::string_view key, std::string& value);
  void read_address(std::string_view key, std::uint32_t& value, AddressKind kind);
  void read_addresses(std::string_view key, std::vector<std::uint32_t>& values);
  // "ADDRESS:PORT".
  void read_endpoint(std::string_view key, Endpoint& value);

  template <typename Enum>
  void read_choice(std::string_view key, Enum& value,
                   std::initializer_list<std::pair<std::string_view, Enum>> choices) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    std::vector<std::string_view> names;
    for (const auto& [name, choice] : choices) {
      if (node->value_exact<std::string_view>() == name) {
        value = choice;
        return;
      }
      names.push_back(name);
    }
    reject_value(key, fmt::format("expected one of \"{}\"", fmt::join(names, "\", \"")));
  }

  // Keeps reject_unknown_keys from rejecting a key that is read in another way.
  void accept_key(std::string_view key) { static_cast<void>(find_node(key)); }
  [[nodiscard]] bool has_key(std::string_view key) const { return find_layer(key).table->contains(key); }
  [[nodiscard]] std::size_t get_key_count() const;
  // The keys that are present, and that a read_ or get_ function has asked for.
  [[nodiscard]] std::size_t count_read_keys() const;
  void require_key(std::string_view key, std::string_view rule) const;
  // Throws for the first key that no read_ or get_ function has asked for.
  void reject_unknown_keys() const;
  // The same, but not for inherited keys.
  void reject_unknown_own_keys() const;
  // The same table without its inherited keys, and with none asked for.
  [[nodiscard]] ConfigTable get_own_keys() const;
  // "PATH:LINE" of the key, or of the table if the key is absent.
  [[nodiscard]] std::string get_location(std::string_view key) const;
  // Throws "PATH:LINE: KEY = VALUE: RULE".
  [[noreturn]] void reject_value(std::string_view key, std::string_view rule) const;

 private:
  struct Layer {
    const toml::table* table;
    std::string key_prefix;
  };

  // The first one that has `key`, or else the table's own.
  [[nodiscard]] const Layer& find_layer(std::string_view key) const;
  void reject_unknown_keys(const Layer& layer) const;
  [[nodiscard]] const toml::node* find_node(std::string_view key);
  [[nodiscard]] std::optional<std::int64_t> find_integer(std::string_view key, IntegerRange range,
                                                         bool requires_power_of_two);

  std::vector<Layer> layers_;  // The table itself, and then those that it inherits from.
  std::size_t own_layer_count_ = 1;
  std::string path_;
  std::vector<std::string> known_keys_;
};

}  // namespace furlong
