#include "cli/handover_pipe.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "segment/segment_file.hpp"

namespace furlong {
namespace {

constexpr int kOpenFlags = O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC;

}  // namespace

HandoverPipe::HandoverPipe(const ClusterConfig& cluster, const HostConfig& host) {
  const std::string path = get_stream_path(host.directory, cluster.stream, ".handover");
  unlink(path.c_str());
  if (mkfifo(path.c_str(), 0600) == 0) descriptor_ = FileDescriptor(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (!descriptor_.is_open()) throw_errno("cannot create the handover pipe: path=" + path);
}

bool HandoverPipe::receive_request() const noexcept {
  std::array<char, 256> bytes{};
  return read(descriptor_.get(), bytes.data(), bytes.size()) > 0;
}

void HandoverPipe::send_request(const ClusterConfig& cluster, const HostConfig& host) {
  const std::string path = get_stream_path(host.directory, cluster.stream, ".handover");
  const FileDescriptor descriptor(open(path.c_str(), O_WRONLY | kOpenFlags));
  struct stat status {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &status) != 0 || !S_ISFIFO(status.st_mode) ||
      write(descriptor.get(), "h", 1) != 1) {
    throw std::runtime_error("cannot write to the handover pipe: path=" + path +
                             "; run this command as the user of `furlong publisher`. A linked feed handler has no "
                             "pipe, and calls Publisher::request_handover instead");
  }
}

}  // namespace furlong
