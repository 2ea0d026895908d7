#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "furlong/clock.hpp"
#include "os/page_population.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// The latest datagrams of a sender's session, in a ring that overwrites the oldest.
//
// Invariant: the entries have one session start, ascending and disjoint sequences, and disjoint bytes.
class DatagramHistory {
 public:
  // A publisher that is further behind recovers sooner from the refresh cycle.
  static constexpr std::int64_t kMaxAgeNs = 2 * kSecondNs;

  struct Datagram {
    Range sequences;
    std::span<const std::byte> bytes;  // Valid until the next add_datagram.
  };

  // capacity_bytes is at least the size of any datagram.
  explicit DatagramHistory(std::size_t capacity_bytes);

  // Another session, or a lower sequence, replaces all earlier datagrams. A heartbeat's bytes are not kept.
  void add_datagram(std::span<const std::byte> bytes, std::int64_t now_ns) noexcept;
  void expire_datagrams(std::int64_t now_ns) noexcept;

  // The first datagram that ends after `sequence`. Without one, it has no bytes and starts at get_end_sequence().
  [[nodiscard]] Datagram find_datagram(std::uint64_t sequence) const noexcept;
  [[nodiscard]] std::int64_t get_session_start_ns() const noexcept { return session_start_ns_; }
  // Datagrams below it may have been overwritten. A sequence that is missing above it was never sent.
  [[nodiscard]] std::uint64_t get_begin_sequence() const noexcept { return begin_sequence_; }
  [[nodiscard]] std::uint64_t get_end_sequence() const noexcept { return end_sequence_; }

 private:
  struct Entry {
    std::uint64_t end_sequence;
    std::int64_t send_time_ns;
    std::uint64_t position;  // In bytes_, before the modulo.
    std::uint32_t size;
    std::uint32_t update_count;
  };

  [[nodiscard]] Entry& get_entry(std::uint64_t index) const noexcept { return entries_[index % entries_.get_size()]; }
  void remove_oldest_entry() noexcept { begin_sequence_ = get_entry(begin_index_++).end_sequence; }

  UninitializedArray<std::byte> bytes_;
  UninitializedArray<Entry> entries_;
  std::uint64_t begin_index_ = 0;
  std::uint64_t end_index_ = 0;
  std::uint64_t end_position_ = 0;
  std::int64_t session_start_ns_ = 0;
  std::uint64_t begin_sequence_ = 1;
  std::uint64_t end_sequence_ = 1;
};

}  // namespace furlong
