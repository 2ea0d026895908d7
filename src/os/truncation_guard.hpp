#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace furlong {

// An access to a shared mapping raises SIGBUS if its file was truncated, or has a hole on a full filesystem. While
// this object exists, such an access replaces the whole mapping by private zeros instead. Any other SIGBUS goes to the
// process's earlier handler.
class TruncationGuard {
 public:
  TruncationGuard() = default;
  // `mapping` must outlive this object. `protection` is that of mmap.
  TruncationGuard(std::span<std::byte> mapping, int protection);

  [[nodiscard]] bool was_triggered() const noexcept;

  struct Range;

 private:
  struct RangeReleaser {
    void operator()(Range* range) const noexcept;
  };
  std::unique_ptr<Range, RangeReleaser> range_;
};

}  // namespace furlong
