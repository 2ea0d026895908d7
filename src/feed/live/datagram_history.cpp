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

void DatagramHistory::remove_entries(const auto& is_obsolete) noexcept {
  for (Session* session : {&previous_, &current_}) {
    while (session->begin_index != session->end_index && is_obsolete(session->begin_index))
      session->begin_sequence = get_entry(session->begin_index++).end_sequence;
  }
}

void DatagramHistory::add_datagram(std::span<const std::byte> bytes, std::int64_t now_ns) noexcept {
  const auto header = read_unaligned<FeedDatagramHeader>(bytes);
  if (header.session_start_ns != current_.start_ns || header.first_sequence < current_.end_sequence) [[unlikely]] {
    if (header.session_start_ns != current_.start_ns && current_.begin_index != current_.end_index)
      previous_ = current_;
    current_ = {header.session_start_ns, header.first_sequence, 0, current_.end_index, current_.end_index};
  }
  current_.end_sequence = header.first_sequence + header.update_count;
  if (header.update_count == 0) return;
  const std::size_t capacity = bytes_.get_size();
  if (const std::size_t rest = capacity - end_position_ % capacity; rest < bytes.size()) end_position_ += rest;
  const std::uint64_t position = std::exchange(end_position_, end_position_ + bytes.size());
  remove_entries([&](std::uint64_t index) {
    return current_.end_index - index >= entries_.get_size() || end_position_ - get_entry(index).position > capacity;
  });
  std::memcpy(&bytes_[position % capacity], bytes.data(), bytes.size());
  get_entry(current_.end_index++) = {current_.end_sequence, now_ns, position, static_cast<std::uint32_t>(bytes.size()),
                                     header.update_count};
}

void DatagramHistory::expire_datagrams(std::int64_t now_ns) noexcept {
  remove_entries([&](std::uint64_t index) { return now_ns - get_entry(index).send_time_ns > kMaxAgeNs; });
}

DatagramHistory::Datagram DatagramHistory::find_datagram(const Session& session,
                                                         std::uint64_t sequence) const noexcept {
  std::uint64_t low_index = session.begin_index;
  for (std::uint64_t high_index = session.end_index; low_index != high_index;) {
    const std::uint64_t index = low_index + (high_index - low_index) / 2;
    if (get_entry(index).end_sequence <= sequence) {
      low_index = index + 1;
    } else {
      high_index = index;
    }
  }
  if (low_index == session.end_index) return {{session.end_sequence, session.end_sequence}};
  const Entry& entry = get_entry(low_index);
  return {{entry.end_sequence - entry.update_count, entry.end_sequence},
          {&bytes_[entry.position % bytes_.get_size()], entry.size}};
}

}  // namespace furlong
