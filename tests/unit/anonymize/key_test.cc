#include "anonymize/key.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/file.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

namespace fs = std::filesystem;

TEST(KeyTest, CreatedFileIsPrivateAndLoadsTheSameKey) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "key";
  const AnonymizationKey key = generate_key();
  ASSERT_OK(create_key_file(path, key));

  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(*load_key_file(path), key);
}

TEST(KeyTest, CreateNeverReplacesAKeyOrLeavesATemporaryFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "key";
  const AnonymizationKey key = generate_key();
  ASSERT_OK(create_key_file(path, key));

  EXPECT_EQ(create_key_file(path, generate_key()).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(*load_key_file(path), key);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.get_path()), {}), 1);
}

TEST(KeyTest, LoadRefusesOtherSizesWithoutQuotingTheContents) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "key";
  EXPECT_EQ(load_key_file(path).error().code, ErrorCode::kNotFound);
  for (const std::size_t size : {0, 31, 33, 64, 100000}) {
    ASSERT_OK(write_file_atomically(path, std::string(size, '#')));
    const Error error = load_key_file(path).error();
    EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(error.message, testing::HasSubstr("exactly 32 raw bytes"));
    EXPECT_THAT(error.message, testing::Not(testing::HasSubstr("##")));
  }
}

TEST(KeyTest, GeneratedKeysDiffer) { EXPECT_NE(generate_key(), generate_key()); }

// Stored data contains the fingerprint. Python's hmac module gave the expected value.
TEST(KeyTest, FingerprintIsStableAndDependsOnEveryByte) {
  const KeyFingerprint fingerprint = compute_key_fingerprint({});
  EXPECT_EQ(fingerprint, 0x22AF6632E368116AU);
  for (std::size_t i = 0; i < 32; ++i) {
    AnonymizationKey key;
    key.bytes[i] = 1;
    EXPECT_NE(compute_key_fingerprint(key), fingerprint);
  }
}

}  // namespace
}  // namespace trafmat
