#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "model/writer_trace.hpp"

// The C++ release/acquire model for one writer and one reader that never stores.
//
// Each location's stores are ordered as the writer made them. A load may return any of them that is not older than one
// that the reader has already loaded there, or than one in the reader's view: the prefix of the writer's program that
// happens before the load. A store releases the prefix that ends at itself (release) or at the last release fence
// (relaxed). An acquire load adds that prefix to the view at once, and a relaxed load at the next acquire fence.
// A non-temporal store is ordered by fence_streamed alone, so a view has a second prefix for those.
namespace furlong::test_support {

// A line of the product with a fence, an acquire load or a release store.
struct OrderingSite {
  std::string path;  // Below src/.
  int line = 0;
};

// One of `count` parts of a search. The executions that share their first `depth` choices form a subtree, and the
// subtrees go to the shards in turn. A shard runs only the first execution of another shard's subtree.
struct Shard {
  std::size_t index = 0;
  std::size_t count = 1;
  std::size_t depth = 16;
};

// Enumerates, depth first, the values that a reader's loads can return.
class WeakMemory {
 public:
  struct Options {
    // A load returns the oldest permitted value by default. At most this many loads of an execution do otherwise.
    std::size_t max_deviation_count = SIZE_MAX;
    std::optional<OrderingSite> weakened_site;  // Its access becomes relaxed, or its fence is removed.
    Shard shard;
    const void* cursor = nullptr;  // If set, this location has the limit kMaxCursorLoads.
  };

  // Memory must reflect the first `begin` steps, all of which happen before the reader starts.
  WeakMemory(const std::vector<WriterTrace::Step>& steps, std::size_t begin, const Options& options)
      : options_(options) {
    View fenced;
    for (std::size_t index = begin; index < steps.size(); ++index) {
      const WriterTrace::Step& step = steps[index];
      const bool is_release = is_ordered(step.access);
      if (step.address == nullptr) {
        if (is_release) fenced = {index + 1, step.access.is_streamed ? index + 1 : fenced.streamed_end};
        continue;
      }
      View released = is_release ? View{index + 1, fenced.streamed_end} : fenced;
      if (step.access.is_streamed) released = {fenced.streamed_end, fenced.streamed_end};
      add_store(step, index, released);
    }
  }

  // Runs `read` with the next combination of values. False if that was the last one.
  template <typename Read>
  bool run_execution(Read&& read) {
    for (auto& [address, location] : locations_) location.oldest_index = location.load_count = 0;
    view_ = pending_view_ = {};
    choice_index_ = deviation_count_ = load_count_ = 0;
    is_writer_visible_ = false;
    const Interceptor interceptor(*this);
    read();
    const Shard& shard = options_.shard;
    if (subtree_index_ % shard.count == shard.index) {
      ++execution_count_;
    } else if (choices_.size() > shard.depth) {
      choices_.resize(shard.depth);
    }
    while (!choices_.empty() && ++choices_.back().index == choices_.back().count) choices_.pop_back();
    if (choices_.size() <= shard.depth) ++subtree_index_;
    return !choices_.empty();
  }

  // Of this shard's subtrees.
  [[nodiscard]] std::size_t get_execution_count() const { return execution_count_; }
  // Of the last execution.
  [[nodiscard]] std::size_t get_load_count() const { return load_count_; }

 private:
  // Two attempts to read a table entry. Later attempts add no behaviour, so they see the writer's final values.
  static constexpr std::size_t kMaxLoadsPerLocation = 6;
  // A lapped reader checks its segment before the snapshot, which loads the cursor several times without a retry.
  static constexpr std::size_t kMaxCursorLoads = 12;
  // One attempt to read a slot, in an exhaustive search. A failed attempt has no effect, and each further one would
  // multiply the executions by every order in which the slot's words can appear.
  static constexpr std::size_t kMaxLoadsPerSlotVersion = 2;

  struct View {
    std::size_t end = 0;
    std::size_t streamed_end = 0;

    [[nodiscard]] View join(const View& other) const {
      return {std::max(end, other.end), std::max(streamed_end, other.streamed_end)};
    }
    friend bool operator==(const View&, const View&) = default;
  };
  struct Store {
    std::uint64_t value = 0;
    std::size_t step_index = 0;
    bool is_streamed = false;
    View released;
  };
  struct Location {
    std::vector<Store> stores;  // The first is the initial value.
    std::size_t oldest_index = 0;
    std::size_t load_count = 0;
  };
  struct Choice {
    std::size_t index;
    std::size_t count;
  };

  class Interceptor final : public AccessInterceptor {
   public:
    explicit Interceptor(WeakMemory& memory) : memory_(memory) {}
    std::uint64_t on_load(const void* address, std::size_t, std::uint64_t value, const Access& access) override {
      return memory_.load(address, access).value_or(value);
    }
    void on_fence(const Access& access) override {
      if (memory_.is_ordered(access)) memory_.view_ = memory_.view_.join(memory_.pending_view_);
    }

   private:
    WeakMemory& memory_;
  };

  [[nodiscard]] bool is_ordered(const Access& access) const {
    const std::optional<OrderingSite>& site = options_.weakened_site;
    const bool is_weakened = site && site->line == access.line && std::string_view(access.file).ends_with(site->path);
    return access.order != std::memory_order_relaxed && !is_weakened;
  }

  // Readers load single bytes as part of their word, so a byte store is a store of that word.
  void add_store(const WriterTrace::Step& step, std::size_t step_index, const View& released) {
    const std::size_t offset = step.size == 1 ? reinterpret_cast<std::uintptr_t>(step.address) % 8 : 0;
    const std::byte* const address = static_cast<std::byte*>(step.address) - offset;
    std::vector<Store>& stores = locations_[address].stores;
    if (stores.empty()) std::memcpy(&stores.emplace_back().value, address, step.size == 1 ? 8 : step.size);
    std::uint64_t value = stores.back().value;
    std::memcpy(reinterpret_cast<std::byte*>(&value) + offset, &step.new_value, step.size);
    stores.push_back({value, step_index, step.access.is_streamed, released});
  }

  // Empty for a location that the writer does not change.
  std::optional<std::uint64_t> load(const void* address, const Access& access) {
    ++load_count_;
    const bool is_acquire = is_ordered(access);
    const auto entry = locations_.find(address);
    if (entry == locations_.end()) return std::nullopt;
    Location& location = entry->second;
    const bool is_limited = location.stores.back().is_streamed && options_.max_deviation_count == SIZE_MAX;
    const std::size_t max_load_count = address == options_.cursor ? kMaxCursorLoads
                                       : is_limited               ? kMaxLoadsPerSlotVersion
                                                                  : kMaxLoadsPerLocation;
    is_writer_visible_ = is_writer_visible_ || ++location.load_count > max_load_count;
    if (is_writer_visible_) return location.stores.back().value;

    for (std::size_t index = location.oldest_index + 1; index < location.stores.size(); ++index) {
      const Store& store = location.stores[index];
      if (store.step_index < (store.is_streamed ? view_.streamed_end : view_.end)) location.oldest_index = index;
    }
    location.oldest_index = choose_store(location);
    const Store& store = location.stores[location.oldest_index];
    pending_view_ = pending_view_.join(store.released);
    if (is_acquire) view_ = view_.join(store.released);
    return store.value;
  }

  std::size_t choose_store(const Location& location) {
    if (deviation_count_ == options_.max_deviation_count) return location.oldest_index;
    candidates_.clear();
    for (std::size_t index = location.oldest_index; index < location.stores.size(); ++index) {
      // An older store of the same value that releases no more permits every execution that this one does.
      const Store& store = location.stores[index];
      const auto subsumes = [&](std::size_t older_index) {
        const Store& older = location.stores[older_index];
        return older.value == store.value && older.released.join(store.released) == store.released;
      };
      if (std::ranges::none_of(candidates_, subsumes)) candidates_.push_back(index);
    }
    if (candidates_.size() == 1) return candidates_[0];
    if (choice_index_ == choices_.size()) choices_.push_back({0, candidates_.size()});
    const std::size_t index = choices_[choice_index_++].index;
    if (index != 0) ++deviation_count_;
    return candidates_[index];
  }

  Options options_;
  std::unordered_map<const void*, Location> locations_;
  std::vector<Choice> choices_;
  std::vector<std::size_t> candidates_;
  std::size_t subtree_index_ = 0;
  std::size_t execution_count_ = 0;

  View view_;
  View pending_view_;
  std::size_t choice_index_ = 0;
  std::size_t deviation_count_ = 0;
  std::size_t load_count_ = 0;
  bool is_writer_visible_ = false;
};

}  // namespace furlong::test_support
