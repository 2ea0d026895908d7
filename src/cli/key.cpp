#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

#include "cli/commands.hpp"
#include "config/key_file.hpp"

namespace furlong {
namespace {

constexpr std::string_view kNextRotationStep = "Copy it to every host, reload every daemon, and then run";

void create_key(const std::string& path) {
  create_key_file(path, {generate_secret_key()});
  fmt::print("Created {}. Copy it to every host, and let only the daemons' user read it.\n", path);
}

std::vector<SecretKey> read_rotated_keys(const std::string& path, std::size_t expected_count, std::string_view remedy) {
  std::vector<SecretKey> keys = read_key_file(path);
  if (keys.size() != expected_count) {
    throw std::runtime_error(
        fmt::format("{}: expected key_count={}, found {}; {}", path, expected_count, keys.size(), remedy));
  }
  return keys;
}

void add_key(const std::string& path) {
  replace_key_file(path, {read_rotated_keys(path, 1, "finish the last rotation first").front(), generate_secret_key()});
  fmt::print("{} now accepts a new key. {} `furlong key promote`.\n", path, kNextRotationStep);
}

void promote_key(const std::string& path) {
  const std::vector<SecretKey> keys = read_rotated_keys(path, 2, "run `furlong key add` first");
  replace_key_file(path, {keys[1], keys[0]});
  fmt::print("{} now sends with its other key. {} `furlong key retire`.\n", path, kNextRotationStep);
}

void retire_key(const std::string& path) {
  replace_key_file(path, {read_rotated_keys(path, 2, "no key is left to retire").front()});
  fmt::print("{} now accepts only the key that it sends with. Copy it to every host, and reload every daemon.\n", path);
}

}  // namespace

void add_key_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("key", "Create or rotate the key file that authenticates datagrams");
  command.require_subcommand(1);
  const auto add_step = [&](const char* name, const char* description, void (*run_step)(const std::string&)) {
    const auto path = std::make_shared<std::string>();
    CLI::App& step = *command.add_subcommand(name, description);
    step.add_option("FILE", *path, "The key file")->required();
    step.callback([=] { run_step(*path); });
  };
  add_step("create", "Write a new file with a random key", create_key);
  add_step("add", "Rotation, step 1: also accept a new key", add_key);
  add_step("promote", "Rotation, step 2: send with the other key", promote_key);
  add_step("retire", "Rotation, step 3: stop accepting the key that is not used for sending", retire_key);
}

}  // namespace furlong
