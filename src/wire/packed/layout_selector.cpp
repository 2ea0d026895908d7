#include "wire/packed/layout_selector.hpp"

#include <algorithm>
#include <bit>
#include <span>

#include "wire/packed/row_constants.hpp"
#include "wire/packed/row_kernel.hpp"

namespace furlong {
namespace {

using Values = std::span<const std::uint64_t>;
using WidthCounts = std::array<std::uint32_t, 65>;  // By the number of bits that a value needs.

constexpr std::size_t kMaxSampleInterval = 128;
constexpr std::uint64_t kMisfitCostBits = 400;   // An extended row's further bytes, and as much again for its time.
constexpr std::size_t kNarrowSampleCount = 256;  // The narrow encoding does not depend on rare values.

// The exponents of the values' greatest common divisor, or 0 if all are zero.
std::uint8_t find_common_divisor(Values values) noexcept {
  std::uint64_t used_bits = 0;
  unsigned five_count = kMaxDivisorExponent;
  std::uint64_t max_quotient = UINT64_MAX / kPowersOfFive[five_count];
  for (const std::uint64_t value : values) {
    used_bits |= value;
    const std::uint64_t magnitude = std::min(value, -value);
    while (magnitude * kInversePowersOfFive[five_count] > max_quotient) {
      max_quotient = UINT64_MAX / kPowersOfFive[--five_count];
    }
  }
  return used_bits == 0 ? 0 : 16 * five_count + std::min<unsigned>(std::countr_zero(used_bits), kMaxDivisorExponent);
}

// Above every field's limit, except with probability 2^-17, if the divisor does not divide the value.
unsigned get_unsigned_width(std::uint64_t value, std::uint8_t exponents) noexcept {
  return std::bit_width(std::rotr(value * kInversePowersOfFive[exponents / 16], exponents % 16));
}

// The divisor divides the value.
unsigned get_signed_width(std::uint64_t value, std::uint8_t exponents) noexcept {
  const std::int64_t quotient =
      static_cast<std::int64_t>(value * kInversePowersOfFive[exponents / 16]) >> exponents % 16;
  return std::bit_width(static_cast<std::uint64_t>(quotient << 1 ^ quotient >> 63));
}

struct Choice {
  FieldEncoding encoding{};
  std::uint64_t cost_bits = UINT64_MAX;
  std::size_t misfit_count = 0;
};

// Chooses the encodings of one field.
class FieldFitter {
 public:
  // raw_values always have the wide encoding, without its divisor.
  FieldFitter(RowField field, Values values, Values raw_values) noexcept
      : field_(field), values_(values), raw_values_(raw_values) {}

  // Returns the number of values that fit neither encoding.
  std::size_t fit_encodings(FieldEncoding (&encodings)[2]) const noexcept {
    const std::uint8_t exponents = field_ == kOriginField ? 0 : find_common_divisor(values_);
    const Values narrow_values = values_.first(std::min(values_.size(), kNarrowSampleCount));
    const FieldEncoding first_wide = choose_wide(narrow_values, exponents, {}).encoding;
    Choice narrow = choose_narrow(narrow_values, exponents, first_wide);
    for (const unsigned step : {0x22U, 0x11U, 0x10U, 0x01U}) {  // Times 100, 10, 5 and 2.
      for (unsigned next = narrow.encoding.exponents + step;
           field_ != kOriginField && next <= UINT8_MAX && next % 16 >= step % 16; next += step) {
        const Choice candidate = choose_narrow(narrow_values, static_cast<std::uint8_t>(next), first_wide);
        if (candidate.cost_bits >= narrow.cost_bits) break;
        narrow = candidate;
      }
    }
    const Choice wide = choose_wide(values_, exponents, narrow.encoding);
    encodings[0] = narrow.encoding;
    encodings[1] = wide.encoding;
    return wide.misfit_count;
  }

 private:
  [[nodiscard]] unsigned get_wide_width(std::uint64_t value, std::uint8_t exponents) const noexcept {
    return kIsWideSigned[field_] ? get_signed_width(value, exponents) : get_unsigned_width(value, exponents);
  }

  [[nodiscard]] Choice choose_narrow(Values values, std::uint8_t exponents, FieldEncoding wide) const noexcept {
    WidthCounts counts{};
    WidthCounts wide_costs_bits{};
    std::uint64_t remaining_cost_bits = 0;
    for (const std::uint64_t value : values) {
      const unsigned width = get_unsigned_width(value, exponents);
      const std::uint32_t cost_bits =
          get_wide_width(value, wide.exponents) <= wide.width ? wide.width : kMisfitCostBits;
      ++counts[width];
      wide_costs_bits[width] += cost_bits;
      remaining_cost_bits += cost_bits;
    }
    Choice best;
    std::uint64_t count = 0;
    for (std::uint8_t width = 0; width <= max_width_; ++width) {
      count += counts[width];
      remaining_cost_bits -= wide_costs_bits[width];
      const std::uint64_t cost_bits = count * width + remaining_cost_bits;
      if (cost_bits < best.cost_bits) best = {{width, exponents}, cost_bits};
    }
    return best;
  }

  [[nodiscard]] Choice choose_wide(Values values, std::uint8_t exponents, FieldEncoding narrow) const noexcept {
    WidthCounts counts{};
    std::size_t count = raw_values_.size();
    std::uint64_t magnitude_bits = 0;
    for (const std::uint64_t value : raw_values_) ++counts[std::bit_width(value)];
    for (const std::uint64_t value : values) {
      const bool is_wide = get_unsigned_width(value, narrow.exponents) > narrow.width;
      counts[get_wide_width(value, exponents)] += is_wide ? 1 : 0;
      count += is_wide ? 1 : 0;
      magnitude_bits |= std::min(value, -value);
    }
    Choice best;
    std::size_t misfit_count = count;
    for (std::uint8_t width = 0; width <= max_width_; ++width) {
      misfit_count -= counts[width];
      const std::uint64_t cost_bits = count * width + misfit_count * kMisfitCostBits;
      if (cost_bits < best.cost_bits) best = {{width, exponents}, cost_bits, misfit_count};
    }
    // Values that the sample lacks can be larger or finer. Bits for them may cost as much as one misfit.
    const std::uint64_t spare_width = kMisfitCostBits / 4 / (count + 1);
    best.encoding.width =
        static_cast<std::uint8_t>(std::min<std::uint64_t>(best.encoding.width + spare_width, max_width_));
    if (best.encoding.width == max_width_ && magnitude_bits >> (max_width_ - 1U) == 0) best.encoding.exponents = 0;
    return best;
  }

  RowField field_;
  std::uint8_t max_width_ = kMaxFieldWidths[field_];
  Values values_;
  Values raw_values_;
};

}  // namespace

LayoutSelector::LayoutSelector() noexcept {
  layout_.id_width = kMaxIdWidth;
  for (RowField field = 0; field < kLayoutFieldCount; ++field) {
    layout_.encodings[field][1].width = kMaxFieldWidths[field];
  }
  constants_ = compute_constants(layout_);
}

void LayoutSelector::add_sample(RecordType type, const std::byte* record, const RowTimes& times) noexcept {
  using Kernel = RowKernel<1>;
  skip_count_ += interval_;
  Kernel::Fields fields{.source_time_ns = times.source_time_ns, .origin_offset = times.origin_offset};
  if (type == RecordType::kTimed) {
    Kernel::split_records<RecordType::kTimed>(record, 0, times.base_origin_time_ns, fields);
  } else {
    Kernel::split_records<RecordType::kPlain>(record, 0, times.base_origin_time_ns, fields);
  }
  if (fields.excess != 0 || sample_count_ == kMaxSampleCount) return;
  const bool is_trade = (fields.attributes >> kTradeBit & 1U) != 0;
  sampled_id_bits_ |= fields.instrument_id;
  for (const RowField field : {kOriginField, kTimeField, kPriceField}) {
    samples_[field][sample_count_] = fields.values[field];
  }
  samples_[kSpreadField][is_trade ? kMaxSampleCount - ++trade_count_ : sample_count_ - trade_count_] =
      fields.values[kSpreadField];
  samples_[kBidSizeField][sample_count_] = fields.values[sample_count_ % 2 == 0 ? kBidSizeField : kAskSizeField];
  ++sample_count_;
}

// Any mixture of two layouts' fields is a layout. So a large sample takes one frame for each field, and delays none of
// them by the whole fit.
void LayoutSelector::fit_layout() noexcept {
  for (std::size_t cost = 0; cost + sample_count_ <= kMaxSampleCount && next_field_ < kLayoutFieldCount;
       cost += sample_count_) {
    const RowField field = next_field_++;
    const std::size_t raw_count = field == kSpreadField ? trade_count_ : 0;
    const Values samples(samples_[field]);
    const FieldFitter fitter(field, samples.first(sample_count_ - raw_count), samples.last(raw_count));
    fit_misfit_count_ += fitter.fit_encodings(layout_.encodings[field]) * (field == kBidSizeField ? 2 : 1);
  }
  layout_.id_width = static_cast<std::uint8_t>(std::min<unsigned>(std::bit_width(sampled_id_bits_), kMaxIdWidth));
  constants_ = compute_constants(layout_);
  if (next_field_ < kLayoutFieldCount) return;
  expected_misfit_count_ = fit_misfit_count_ * kWindowSize / sample_count_;
  start_sample(std::min(2 * sample_limit_, kMaxSampleCount), std::min(2 * interval_ + 1, kMaxSampleInterval - 1));
}

void LayoutSelector::end_window() noexcept {
  const std::size_t misfit_count = window_misfit_count_ * kWindowSize / window_update_count_;
  window_update_count_ = window_misfit_count_ = 0;
  if (misfit_count > kWindowSize / 8 + 2 * expected_misfit_count_ && interval_ != 1) start_sample(kMinSampleCount, 1);
}

void LayoutSelector::start_sample(std::size_t sample_limit, std::size_t interval) noexcept {
  sample_limit_ = sample_limit;
  interval_ = interval;
  skip_count_ = sample_count_ = trade_count_ = window_update_count_ = window_misfit_count_ = 0;
  sampled_id_bits_ = fit_misfit_count_ = next_field_ = 0;
}

}  // namespace furlong
