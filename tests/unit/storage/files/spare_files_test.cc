#include <atomic>

#include "unit/storage/files/segment_store_fixture.h"

namespace trafmat {
namespace {

class SpareFilesTest : public SegmentStoreTest {
 protected:
  // Fills kSegment, removes it and returns the size of its file.
  std::uint64_t remove_large_segment() {
    for (int index = 0; index < 12; ++index) {
      EXPECT_OK(append_record(100'000));
    }
    EXPECT_OK(wait_for_result(store_->close_segment(kSegment)));
    const std::uint64_t file_bytes = std::filesystem::file_size(get_path());
    EXPECT_OK(wait_for_result(store_->remove_segment(kSegment)));
    return file_bytes;
  }

  [[nodiscard]] std::ptrdiff_t count_files() const {
    return std::distance(std::filesystem::directory_iterator(config_.directory), {});
  }
};

TEST_F(SpareFilesTest, ReusedFileYieldsNoRecordOrFooterOfAnEarlierCopyOfTheSameSegment) {
  const std::uint64_t file_bytes = remove_large_segment();
  ASSERT_OK(wait_for_result(store_->create_segment(kSegment, "header", file_bytes)));
  ASSERT_EQ(std::filesystem::file_size(get_path()), file_bytes);
  EXPECT_EQ(store_->get_status().file_bytes, file_bytes);
  EXPECT_EQ(count_files(), 1);

  for (std::size_t record_count = 0; record_count < 3; ++record_count) {
    reopen_store();
    EXPECT_FALSE(get_info().is_closed);
    EXPECT_FALSE(get_info().is_damaged);
    expect_records(read_records(), std::span(records_).first(record_count));
    ASSERT_OK(wait_for_result(start_append({records_[record_count]})));
  }
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  EXPECT_LT(store_->get_status().file_bytes, file_bytes / 3);
  reopen_store();
  EXPECT_TRUE(get_info().is_closed);
  expect_records(read_records(), std::span(records_).first(3));
}

TEST_F(SpareFilesTest, SmallSegmentDoesNotOccupyALargeFile) {
  const std::uint64_t file_bytes = remove_large_segment();
  ASSERT_OK(wait_for_result(store_->create_segment(kSegment, "header", file_bytes / 2)));
  EXPECT_EQ(std::filesystem::file_size(get_path()), kPageSize);
  EXPECT_EQ(store_->get_status().file_bytes, file_bytes + kPageSize);
}

TEST_F(SpareFilesTest, FailedCreationDeletesTheFileThatItTook) {
  const auto should_fail = std::make_shared<std::atomic<bool>>();
  config_.sync_file = [should_fail](int descriptor) {
    // The header then cannot be read back.
    return *should_fail ? ::ftruncate(descriptor, 0) : ::fdatasync(descriptor);
  };
  reopen_store();
  const std::uint64_t file_bytes = remove_large_segment();
  *should_fail = true;
  EXPECT_FALSE(wait_for_result(store_->create_segment(kSegment, "header", file_bytes)).ok());
  EXPECT_EQ(count_files(), 0);
}

TEST_F(SpareFilesTest, UnusedFileIsDeletedWhenItExpires) {
  config_.spare_lifetime = std::chrono::milliseconds(10);
  reopen_store();
  remove_large_segment();
  EXPECT_TRUE(wait_until([&] { return store_->get_status().file_bytes == 0; }));
  EXPECT_EQ(count_files(), 0);
}

TEST_F(SpareFilesTest, UnusedFileIsDeletedBeforeTheStoreIsFull) {
  config_.spare_lifetime = std::chrono::hours(1);
  config_.quota_bytes = 2 << 20;
  reopen_store();
  const std::uint64_t file_bytes = remove_large_segment();
  ASSERT_EQ(count_files(), 1);
  const std::string large_header(config_.quota_bytes - file_bytes - 100'000, 'h');
  ASSERT_OK(wait_for_result(store_->create_segment(kSegment, large_header)));
  EXPECT_FALSE(store_->is_full());
  EXPECT_TRUE(wait_until([&] { return count_files() == 1; }));
}

TEST_F(SpareFilesTest, UnusedFileIsDeletedAtTheNextStart) {
  remove_large_segment();
  reopen_store();
  EXPECT_EQ(count_files(), 0);
}

}  // namespace
}  // namespace trafmat
