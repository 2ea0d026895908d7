#include "config/config_authentication.hpp"

#include <algorithm>
#include <filesystem>

#include "config/key_file.hpp"

namespace furlong {
namespace {

std::shared_ptr<KeyStore> make_key_store(std::string_view purpose, const Config& config, const std::string& key_path,
                                         const std::string& missing_key_message) {
  if (key_path.empty() && missing_key_message.empty()) return nullptr;
  return std::make_shared<KeyStore>(purpose, config.cluster.get_wire_name(), [=, config_path = config.path] {
    if (key_path.empty()) throw ConfigError(fmt::format("{}: {}", config_path, missing_key_message));
    return read_key_file(key_path).keys;
  });
}

std::string describe_missing_key(std::string_view subject, std::string_view table_name) {
  return fmt::format(
      "{0} is not on loopback, so its datagrams need a key: run `furlong key create FILE` and set {1}.key_file, or "
      R"(set {1}.authentication = "none")",
      subject, table_name);
}

bool requires_key(const ClusterConfig& cluster) {
  return !std::ranges::all_of(cluster.hosts, [](const HostConfig& host) {
    return is_loopback_address(host.address) && (host.mirror_address == 0 || is_loopback_address(host.mirror_address));
  });
}

}  // namespace

AuthenticationConfig read_authentication(ConfigTable& table) {
  AuthenticationConfig authentication;
  table.read_path("key_file", authentication.key_path);
  table.read_choice("authentication", authentication.is_disabled, {{"key", false}, {"none", true}});
  if (authentication.is_disabled && table.has_key("key_file"))
    table.reject_value("key_file", R"(contradicts authentication = "none")");
  if (table.has_key("authentication") && !authentication.is_disabled)
    table.require_key("key_file", R"(authentication = "key" needs the path of a key file)");
  if (std::error_code error; !authentication.key_path.empty())
    authentication.key_path = std::filesystem::absolute(authentication.key_path, error);
  return authentication;
}

void set_key_stores(const AuthenticationConfig& network, const AuthenticationConfig& feed, Config& config) {
  ClusterConfig& cluster = config.cluster;
  const bool is_required = !network.is_disabled && requires_key(cluster);
  cluster.key_path = network.key_path;
  cluster.keys = make_key_store(kClusterKeyPurpose, config, network.key_path,
                                is_required ? describe_missing_key("the cluster", "network") : "");
  if (feed.is_disabled) return;
  const bool is_feed_key_required =
      is_required || (!network.is_disabled && !std::ranges::all_of(config.feed.sender_addresses, is_loopback_address));
  cluster.feed_key_path = feed.key_path.empty() ? network.key_path : feed.key_path;
  cluster.feed_keys = make_key_store(kFeedKeyPurpose, config, cluster.feed_key_path,
                                     is_feed_key_required ? describe_missing_key("the live feed", "feed") : "");
}

void check_keys(const ClusterConfig& cluster, bool has_live_feed) {
  if (cluster.keys) static_cast<void>(cluster.keys->make_keys());
  if (cluster.feed_keys && has_live_feed) static_cast<void>(cluster.feed_keys->make_keys());
}

}  // namespace furlong
