#include <fstream>

#include "common/file.h"
#include "unit/storage/files/read_fault.h"
#include "unit/storage/files/segment_store_fixture.h"

namespace trafmat {
namespace {

SegmentInfo describe_unreadable_file(SegmentId id) {
  return {.id = id, .is_damaged = true, .may_lack_last_records = true};
}

class SegmentRecoveryTest : public SegmentStoreTest {
 protected:
  [[nodiscard]] std::uint64_t get_records_end() const { return kPageSize + get_info().byte_count; }

  void flip_bit(std::uint64_t offset) const {
    std::fstream file(get_path(), std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset))
        .put(static_cast<char>(byte ^ (1 << offset % 8)));
  }
};

TEST_F(SegmentRecoveryTest, TornLastWriteIsDroppedAndTheSegmentStaysAppendable) {
  ASSERT_OK(append_record(100));
  const std::uint64_t torn_offset = get_records_end() + 200;
  ASSERT_OK(wait_for_result(start_append({generate_record(9000), generate_record(70'000)})));
  flip_bit(torn_offset);

  reopen_store();
  EXPECT_FALSE(get_info().is_damaged);
  expect_records(read_records(), std::span(records_).first(1));
  ASSERT_OK(wait_for_result(start_append({records_[1], records_[2]})));
  reopen_store();
  expect_records(read_records(), records_);
}

TEST_F(SegmentRecoveryTest, TruncatedFileYieldsItsCompleteRecords) {
  ASSERT_OK(append_record(5000));
  const std::uint64_t first_end = get_records_end();
  ASSERT_OK(append_record(5000));
  for (const std::uint64_t size : {first_end + 4000, first_end + 10, first_end}) {
    std::filesystem::resize_file(get_path(), size);
    reopen_store();
    expect_records(read_records(), std::span(records_).first(1));
  }
  ASSERT_OK(wait_for_result(start_append({records_[1]})));
  expect_records(read_records(), records_);
}

TEST_F(SegmentRecoveryTest, EveryFlippedByteBeforeTheLastWriteIsReportedAsDamage) {
  ASSERT_OK(append_record(10));
  const std::uint64_t begin = get_records_end();
  ASSERT_OK(append_record(10));
  const std::uint64_t end = get_records_end();
  ASSERT_OK(append_record(10));
  for (std::uint64_t offset = begin; offset < end; ++offset) {
    flip_bit(offset);
    EXPECT_EQ(read_records().error().code, ErrorCode::kCorrupt);
    reopen_store();
    EXPECT_TRUE(get_info().is_damaged) << "offset=" << offset;
    EXPECT_EQ(read_records().error().code, ErrorCode::kCorrupt);
    expect_records(read_records({.range = records_[0].metadata.sequences}), {&records_[0], 1});
    expect_records(read_records({.range = records_[2].metadata.sequences}), {&records_[2], 1});
    EXPECT_EQ(wait_for_result(store_->close_segment(kSegment)).error().code, ErrorCode::kCorrupt);
    flip_bit(offset);
    reopen_store();
  }
  expect_records(read_records(), records_);
}

TEST_F(SegmentRecoveryTest, CorruptFooterLosesNoRecord) {
  ASSERT_OK(append_record(70'000));
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  for (const std::uint64_t distance_from_end : {kPageSize - 30, std::size_t{7}, std::size_t{1}}) {
    flip_bit(std::filesystem::file_size(get_path()) - distance_from_end);
    reopen_store();
    EXPECT_FALSE(get_info().is_closed);
    expect_records(read_records(), records_);
    ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  }
}

TEST_F(SegmentRecoveryTest, ReadErrorIsCorruptionOfOnlyItsRecord) {
  ASSERT_OK(append_record(70'000));
  const std::uint64_t offset = get_records_end() + (2 * kPageSize);
  ASSERT_OK(append_record(70'000));
  const ScopedReadFault fault(get_path(), {offset, offset + 1});
  EXPECT_EQ(read_records().error().code, ErrorCode::kCorrupt);
  expect_records(read_records({.max_bytes = 0}), std::span(records_).first(1));
  reopen_store();
  EXPECT_TRUE(get_info().is_damaged);
  expect_records(read_records(), std::span(records_).first(1));
}

TEST_F(SegmentRecoveryTest, ReloadFindsTheRecordsOnceAReadErrorHasPassed) {
  ASSERT_OK(append_record(70'000));
  const std::uint64_t offset = get_records_end() + (2 * kPageSize);
  ASSERT_OK(append_record(70'000));
  const SegmentInfo expected = get_info();
  for (const OffsetRange range : {OffsetRange{0, UINT64_MAX}, {offset, offset + 1}}) {
    {
      const ScopedReadFault fault(get_path(), range);
      reopen_store();
      ASSERT_OK(wait_for_result(store_->reload_segment(kSegment)));
      EXPECT_TRUE(get_info().is_damaged);
    }
    ASSERT_OK(wait_for_result(store_->reload_segment(kSegment)));
    EXPECT_EQ(get_info(), expected);
    expect_records(read_records(), records_);
  }
}

TEST_F(SegmentRecoveryTest, VerificationReadsTheBytesAfterTheRecordsOfAnOpenSegment) {
  ASSERT_OK(append_record(10));
  ASSERT_OK(read_records({.verifies_file = true}));
  const std::uint64_t file_bytes = std::filesystem::file_size(get_path());
  const ScopedReadFault fault(get_path(), {file_bytes - 1, file_bytes});
  expect_records(read_records(), records_);
  const auto records = read_records({.verifies_file = true});
  ASSERT_FALSE(records.ok());
  EXPECT_EQ(records.error().code, ErrorCode::kCorrupt);
}

TEST_F(SegmentRecoveryTest, UnreadableInodeIsDamageButAMissingPermissionPreventsTheStart) {
  ASSERT_OK(append_record(10));
  store_.reset();
  {
    const ScopedOpenFault fault(get_path(), EACCES);
    EXPECT_FALSE(SegmentStore::open(config_).ok());
  }
  {
    const ScopedOpenFault fault(get_path(), EIO);
    ASSERT_OK(SegmentStore::open(config_));
    reopen_store();
    EXPECT_EQ(get_info(), describe_unreadable_file(kSegment));
  }
  ASSERT_OK(wait_for_result(store_->reload_segment(kSegment)));
  expect_records(read_records(), records_);
  EXPECT_EQ(store_->get_status().file_bytes, std::filesystem::file_size(get_path()));
}

TEST_F(SegmentRecoveryTest, UnreadableDiskIsReportedUntilAProbeSucceeds) {
  {
    const ScopedReadFault fault;
    EXPECT_FALSE(wait_for_result(store_->create_segment({.log = 1}, "")).ok());
    runtime_.run_blocking(store_->probe_disk());
    EXPECT_FALSE(store_->check_readable().ok());
  }
  runtime_.run_blocking(store_->probe_disk());
  EXPECT_OK(store_->check_readable());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(config_.directory)), 1);
}

TEST_F(SegmentRecoveryTest, SegmentWithACorruptHeaderIsListedAsDamagedUntilRemoved) {
  ASSERT_OK(append_record(10));
  SegmentInfo expected = get_info();
  expected.header.clear();
  expected.is_damaged = true;
  expected.has_corrupt_header = true;
  flip_bit(40);
  reopen_store();
  EXPECT_EQ(get_info(), expected);
  expect_records(read_records(), records_);
  EXPECT_EQ(append_record(10).error().code, ErrorCode::kCorrupt);
  ASSERT_OK(wait_for_result(store_->remove_segment(kSegment)));
  EXPECT_FALSE(std::filesystem::exists(get_path()));
}

TEST_F(SegmentRecoveryTest, RenamedAndEmptyFilesAreDamagedAndOtherFilesAreIgnored) {
  std::filesystem::rename(get_path(), config_.directory / format_segment_name({.log = 1}));
  ASSERT_OK(write_file_atomically(get_path(), ""));
  ASSERT_OK(write_file_atomically(config_.directory / "notes.txt", "text"));
  reopen_store();
  EXPECT_EQ(store_->list_segments(),
            (std::vector<SegmentInfo>{{.id = {.log = 1}, .is_damaged = true},
                                      describe_unreadable_file(kSegment)}));
}

TEST_F(SegmentRecoveryTest, DirectoryOfAnotherClusterKeyOrProcessIsRefused) {
  ASSERT_OK(append_record(10));
  EXPECT_EQ(SegmentStore::open(config_).error().code, ErrorCode::kConflict);
  store_.reset();
  for (const StoreIdentity identity : {StoreIdentity{8, 9}, StoreIdentity{7, 10}}) {
    config_.identity = identity;
    EXPECT_EQ(SegmentStore::open(config_).error().code, ErrorCode::kConflict);
  }
  config_.identity = {.cluster_id = 0, .key_fingerprint = 9};
  reopen_store();
  EXPECT_EQ(store_->get_identity().cluster_id, 7u);
  expect_records(read_records(), records_);
}

}  // namespace
}  // namespace trafmat
