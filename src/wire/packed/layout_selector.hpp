#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "wire/packed/row_layout.hpp"

namespace furlong {

// Chooses an encoder's RowLayout from a sample of its earlier updates, so that encoding is a single pass. Each frame
// states its layout, so a poor choice costs bytes and nothing else.
//
// The sample grows and thins out while the layout fits, and starts small again when it stops fitting.
class LayoutSelector {
 public:
  LayoutSelector() noexcept;

  // How many of the next updates are not sampled.
  [[nodiscard]] std::size_t get_skip_count() const noexcept { return skip_count_; }
  // After add_sample for those that are sampled. misfit_count of the updates were quotes or trades in extended rows.
  void on_updates(std::size_t update_count, std::size_t misfit_count) noexcept {
    skip_count_ -= update_count;
    window_update_count_ += update_count;
    window_misfit_count_ += misfit_count;
  }
  // `times` are those before the record.
  void add_sample(RecordType type, const std::byte* record, const RowTimes& times) noexcept;

  // Between frames only.
  void update_layout() noexcept {
    if (sample_count_ >= sample_limit_) [[unlikely]]
      fit_layout();
    if (window_update_count_ >= kWindowSize) end_window();
  }
  [[nodiscard]] const RowLayout& get_layout() const noexcept { return layout_; }
  [[nodiscard]] const RowConstants& get_constants() const noexcept { return constants_; }

 private:
  static constexpr std::size_t kMinSampleCount = 64;
  static constexpr std::size_t kMaxSampleCount = 1024;
  static constexpr std::size_t kWindowSize = 256;

  void fit_layout() noexcept;
  void end_window() noexcept;
  void start_sample(std::size_t sample_limit, std::size_t interval) noexcept;

  RowLayout layout_{};
  RowConstants constants_{};
  std::size_t skip_count_ = 0;
  std::size_t interval_ = 1;  // Between samples, in updates.
  std::size_t sample_limit_ = kMinSampleCount;
  std::size_t sample_count_ = 0;
  std::size_t trade_count_ = 0;
  RowField next_field_ = 0;           // Of the fit in progress.
  std::size_t fit_misfit_count_ = 0;  // Of the samples, in the fields before next_field_.
  std::uint64_t sampled_id_bits_ = 0;
  std::size_t window_update_count_ = 0;
  std::size_t window_misfit_count_ = 0;
  std::size_t expected_misfit_count_ = 0;  // In a window, by the last sample.
  // The spreads of the quotes are at the start of their array, and the sizes of the trades at its end.
  std::array<std::array<std::uint64_t, kMaxSampleCount>, kLayoutFieldCount> samples_{};
};

}  // namespace furlong
