#include "os/clock_identity.hpp"

#include <fstream>
#include <stdexcept>
#include <string>

#include "core/stream_name.hpp"

namespace furlong {
namespace {

std::uint64_t hash_first_line(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line.empty() ? 0 : hash_text(line);
}

bool is_different(std::uint64_t left, std::uint64_t right) { return left != 0 && right != 0 && left != right; }

}  // namespace

ClockIdentity read_clock_identity() {
  // The first line of timens_offsets is that of the monotonic clocks.
  return {hash_first_line("/proc/sys/kernel/random/boot_id"), hash_first_line("/proc/self/timens_offsets")};
}

bool is_same_clock(const ClockIdentity& writer, const ClockIdentity& reader) {
  if (is_different(writer.boot_id, reader.boot_id)) return false;
  if (!is_different(writer.time_namespace_id, reader.time_namespace_id)) return true;
  throw std::runtime_error(
      "the segment's writer has another monotonic clock offset (/proc/self/timens_offsets); run readers in the "
      "writer's time namespace");
}

}  // namespace furlong
