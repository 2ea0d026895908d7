#include "protocol/relay/erasure_code.hpp"

#include <isa-l/erasure_code.h>

namespace furlong {
namespace {

// Row-major, with one column for each data shard.
using Matrix = std::array<unsigned char, kMaxShardCount * kMaxDataShardCount>;
using Fragments = std::array<unsigned char*, kMaxDataShardCount>;

// Its first rows are the identity, and every square selection of rows is invertible.
Matrix make_generator_matrix(const BatchLayout& layout) noexcept {
  Matrix matrix{};
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(layout.get_shard_count()), layout.data_shard_count);
  return matrix;
}

// Sets each of row_count outputs to the product of its row and the inputs.
void multiply_rows(const BatchLayout& layout, std::span<unsigned char> rows, std::size_t row_count, std::size_t size,
                   Fragments inputs, Fragments outputs) noexcept {
  constexpr std::size_t kTableSize = 32;  // For each coefficient.
  std::array<unsigned char, kTableSize * kMaxDataShardCount * kMaxParityShardCount> tables{};
  ec_init_tables(layout.data_shard_count, static_cast<int>(row_count), rows.data(), tables.data());
  ec_encode_data(static_cast<int>(size), layout.data_shard_count, static_cast<int>(row_count), tables.data(),
                 inputs.data(), outputs.data());
}

unsigned char* get_fragment(const BatchLayout& layout, std::span<std::byte> shards, std::size_t shard_index,
                            std::size_t column_index) noexcept {
  return reinterpret_cast<unsigned char*>(
      &shards[(shard_index * layout.column_count + column_index) * layout.get_payload_size()]);
}

}  // namespace

void compute_parity_shards(const BatchLayout& layout, std::span<std::byte> shards) noexcept {
  const std::size_t data_count = layout.data_shard_count;
  Fragments inputs{};
  Fragments outputs{};
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
    (index < data_count ? inputs[index] : outputs[index - data_count]) = get_fragment(layout, shards, index, 0);
  }
  Matrix generator = make_generator_matrix(layout);
  multiply_rows(layout, std::span(generator).subspan(data_count * data_count), layout.parity_shard_count,
                layout.get_shard_size(), inputs, outputs);
}

void restore_column(const BatchLayout& layout, std::size_t column_index, std::uint32_t shard_mask,
                    std::span<std::byte> shards) noexcept {
  const std::size_t data_count = layout.data_shard_count;
  if (static_cast<std::size_t>(std::countr_one(shard_mask)) >= data_count) return;
  const auto copy_row = [&](const Matrix& source, std::size_t source_index, Matrix& target, std::size_t target_index) {
    std::copy_n(&source[source_index * data_count], data_count, &target[target_index * data_count]);
  };
  const Matrix generator = make_generator_matrix(layout);
  Matrix received_rows{};
  Fragments inputs{};
  for (std::uint32_t index = 0, mask = shard_mask; index < data_count; ++index, mask &= mask - 1) {
    copy_row(generator, std::countr_zero(mask), received_rows, index);
    inputs[index] = get_fragment(layout, shards, std::countr_zero(mask), column_index);
  }
  Matrix inverse{};
  gf_invert_matrix(received_rows.data(), inverse.data(), layout.data_shard_count);
  Matrix missing_rows{};
  Fragments outputs{};
  std::size_t missing_count = 0;
  for (std::size_t index = 0; index < data_count; ++index) {
    if ((shard_mask >> index & 1U) != 0) continue;
    copy_row(inverse, index, missing_rows, missing_count);
    outputs[missing_count++] = get_fragment(layout, shards, index, column_index);
  }
  multiply_rows(layout, missing_rows, missing_count, layout.get_payload_size(), inputs, outputs);
}

}  // namespace furlong
