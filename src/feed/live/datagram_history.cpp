#include "feed/live/datagram_history.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "feed/live/live_format.hpp"

namespace furlong {
namespace {

constexpr std::size_t kBytesPerEntry = 256;  // Smaller datagrams come at too low a rate to use up the entries.

// No page fault then delays a send, and no thread outlives the constructor.
template <typename Value>
void populate_pages(const UninitializedArray<Value>& array) {
  visit_huge_pages(array.get_size() * sizeof(Value), [&](std::size_t offset) {
    touch_pages(reinterpret_cast<unsigned char*>(&array[0]) + offset, kHugePageSize);
    return true;
  });
}

}  // namespace

DatagramHistory::DatagramHistory(std::size_t capacity_bytes)
    : bytes_(capacity_bytes, false), entries_(capacity_bytes / kBytesPerEntry + 1, false) {
  populate_pages(bytes_);
  populate_pages(entries_);
}

void DatagramHistory::add_datagram(std::span<const std::byte> bytes, std::int64_t now_ns) noexcept {
  const auto header = read_unaligned<FeedDatagramHeader>(bytes);
  if (header.session_start_ns != session_start_ns_ || header.first_sequence < end_sequence_) [[unlikely]] {
    session_start_ns_ = header.session_start_ns;
    begin_index_ = end_index_;
    begin_sequence_ = header.first_sequence;
  }
  end_sequence_ = header.first_sequence + header.update_count;
  if (header.update_count == 0) return;
  const std::size_t capacity = bytes_.get_size();
  if (const std::size_t rest = capacity - end_position_ % capacity; rest < bytes.size()) end_position_ += rest;
  const std::uint64_t position = std::exchange(end_position_, end_position_ + bytes.size());
  while (begin_index_ != end_index_ && (end_index_ - begin_index_ == entries_.get_size() ||
                                        end_position_ - get_entry(begin_index_).position > capacity)) {
    remove_oldest_entry();
  }
  std::memcpy(&bytes_[position % capacity], bytes.data(), bytes.size());
  get_entry(end_index_++) = {end_sequence_, now_ns, position, static_cast<std::uint32_t>(bytes.size()),
                             header.update_count};
}

void DatagramHistory::expire_datagrams(std::int64_t now_ns) noexcept {
  while (begin_index_ != end_index_ && now_ns - get_entry(begin_index_).send_time_ns > kMaxAgeNs) remove_oldest_entry();
}

DatagramHistory::Datagram DatagramHistory::find_datagram(std::uint64_t sequence) const noexcept {
  std::uint64_t low_index = begin_index_;
  for (std::uint64_t high_index = end_index_; low_index != high_index;) {
    const std::uint64_t index = low_index + (high_index - low_index) / 2;
    if (get_entry(index).end_sequence <= sequence) {
      low_index = index + 1;
    } else {
      high_index = index;
    }
  }
  if (low_index == end_index_) return {{end_sequence_, end_sequence_}};
  const Entry& entry = get_entry(low_index);
  return {{entry.end_sequence - entry.update_count, entry.end_sequence},
          {&bytes_[entry.position % bytes_.get_size()], entry.size}};
}

}  // namespace furlong
