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

KeyFile read_rotated_keys(const std::string& path, std::size_t expected_count, std::string_view remedy) {
  KeyFile content = read_key_file(path);
  if (content.keys.size() != expected_count) {
    throw std::runtime_error(
        fmt::format("{}: expected key_count={}, found {}; {}", path, expected_count, content.keys.size(), remedy));
  }
  return content;
}

void add_key(const std::string& path) {
  const SecretKey old_key = read_rotated_keys(path, 1, "finish the last rotation first").keys[0];
  replace_key_file(path, {.keys = {old_key, generate_secret_key()}, .is_last_pending = true});
  fmt::print("{} now accepts a new key. {} `furlong key promote`.\n", path, kNextRotationStep);
}

// Without the checks of is_last_pending, a repeated or omitted promotion would end the rotation with the old key.
void promote_key(const std::string& path) {
  const auto [keys, is_last_pending] = read_rotated_keys(path, 2, "run `furlong key add` first");
  if (!is_last_pending)
    throw std::runtime_error(fmt::format("{}: no key is pending; the next step is `furlong key retire`", path));
  replace_key_file(path, {.keys = {keys[1], keys[0]}});
  fmt::print("{} now sends with the new key. {} `furlong key retire`.\n", path, kNextRotationStep);
}

void retire_key(const std::string& path) {
  const auto [keys, is_last_pending] = read_rotated_keys(path, 2, "no key is left to retire");
  if (is_last_pending)
    throw std::runtime_error(fmt::format("{}: the new key is pending; run `furlong key promote` first", path));
  replace_key_file(path, {.keys = {keys[0]}});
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
  add_step("promote", "Rotation, step 2: send with the new key", promote_key);
  add_step("retire", "Rotation, step 3: stop accepting the old key", retire_key);
}

}  // namespace furlong
