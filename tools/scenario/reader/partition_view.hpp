#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "furlong/subscriber.hpp"

namespace furlong::scenario {

// What a record has of a subscriber: all of it, or one partition with handles of its own that count from 0.
class PartitionView {
 public:
  explicit PartitionView(const Subscriber& subscriber, std::optional<std::uint32_t> partition = std::nullopt) noexcept
      : subscriber_(subscriber), partition_(partition) {}

  [[nodiscard]] const Subscriber& get_subscriber() const noexcept { return subscriber_; }

  [[nodiscard]] Status get_status() const noexcept {
    return partition_ ? get_state().status : subscriber_.get_status();
  }
  [[nodiscard]] Epoch get_epoch() const noexcept { return partition_ ? get_state().epoch : subscriber_.get_epoch(); }
  [[nodiscard]] std::uint64_t get_sequence() const noexcept {
    return partition_ ? get_state().sequence : subscriber_.get_sequence();
  }
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept {
    return partition_ ? get_state().fresh_until_ns : subscriber_.get_fresh_until_ns();
  }

  [[nodiscard]] std::uint32_t get_instrument_count() {
    if (!partition_) return subscriber_.get_instrument_count();
    add_handles();
    return static_cast<std::uint32_t>(handles_.size());
  }
  // The subscriber's handle for the view's. get_instrument_count must precede it.
  [[nodiscard]] InstrumentHandle get_handle(std::uint32_t index) const noexcept {
    if (!partition_) return {index};
    return index < handles_.size() ? handles_[index] : InstrumentHandle{UINT32_MAX};
  }
  // The view's handle for one of the partition's instruments.
  [[nodiscard]] InstrumentHandle convert_handle(InstrumentHandle instrument) {
    add_handles();
    return {indexes_.at(instrument.index)};
  }

 private:
  [[nodiscard]] PartitionState get_state() const noexcept {
    return subscriber_.get_partition_state(partition_.value_or(0));
  }
  void add_handles() {
    for (auto index = static_cast<std::uint32_t>(indexes_.size()); index < subscriber_.get_instrument_count();
         ++index) {
      const bool is_included = subscriber_.get_partition({index}) == partition_;
      indexes_.push_back(is_included ? static_cast<std::uint32_t>(handles_.size()) : UINT32_MAX);
      if (is_included) handles_.push_back({index});
    }
  }

  const Subscriber& subscriber_;
  std::optional<std::uint32_t> partition_;
  std::vector<InstrumentHandle> handles_;  // The subscriber's, by the view's.
  std::vector<std::uint32_t> indexes_;     // The reverse.
};

}  // namespace furlong::scenario
