#include "furlong/recording.hpp"

#include "c_api/conversion.hpp"
#include "c_api/recording_handle.hpp"

using namespace furlong;
using namespace furlong::c_api;

FurlongRecording* furlong_recording_open(const char* path, int64_t start_time_ns, FurlongError* error) noexcept {
  return create_handle<FurlongRecording>(error, [&] {
    return open_recording(get_required_text(path, "path"),
                          start_time_ns != 0 ? std::optional(start_time_ns) : std::nullopt);
  });
}

void furlong_recording_close(FurlongRecording* recording) noexcept { delete recording; }
