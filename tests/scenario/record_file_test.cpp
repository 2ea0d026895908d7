#include "scenario/records/record_file.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

namespace furlong::scenario {
namespace {

TEST(RecordFile, HoldsEveryRecordBeforeAndAfterTheReservedSpaceIsFull) {
  const std::string path = testing::TempDir() + "record_file_test." + std::to_string(getpid());
  RecordWriter<FeederHeader> writer(path, {}, 3 * sizeof(PublisherWindowRecord));
  for (std::uint32_t count = 1; count <= 6; ++count) {
    const std::vector<BucketCount> buckets(count % 2, {count, count});
    writer.append(PublisherWindowRecord{count}, std::span(buckets));

    const RecordFile<FeederHeader> file(path);
    ASSERT_EQ(file.get_records().size(), count);
    const RecordView& record = file.get_records().back();
    EXPECT_EQ(record.get_record<PublisherWindowRecord>().begin_time_ns, count);
    EXPECT_EQ((record.get_tail<PublisherWindowRecord, BucketCount>().size()), buckets.size());
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace furlong::scenario
