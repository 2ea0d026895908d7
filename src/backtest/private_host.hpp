#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "feed/files/market_table.hpp"
#include "segment/segment_provider.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// A host's segment and its writer, in this process's memory. Times never decrease.
class PrivateHost {
 public:
  // A subscriber must have read everything before this many more updates are published.
  static constexpr std::size_t kMaxUnreadCount = 4096;

  PrivateHost(std::uint32_t max_instruments, std::int64_t max_age_ns);

  [[nodiscard]] std::unique_ptr<SegmentProvider> make_provider() const;

  // This comes first. With is_after_gap, the subscriber gets a gap even if the table has no position.
  void install_table(const MarketTable& table, bool is_after_gap, std::int64_t now_ns);
  // No update is a marker or a feed gap.
  void publish_updates(std::span<const Update> updates, std::span<const std::int64_t> times_ns) noexcept;
  // The next update follows `position`, without a gap.
  void skip_to_position(const ReaderPosition& position, std::int64_t now_ns) noexcept;
  void publish_feed_gap(std::uint64_t missing_count, std::int64_t now_ns) noexcept;
  void publish_heartbeat(std::int64_t now_ns) noexcept;
  // May also precede install_table.
  void set_live(bool is_live, std::int64_t now_ns) noexcept;

  [[nodiscard]] bool changes_symbol(const Update& definition) const noexcept;
  [[nodiscard]] bool is_live() const noexcept { return is_live_; }
  // The subscriber then holds the last updates back, until the end of their feed event is published.
  [[nodiscard]] bool is_inside_event() const noexcept { return writer_.get_state().open_event_sequence != 0; }
  [[nodiscard]] ReaderPosition get_position() const noexcept {
    return {writer_.get_state().epoch, writer_.get_state().next_sequence - 1};
  }

 private:
  [[nodiscard]] std::span<std::byte> get_bytes() const noexcept { return {memory_.get(), get_segment_size(geometry_)}; }
  [[nodiscard]] ClockBound get_clock_bound() const noexcept;
  [[nodiscard]] StreamPosition choose_position(const MarketTable& table, bool is_after_gap);

  SegmentGeometry geometry_;
  std::shared_ptr<std::byte> memory_;
  Epoch recorded_epoch_;  // Of the last table or position.
  bool is_live_ = true;
  SegmentWriter writer_;
};

}  // namespace furlong
