#include "node/control_pipe.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <numeric>

#include "segment/segment_file.hpp"

namespace furlong {
namespace {

constexpr int kOpenFlags = O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC;

}  // namespace

ControlPipe::ControlPipe(const ClusterConfig& cluster, const HostConfig& host) {
  const std::string path = get_stream_path(host.directory, cluster.stream, ".control");
  unlink(path.c_str());
  if (mkfifo(path.c_str(), 0600) == 0) descriptor_ = FileDescriptor(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (!descriptor_.is_open()) throw_errno("cannot create the control pipe: path=" + path);
}

std::uint8_t ControlPipe::receive_requests() const noexcept {
  std::array<std::uint8_t, 256> bytes{};
  if (read(descriptor_.get(), bytes.data(), bytes.size()) <= 0) return 0;
  return std::reduce(bytes.begin(), bytes.end(), std::uint8_t{0}, std::bit_or<std::uint8_t>());
}

void ControlPipe::send_request(const ClusterConfig& cluster, const HostConfig& host, std::uint8_t request) {
  const std::string path = get_stream_path(host.directory, cluster.stream, ".control");
  const FileDescriptor descriptor(open(path.c_str(), O_WRONLY | kOpenFlags));
  struct stat status {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &status) != 0 || !S_ISFIFO(status.st_mode) ||
      write(descriptor.get(), &request, 1) != 1) {
    throw std::runtime_error("cannot write to the control pipe: path=" + path +
                             "; run this command as the publisher's user");
  }
}

}  // namespace furlong
