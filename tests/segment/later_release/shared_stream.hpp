#pragma once

#include "segment/segment_file.hpp"
#include "support/random_feed.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// The same stream in every process, so that writers of several builds can take turns at it.
class SharedStream {
 public:
  static constexpr std::uint64_t kUpdateCount = 3000;

  explicit SharedStream(const std::string& directory)
      : options_{
            directory, "test", 4096, RandomFeed::kInstrumentCount, 3600 * kSecondNs, "", RandomFeed::kUserKindCount} {
    test_time_ns = TestHost::kStartTimeNs;
    EpochModel& epoch = model_.begin_epoch(test_time_ns);
    RandomFeed feed(1, 50);
    while (epoch.get_last_sequence() < kUpdateCount) epoch.publish(feed.generate_update(epoch), ++test_time_ns);
    epoch_ = &epoch;
  }

  [[nodiscard]] const StreamModel& get_model() const { return model_; }
  [[nodiscard]] const EpochModel& get_epoch() const { return *epoch_; }

  // Runs a writer up to `last_sequence`, which calls before_update(writer) before each update and ends like a crash.
  // Returns whether it resumed a table.
  template <typename BeforeUpdate>
  bool write_until(std::uint64_t last_sequence, BeforeUpdate before_update) const {
    const SegmentFile file = SegmentFile::open_for_writer(options_);
    ModelWriter writer(file.get_bytes());
    const bool has_resumed = writer.get_writer().has_table();
    writer.resume_or_install(*epoch_);
    while (writer.get_sequence() < last_sequence) {
      before_update(writer.get_writer());
      writer.commit_until(writer.get_sequence() + 1);
    }
    return has_resumed;
  }

 private:
  SegmentFile::WriterOptions options_;
  StreamModel model_;
  const EpochModel* epoch_ = nullptr;
};

// Exit statuses of main.cpp.
inline constexpr int kInstalledStatus = 10;
inline constexpr int kResumedStatus = 11;

}  // namespace furlong::test_support
