#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "furlong/clock.hpp"
#include "os/page_population.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// The latest datagrams of a sender's session and of the one before it, in a ring that overwrites the oldest.
//
// Invariant: a session's entries have ascending and disjoint sequences, and all have disjoint bytes.
class DatagramHistory {
 public:
  // A publisher that is further behind recovers sooner from the refresh cycle.
  static constexpr std::int64_t kMaxAgeNs = 2 * kSecondNs;

  struct Datagram {
    Range sequences;
    std::span<const std::byte> bytes;  // Valid until the next add_datagram.
  };

  struct Session {
    std::int64_t start_ns = 0;
    // Datagrams below it may have been overwritten. A sequence that is missing above it was never sent.
    std::uint64_t begin_sequence = 1;
    std::uint64_t end_sequence = 1;
    std::uint64_t begin_index = 0;  // Of its entries.
    std::uint64_t end_index = 0;
  };

  // capacity_bytes is at least the size of any datagram.
  explicit DatagramHistory(std::size_t capacity_bytes);

  // A lower sequence replaces the session's earlier datagrams. A heartbeat's bytes are not kept.
  void add_datagram(std::span<const std::byte> bytes, std::int64_t now_ns) noexcept;
  void expire_datagrams(std::int64_t now_ns) noexcept;

  // Null unless it is one of the two.
  [[nodiscard]] const Session* find_session(std::int64_t start_ns) const noexcept {
    if (start_ns == current_.start_ns) return &current_;
    return start_ns == previous_.start_ns ? &previous_ : nullptr;
  }
  // The first datagram that ends after `sequence`. Without one, it has no bytes and starts at the session's end.
  [[nodiscard]] Datagram find_datagram(const Session& session, std::uint64_t sequence) const noexcept;

 private:
  struct Entry {
    std::uint64_t end_sequence;
    std::int64_t send_time_ns;
    std::uint64_t position;  // In bytes_, before the modulo.
    std::uint32_t size;
    std::uint32_t update_count;
  };

  [[nodiscard]] Entry& get_entry(std::uint64_t index) const noexcept { return entries_[index % entries_.get_size()]; }
  // Removes the oldest entries for as long as is_obsolete(index) holds.
  void remove_entries(const auto& is_obsolete) noexcept;

  UninitializedArray<std::byte> bytes_;
  UninitializedArray<Entry> entries_;
  std::uint64_t end_position_ = 0;
  Session current_;
  Session previous_;
};

}  // namespace furlong
