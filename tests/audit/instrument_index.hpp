// Which of the audit's symbols each handle of a subscriber denotes.

#pragma once

#include <furlong/subscriber.hpp>

#include <string>
#include <vector>

#include "commands.hpp"

namespace audit {

class InstrumentIndex {
 public:
  struct Entry {
    std::uint32_t partition;
    std::uint32_t symbol_index;
  };

  InstrumentIndex(const Options& options, const furlong::Subscriber& subscriber)
      : options_(options), subscriber_(subscriber), handles_(options.symbol_roots.size()) {}

  [[nodiscard]] Entry find_entry(furlong::InstrumentHandle handle) {
    if (handle.index >= entries_.size()) add_new_handles();
    return entries_.at(handle.index);
  }

  [[nodiscard]] const std::vector<furlong::InstrumentHandle>& list_handles(std::uint32_t partition) {
    add_new_handles();
    return handles_[partition];
  }

 private:
  // A handle denotes one symbol for the subscriber's lifetime, so its symbol is looked up only once. With a stride,
  // handles have the order of SubscriberOptions::symbols.
  void add_new_handles() {
    const std::uint32_t count = count_subscribed(options_.workload, options_.stride);
    for (auto index = static_cast<std::uint32_t>(entries_.size()); index < subscriber_.get_instrument_count();
         ++index) {
      Entry entry{index / count, index % count * options_.stride};
      if (options_.stride == 1) {
        const std::string symbol(subscriber_.get_symbol({index}));
        entry = {static_cast<std::uint32_t>(options_.symbol_roots.find(symbol.at(0))),
                 static_cast<std::uint32_t>(std::stoul(symbol.substr(1)))};
      }
      entries_.push_back(entry);
      handles_.at(entry.partition).push_back({index});
    }
  }

  const Options& options_;
  const furlong::Subscriber& subscriber_;
  std::vector<Entry> entries_;                                   // By handle.
  std::vector<std::vector<furlong::InstrumentHandle>> handles_;  // By partition.
};

}  // namespace audit
