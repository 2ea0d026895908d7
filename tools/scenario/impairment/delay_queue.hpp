#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "furlong/clock.hpp"

namespace furlong::impairment {

struct Impairment {
  std::int64_t delay_ns = 0;          // Applies to every frame.
  double reorder_probability = 0;     // The share of frames that later frames may overtake.
  std::int64_t reorder_delay_ns = 0;  // Such a frame waits up to this much longer.
  double duplicate_probability = 0;
  std::uint64_t seed = 0;
  std::size_t max_queued_bytes = 256U << 20U;  // Frames beyond it are dropped, as by a full switch buffer.
  double bytes_per_second = 0;                 // The link's rate. 0: unlimited.
  double rate_factor = 0;       // If not 0, the rate is this multiple of the first second's, which is unlimited.
  std::int64_t queue_ns = 0;    // A frame that would wait longer for that link is dropped.
  std::size_t prefix_size = 0;  // Leading bytes of each frame that the link does not carry.
};

// Holds frames until their release times. Frames with equal release times keep their order.
class DelayQueue {
 public:
  using Frame = std::vector<std::byte>;

  explicit DelayQueue(const Impairment& impairment) : impairment_(impairment), random_(impairment.seed) {}

  void push_frame(std::span<const std::byte> frame, std::int64_t now_ns) {
    const auto size = static_cast<double>(frame.size() - impairment_.prefix_size);
    if (!first_frame_ns_) first_frame_ns_ = now_ns;
    if (impairment_.rate_factor != 0 && now_ns - *first_frame_ns_ < kSecondNs) {
      impairment_.bytes_per_second += size * impairment_.rate_factor;
    } else if (impairment_.bytes_per_second != 0) {
      if (link_free_ns_ - now_ns > impairment_.queue_ns) return;
      now_ns = link_free_ns_ =
          std::max(link_free_ns_, now_ns) + std::llround(size * kSecondNs / impairment_.bytes_per_second);
    }
    const int copy_count = draw_event(impairment_.duplicate_probability) ? 2 : 1;
    for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
      if (queued_bytes_ + frame.size() > impairment_.max_queued_bytes) return;
      queued_bytes_ += frame.size();
      frames_.emplace(now_ns + draw_delay_ns(), Frame(frame.begin(), frame.end()));
    }
  }

  [[nodiscard]] std::optional<Frame> pop_due_frame(std::int64_t now_ns) {
    if (frames_.empty() || frames_.begin()->first > now_ns) return std::nullopt;
    Frame frame = std::move(frames_.extract(frames_.begin()).mapped());
    queued_bytes_ -= frame.size();
    return frame;
  }

  [[nodiscard]] std::optional<std::int64_t> get_next_release_time_ns() const {
    if (frames_.empty()) return std::nullopt;
    return frames_.begin()->first;
  }

 private:
  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(random_); }

  std::int64_t draw_delay_ns() {
    if (!draw_event(impairment_.reorder_probability)) return impairment_.delay_ns;
    return impairment_.delay_ns + std::uniform_int_distribution<std::int64_t>(0, impairment_.reorder_delay_ns)(random_);
  }

  Impairment impairment_;
  std::mt19937_64 random_;
  std::multimap<std::int64_t, Frame> frames_;
  std::size_t queued_bytes_ = 0;
  std::optional<std::int64_t> first_frame_ns_;
  std::int64_t link_free_ns_ = 0;
};

}  // namespace furlong::impairment
