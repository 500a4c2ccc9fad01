#include "server/deployment/etcd_cluster_id.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "common/file.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::string_literals;

constexpr std::uint64_t kClusterId = 0xcdf8'1819'4e3a'8c32;

// Returns etcd's Metadata message for member id 7.
std::string encode_metadata(std::uint64_t cluster_id) {
  std::string bytes = "\x08\x07\x10";
  for (; cluster_id >= 0x80; cluster_id >>= 7) {
    bytes += static_cast<char>(cluster_id | 0x80);
  }
  return bytes + static_cast<char>(cluster_id);
}

std::uint32_t compute_checksum(std::uint64_t cluster_id) {
  const std::string bytes = encode_metadata(cluster_id);
  return boost::crc<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>(bytes.data(), bytes.size());
}

std::string encode_log_file(std::uint64_t cluster_id) {
  return "\x04\0\0\0\0\0\0\x84\x08\x04\x10\0\0\0\0\0"
         "\x13\0\0\0\0\0\0\x85\x08\x01\x10\x05\x1a\x0d"s +
         encode_metadata(cluster_id) + "\0\0\0\0\0further records"s;
}

TEST(EtcdClusterIdTest, SuccessorsKeepTheChecksumAndAreOrdered) {
  std::uint64_t id = kClusterId;
  for (int step_count = 1; step_count < 1 << 15; ++step_count) {
    id = get_next_cluster_id(id);
    ASSERT_NE(id, kClusterId);
    ASSERT_EQ(compute_checksum(id), compute_checksum(kClusterId));
    ASSERT_EQ(is_later_cluster_id(id, kClusterId), step_count < 1 << 14);
    ASSERT_FALSE(is_later_cluster_id(id, kClusterId + 1));
  }
}

TEST(EtcdClusterIdTest, InterruptedChangeIsCompletedInEveryFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_directory = directory.get_path() / "member" / "wal";
  const std::uint64_t next_id = get_next_cluster_id(kClusterId);
  ASSERT_TRUE(make_directories(log_directory));
  ASSERT_TRUE(write_file_atomically(log_directory / "0.wal", encode_log_file(next_id)));
  ASSERT_TRUE(write_file_atomically(log_directory / "1.wal", encode_log_file(kClusterId)));

  EXPECT_EQ(read_cluster_id(directory.get_path()).value(), next_id);
  EXPECT_FALSE(write_cluster_id(directory.get_path(), kClusterId + 1));
  EXPECT_TRUE(write_cluster_id(directory.get_path(), next_id));

  for (const char* name : {"0.wal", "1.wal"}) {
    EXPECT_EQ(read_file(log_directory / name).value(), encode_log_file(next_id));
  }
}

}  // namespace
}  // namespace trafmat
