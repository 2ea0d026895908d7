#pragma once

#include <memory>

#include "furlong/subscriber.hpp"

// libfurlong_recording creates it, and libfurlong_c only calls the virtual functions of `instance`.
struct FurlongRecording {
  std::shared_ptr<const furlong::Recording> instance;
};
