#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "furlong/feed_message.hpp"

namespace furlong {

// Copies of feed batches, for one thread. A standby's feed thread fills it without the core's lock, and so reads its
// sockets while the StreamFollower holds that (journal/standby-throughput.md). It allocates only in its constructor.
class FeedQueue {
 public:
  FeedQueue(std::size_t max_batch_count, std::size_t max_update_count) {
    batches_.reserve(max_batch_count);
    updates_.reserve(max_update_count);
  }

  // False, and changes nothing, if the batch does not fit.
  [[nodiscard]] bool push_batch(FeedBatch batch) noexcept {
    if (batches_.size() == batches_.capacity() || batch.updates.size() > updates_.capacity() - updates_.size()) {
      return false;
    }
    updates_.insert(updates_.end(), batch.updates.begin(), batch.updates.end());
    batch.updates = std::span(updates_).last(batch.updates.size());
    batches_.push_back(batch);
    return true;
  }
  void clear() noexcept {
    batches_.clear();
    updates_.clear();
  }

  [[nodiscard]] std::span<const FeedBatch> get_batches() const noexcept { return batches_; }

 private:
  std::vector<FeedBatch> batches_;
  std::vector<Update> updates_;
};

}  // namespace furlong
