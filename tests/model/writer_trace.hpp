#pragma once

#include <cstdint>
#include <cstring>
#include <vector>

#include "segment/shared_access.hpp"

namespace furlong::test_support {

// The stores and fences of a real writer, in program order. A writer reads nothing that a reader writes, so one
// recording holds for every schedule, and seek() shows the segment as it was after any step.
class WriterTrace {
 public:
  struct Step {
    void* address;  // Null for a fence.
    std::size_t size;
    std::uint64_t old_value;
    std::uint64_t new_value;
    Access access;
  };

  // Runs `write`, from the end of the trace.
  template <typename Write>
  void record(Write&& write) {
    seek(steps_.size());
    const Recorder recorder(steps_);
    write();
    position_ = steps_.size();
  }

  // Makes memory reflect the first `position` steps.
  void seek(std::size_t position) {
    for (; position_ < position; ++position_) write_value(steps_[position_], steps_[position_].new_value);
    for (; position_ > position; --position_) write_value(steps_[position_ - 1], steps_[position_ - 1].old_value);
  }

  [[nodiscard]] const std::vector<Step>& get_steps() const { return steps_; }

 private:
  class Recorder final : public AccessInterceptor {
   public:
    explicit Recorder(std::vector<Step>& steps) : steps_(steps) {}
    void on_store(void* address, std::size_t size, std::uint64_t value, const Access& access) override {
      steps_.push_back({address, size, 0, value, access});
      std::memcpy(&steps_.back().old_value, address, size);
    }
    void on_fence(const Access& access) override { steps_.push_back({nullptr, 0, 0, 0, access}); }

   private:
    std::vector<Step>& steps_;
  };

  static void write_value(const Step& step, std::uint64_t value) {
    if (step.address != nullptr) std::memcpy(step.address, &value, step.size);
  }

  std::vector<Step> steps_;
  std::size_t position_ = 0;
};

}  // namespace furlong::test_support
