#pragma once

#include <memory>
#include <span>
#include <utility>

#include "feed/trace.hpp"
#include "wire/wire.hpp"

namespace furlong {

template <typename... Values>
void add_to_hash(std::uint64_t& hash, const Values&... values) {
  ((hash = derive_secret(hash, hash_bytes(std::as_bytes(std::span(&values, 1))))), ...);
}

// Hashes the first max_count entries of `input` while they are read.
class HashingTrace final : public Trace {
 public:
  HashingTrace(std::unique_ptr<Trace> input, std::size_t max_count)
      : input_(std::move(input)), remaining_count_(max_count) {}

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) override {
    const std::size_t count = input_->read(buffer);
    for (std::size_t index = 0; index < count && remaining_count_ != 0; ++index, --remaining_count_)
      add_to_hash(hash_, buffer.times_ns[index], buffer.updates[index]);
    return count;
  }
  [[nodiscard]] std::int64_t get_start_time_ns() override { return input_->get_start_time_ns(); }
  // It is constant once max_count entries, or all, have been read. Another thread may then call this.
  [[nodiscard]] std::uint64_t get_hash() const noexcept { return hash_; }

 private:
  std::unique_ptr<Trace> input_;
  std::size_t remaining_count_;
  std::uint64_t hash_ = 0;
};

}  // namespace furlong
