#include "wire/envelope.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>
#include <vector>

namespace furlong {

class EnvelopeTest : public testing::Test {
 protected:
  using Bytes = std::vector<std::byte>;

  static constexpr SecretKey kOldKey{std::byte{1}};
  static constexpr SecretKey kNewKey{std::byte{2}};

  static std::shared_ptr<KeyStore> make_store(const std::vector<SecretKey>& keys, std::string_view stream = "test",
                                              std::string_view purpose = kClusterKeyPurpose) {
    return std::make_shared<KeyStore>(purpose, stream, [keys] { return keys; });
  }

  // With a body of 8 bytes and a payload of 28.
  static Bytes seal_datagram(EnvelopeWriter& envelope_writer, std::uint16_t flags = 0) {
    Bytes bytes(sizeof(WireHeader) + 36, std::byte{7});
    write_unaligned(bytes, 0, WireHeader{.type = MessageType::kLive, .flags = flags, .epoch = {3, 4}});
    envelope_writer.seal_datagram(bytes, sizeof(WireHeader) + 8);
    return bytes;
  }
  EnvelopeStatus verify_datagram_from(const EnvelopeOptions& options) {
    EnvelopeWriter other_writer(options);
    return reader.verify_datagram(seal_datagram(other_writer));
  }
  static std::pair<std::uint64_t, std::uint32_t> get_nonce(const Bytes& bytes) {
    return {read_unaligned<WireHeader>(bytes).run_id, read_unaligned<WireHeader>(bytes).counter};
  }
  void set_counter(std::uint32_t counter) { writer.header_.counter = counter; }

  std::vector<SecretKey> file_keys{kOldKey};
  std::shared_ptr<KeyStore> store = std::make_shared<KeyStore>(kClusterKeyPurpose, "test", [this] {
    if (file_keys.empty()) throw std::runtime_error("the file is empty");
    return file_keys;
  });
  EnvelopeWriter writer{{"test", store}};
  EnvelopeReader reader{{"test", store}};
};

namespace {

using enum EnvelopeStatus;

TEST_F(EnvelopeTest, ChangeOfAnyBitIsRefusedEvenWithAMatchingChecksum) {
  const Bytes intact = seal_datagram(writer);
  ASSERT_EQ(reader.verify_datagram(intact), kValid);
  for (std::size_t bit_index = 0; bit_index < 8 * intact.size(); ++bit_index) {
    Bytes bytes = intact;
    bytes[bit_index / 8] ^= std::byte(1U << bit_index % 8);
    write_checksum(bytes);
    EXPECT_EQ(reader.verify_datagram(bytes) == kValid, bytes == intact) << "bit_index=" << bit_index;
  }
  for (std::size_t size = 0; size < 2 * intact.size(); ++size) {
    Bytes bytes = intact;
    bytes.resize(size);
    if (size >= 16) write_checksum(bytes);
    EXPECT_EQ(reader.verify_datagram(bytes) == kValid, bytes == intact) << "size=" << size;
  }
}

TEST_F(EnvelopeTest, KeyDependsOnTheSecretTheStreamAndThePurpose) {
  EXPECT_EQ(verify_datagram_from({"test", make_store({kOldKey})}), kValid);
  EXPECT_EQ(verify_datagram_from({"test", make_store({kNewKey})}), kUnauthenticated);
  EXPECT_EQ(verify_datagram_from({"test", make_store({kOldKey}, "other")}), kUnauthenticated);
  EXPECT_EQ(verify_datagram_from({"test", make_store({kOldKey}, "test", kFeedKeyPurpose)}), kUnauthenticated);
}

TEST_F(EnvelopeTest, BothSidesHaveAKeyOrNeither) {
  EXPECT_EQ(verify_datagram_from({"test"}), kUnauthenticated);
  EnvelopeWriter plain_writer({"test"});
  EnvelopeReader plain_reader({"test"});
  EXPECT_EQ(plain_reader.verify_datagram(seal_datagram(writer)), kUnauthenticated);
  Bytes bytes = seal_datagram(plain_writer);
  EXPECT_EQ(plain_reader.verify_datagram(bytes), kValid);
  bytes.back() ^= std::byte{1};
  EXPECT_EQ(plain_reader.verify_datagram(bytes), kMalformed);
}

TEST_F(EnvelopeTest, StatusNamesTheCauseOfARefusal) {
  EXPECT_EQ(verify_datagram_from({"other", store}), kForeign);
  EXPECT_EQ(verify_datagram_from({"test", store, 1}), kForeign);
  EXPECT_EQ(verify_datagram_from({"test", store, 0, 5}), kValid);  // Of another site.
  EXPECT_EQ(reader.verify_datagram(seal_datagram(writer, 0x0080)), kValid);
  EXPECT_EQ(reader.verify_datagram(seal_datagram(writer, 0x0100)), kUnsupported);
  Bytes bytes = seal_datagram(writer);
  bytes.back() ^= std::byte{1};
  EXPECT_EQ(reader.verify_datagram(bytes), kMalformed);
  bytes.resize(32);
  bytes[offsetof(WireHeader, format_version)] = std::byte{5};
  write_checksum(bytes);
  EXPECT_EQ(reader.verify_datagram(bytes), kOtherVersion);
}

TEST_F(EnvelopeTest, NeighbouringStepsOfARotationAcceptEachOther) {
  const std::vector<std::vector<SecretKey>> steps{{kOldKey}, {kOldKey, kNewKey}, {kNewKey, kOldKey}, {kNewKey}};
  for (std::size_t step = 1; step < steps.size(); ++step) {
    file_keys = steps[step];
    store->reload_keys();
    EXPECT_EQ(verify_datagram_from({"test", make_store(steps[step - 1])}), kValid);
    EXPECT_EQ(EnvelopeReader({"test", make_store(steps[step - 1])}).verify_datagram(seal_datagram(writer)), kValid);
  }
  EXPECT_EQ(verify_datagram_from({"test", make_store({kOldKey})}), kUnauthenticated);
  file_keys.clear();
  EXPECT_THROW(store->reload_keys(), std::runtime_error);
  EXPECT_EQ(verify_datagram_from({"test", make_store({kNewKey})}), kValid);
}

TEST_F(EnvelopeTest, NonceIsNewAfterARestartAReloadAndTheLastCounter) {
  std::set<std::pair<std::uint64_t, std::uint32_t>> nonces;
  const auto expect_new_nonces = [&](EnvelopeWriter& envelope_writer) {
    for (int count = 0; count < 4; ++count) {
      const auto nonce = get_nonce(seal_datagram(envelope_writer));
      EXPECT_TRUE(nonces.insert(nonce).second && nonce.second != 0);
    }
  };
  expect_new_nonces(writer);
  EnvelopeWriter restarted_writer({"test", store});
  expect_new_nonces(restarted_writer);
  file_keys.push_back(kNewKey);
  store->reload_keys();
  expect_new_nonces(writer);
  set_counter(UINT32_MAX - 1);
  expect_new_nonces(writer);
}

TEST_F(EnvelopeTest, ChildOfForkStartsAnotherRun) {
  const std::uint64_t run_id = get_nonce(seal_datagram(writer)).first;
  const pid_t child_id = fork();
  if (child_id == 0) _exit(get_nonce(seal_datagram(writer)).first != run_id ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(get_nonce(seal_datagram(writer)).first, run_id);
}

TEST_F(EnvelopeTest, ShorterBodyReadsAsZerosAndThePayloadFollowsAnyBody) {
  struct Longer {
    WireHeader header;
    std::uint64_t first_field = 1;
    std::uint64_t second_field = 1;
  };
  const Bytes bytes = seal_datagram(writer);
  EXPECT_EQ(read_fixed_part<Longer>(bytes).first_field, 0x0707'0707'0707'0707U);
  EXPECT_EQ(read_fixed_part<Longer>(bytes).second_field, 0U);
  EXPECT_EQ(get_payload(bytes).size(), 28U);
}

}  // namespace
}  // namespace furlong
