#pragma once

#include <cstdint>
#include <span>

#include "protocol/relay/fragment.hpp"

// A systematic Reed-Solomon code: any data_shard_count fragments of a column determine the others. The one parity shard
// of a single data shard is a copy of it. In both functions, `shards` has all shards of `layout`, back to back.
namespace furlong {

void compute_parity_shards(const BatchLayout& layout, std::span<std::byte> shards) noexcept;

// Computes the column's data fragments that shard_mask lacks. The mask has at least data_shard_count bits.
void restore_column(const BatchLayout& layout, std::size_t column_index, std::uint32_t shard_mask,
                    std::span<std::byte> shards) noexcept;

}  // namespace furlong
