#include "scenario/reader/change_sampler.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace furlong::scenario {
namespace {

// Whether the sampler reports the change at sequence 10 as overtaken, after one at 11 with `first_kind_bits`.
bool is_second_change_overtaken(std::uint64_t first_kind_bits) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("record");
  RecordWriter<FeederHeader> writer(path, {}, 4096);
  ChangeSampler sampler(writer);
  sampler.add_change({}, {{.sequence = 11, .instrument = {0}}, 11, 1, first_kind_bits}, 11, 0);
  sampler.add_change({}, {{.sequence = 10, .instrument = {1}}, 10, 1, Change::get_kind_bit(UpdateKind::kQuote)}, 11,
                     kSecondNs);
  const RecordFile<FeederHeader> file(path);
  return file.get_records().back().get_record<ChangeRecord>().was_overtaken != 0;
}

TEST(ChangeSampler, OnlyARepeatedChangeMayPrecedeAnOlderUpdate) {
  EXPECT_TRUE(is_second_change_overtaken(Change::get_kind_bit(UpdateKind::kQuote)));
  EXPECT_FALSE(is_second_change_overtaken(~std::uint64_t{1}));
}

}  // namespace
}  // namespace furlong::scenario
