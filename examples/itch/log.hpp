// Output that cannot stop the handler.
#pragma once

#include <poll.h>
#include <unistd.h>

#include <string>
#include <tuple>

namespace itch {

// Drops the line if the reader of `descriptor` is behind or has exited. The program must ignore SIGPIPE.
inline void write_line(int descriptor, std::string line) {
  line += '\n';
  pollfd request{descriptor, POLLOUT, 0};
  if (poll(&request, 1, 0) == 1 && request.revents == POLLOUT)
    std::ignore = write(descriptor, line.data(), line.size());
}

}  // namespace itch
