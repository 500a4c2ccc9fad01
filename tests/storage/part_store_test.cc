#include "storage/part_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "common/runtime.h"
#include "storage/compaction_policy.h"
#include "storage/segment_format.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kQuotaBytes = 32 << 20;  // Makes files of 1 MiB.
constexpr std::uint64_t kFramePacketCount = 100;

PartInfo make_info(FeedId feed, std::uint64_t frame, std::uint32_t byte_count = 40'000) {
  return {.id = {feed, frame * kFramePacketCount, 77, 3},
          .valid_end = (frame + 1) * kFramePacketCount,
          .byte_count = byte_count};
}

SharedBytes make_bytes(const PartInfo& info) {
  ByteBuffer buffer(info.byte_count);
  std::ranges::generate(buffer.span(), std::minstd_rand(info.id.valid_begin + info.id.feed + 1));
  return std::move(buffer).share();
}

class PartStoreTest : public testing::Test {
 protected:
  void SetUp() override { reopen_store(); }
  void TearDown() override { close_store(); }

  void close_store() {
    if (segments_) {
      segments_->stop();
      runtime_->stop();
    }
    store_.reset();
    segments_.reset();
  }

  void reopen_store() {
    close_store();
    runtime_.emplace(1);
    segments_ = SegmentStore::open(config_).value();
    store_ = runtime_
                 ->run_blocking(PartStore::open(*segments_, runtime_->get_next_executor(),
                                                max_uncommitted_bytes_))
                 .value();
  }

  Status write_part(const PartInfo& info) { return write_part(info, make_bytes(info)); }
  Status write_part(const PartInfo& info, SharedBytes bytes) {
    return runtime_->run_blocking(store_->write_part(info, std::move(bytes)).wait());
  }

  void write_frames(FeedId feed_count, OffsetRange frames) {
    for (std::uint64_t frame = frames.begin; frame < frames.end; ++frame) {
      std::vector<Future<Status>> writes;
      for (FeedId feed = 0; feed < feed_count; ++feed) {
        const PartInfo info = make_info(feed, frame, frame % 4 == 0 ? 70'000 : 9'000);
        writes.push_back(store_->write_part(info, make_bytes(info)));
      }
      for (const Future<Status>& write : writes) {
        ASSERT_OK(runtime_->run_blocking(write.wait()));
      }
    }
  }

  // Returns the number of parts of `feed`.
  std::size_t verify_parts(FeedId feed) {
    const std::vector<PartInfo> parts = store_->list_parts(feed, {0, UINT64_MAX});
    for (const PartInfo& info : parts) {
      const Result<SharedBytes> bytes = runtime_->run_blocking(store_->read_part(info.id));
      EXPECT_TRUE(bytes && std::ranges::equal(bytes->span(), make_bytes(info).span()))
          << format_part_id(info.id);
    }
    return parts.size();
  }

  std::uint64_t count_file_bytes() const {
    std::uint64_t byte_count = 0;
    for (const SegmentInfo& file : segments_->list_part_files()) {
      byte_count += file.byte_count;
    }
    return byte_count;
  }

  void corrupt_first_file(std::streamoff offset) const {
    std::fstream file(config_.directory / format_segment_name(make_part_file_id(0)),
                      std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(offset, offset < 0 ? std::ios::end : std::ios::beg) << "corrupt bytes";
    ASSERT_TRUE(file.flush());
  }

  TemporaryDirectory directory_;
  std::uint64_t max_uncommitted_bytes_ = kDefaultMaxUncommittedBytes;
  std::atomic<bool> fails_sync_ = false;
  SegmentStoreConfig config_{.directory = directory_.get_path(),
                             .identity = {7, 9},
                             .reserve_bytes = 0,
                             .quota_bytes = kQuotaBytes,
                             .sync_file = [this](int) { return fails_sync_ ? -1 : 0; }};
  std::optional<Runtime> runtime_;
  std::unique_ptr<SegmentStore> segments_;
  std::unique_ptr<PartStore> store_;
};

TEST_F(PartStoreTest, PartsOfClosedAndOpenFilesSurviveRestarts) {
  for (std::uint64_t round = 0; round < 3; ++round) {
    write_frames(4, {round * 30, (round + 1) * 30});
    reopen_store();
    for (FeedId feed = 0; feed < 4; ++feed) {
      EXPECT_EQ(verify_parts(feed), (round + 1) * 30);
    }
  }
  EXPECT_THAT(segments_->list_segments(), testing::IsEmpty());
}

TEST_F(PartStoreTest, ListsThePartsWhoseFramesIntersectTheRange) {
  write_frames(2, {0, 5});
  EXPECT_THAT(
      store_->list_parts(1, {199, 301}),
      testing::ElementsAre(make_info(1, 1, 9'000), make_info(1, 2, 9'000), make_info(1, 3, 9'000)));
  EXPECT_THAT(store_->list_parts(1, {200, 300}), testing::ElementsAre(make_info(1, 2, 9'000)));
  EXPECT_THAT(store_->list_parts(2, {0, 500}), testing::IsEmpty());
}

TEST_F(PartStoreTest, RepeatedWriteSucceedsUnlessItsBytesDiffer) {
  PartInfo info = make_info(0, 0);
  const Future<Status> first = store_->write_part(info, make_bytes(info));
  ASSERT_OK(write_part(info));
  EXPECT_TRUE(first.is_ready());
  EXPECT_EQ(write_part(info, make_bytes(make_info(0, 1))).error().code, ErrorCode::kConflict);

  store_->mark_committed(info.id);
  info.is_relocated = true;
  ASSERT_OK(write_part(info));
  EXPECT_TRUE(store_->list_parts(0, {0, 1}).front().is_committed);
  reopen_store();
  EXPECT_THAT(store_->list_parts(0, {0, 1}), testing::ElementsAre(info));
  EXPECT_EQ(verify_parts(0), 1U);
}

TEST_F(PartStoreTest, RefusesMalformedParts) {
  for (const PartInfo& info :
       {make_info(kMaxFeedCount, 0), make_info(0, 0, 0), PartInfo{.valid_end = 0, .byte_count = 1},
        PartInfo{.valid_end = UINT64_MAX, .byte_count = 1}}) {
    EXPECT_EQ(write_part(info).error().code, ErrorCode::kInvalidArgument);
  }
}

TEST_F(PartStoreTest, PartsAheadOfTheLogAreBoundedPerFeed) {
  max_uncommitted_bytes_ = 80'000;
  reopen_store();
  ASSERT_OK(write_part(make_info(0, 0)));
  ASSERT_OK(write_part(make_info(0, 1)));
  store_->set_committed_end(0, 0);
  EXPECT_EQ(write_part(make_info(0, 2)).error().code, ErrorCode::kOverloaded);
  EXPECT_OK(write_part(make_info(1, 0)));
  store_->set_committed_end(0, kFramePacketCount);
  EXPECT_OK(write_part(make_info(0, 2)));
}

TEST_F(PartStoreTest, SlowFeedPinsNoFileAndFloorsSurviveRestart) {
  write_frames(8, {0, 60});
  for (FeedId feed = 1; feed < 8; ++feed) {
    store_->raise_floor(feed, 60 * kFramePacketCount);
  }
  ASSERT_TRUE(wait_until([&] { return count_file_bytes() < 3 * store_->get_status().part_bytes; }));
  EXPECT_EQ(verify_parts(0), 60U);
  reopen_store();
  EXPECT_EQ(verify_parts(0), 60U);
  EXPECT_EQ(store_->get_status().part_count, 60U);
  EXPECT_EQ(read_part_floors(*segments_).at(7), 60 * kFramePacketCount);
  EXPECT_EQ(write_part(make_info(7, 59)).error().code, ErrorCode::kExpired);
}

TEST_F(PartStoreTest, FullDiskRecoversOnceAThirdOfEveryFileHasExpired) {
  std::uint64_t count = 0;
  Status status;
  while ((status = write_part(make_info(count % 3, count / 3, 100'000)))) {
    ++count;
  }
  EXPECT_EQ(status.error().code, ErrorCode::kDiskFull);
  store_->raise_floor(0, count * kFramePacketCount);
  for (std::uint64_t frame = 0; frame < 30; ++frame) {
    ASSERT_TRUE(wait_until([&] { return write_part(make_info(3, frame, 100'000)).ok(); }));
  }
  reopen_store();
  EXPECT_EQ(verify_parts(2), count / 3);
  EXPECT_EQ(verify_parts(3), 30U);
}

TEST_F(PartStoreTest, ScrubRemovesOnlyTheCorruptPartWhichCanBeWrittenAgain) {
  write_frames(1, {0, 60});
  corrupt_first_file(20'000);
  runtime_->run_blocking(store_->scrub_parts([](std::uint64_t) { return Duration::zero(); }));
  EXPECT_EQ(store_->take_summary(0).corrupt_count, 1U);
  EXPECT_EQ(verify_parts(0), 59U);
  write_frames(1, {0, 1});
  EXPECT_EQ(verify_parts(0), 60U);
}

TEST_F(PartStoreTest, CorruptDirectoryLosesNoPart) {
  write_frames(1, {0, 60});
  ASSERT_TRUE(wait_until([&] { return segments_->list_part_files().front().is_closed; }));
  const std::uint64_t records_end = kPageSize + segments_->list_part_files().front().byte_count;
  corrupt_first_file(static_cast<std::streamoff>(records_end - 100));
  reopen_store();
  EXPECT_EQ(verify_parts(0), 60U);
}

TEST_F(PartStoreTest, FailedSyncStopsTheWritesOfPartsAndSegments) {
  write_frames(1, {0, 2});
  fails_sync_ = true;
  EXPECT_EQ(write_part(make_info(0, 2)).error().code, ErrorCode::kIoError);
  fails_sync_ = false;
  EXPECT_EQ(write_part(make_info(0, 3)).error().code, ErrorCode::kIoError);
  EXPECT_FALSE(runtime_->run_blocking(segments_->create_segment({0, 1, 0}, "").wait()));
  EXPECT_EQ(verify_parts(0), 2U);
}

TEST(WritePacerTest, IntervalFollowsTheNumberOfActiveFeeds) {
  const TimePoint start;
  WritePacer pacer(16ms);
  pacer.record_part(0, start);
  pacer.record_part(0, start);
  EXPECT_EQ(pacer.get_interval(), 0ms);
  for (FeedId feed = 0; feed < 64; ++feed) {
    pacer.record_part(feed, start + feed * 20ms);
    EXPECT_EQ(pacer.get_interval(), std::min(feed, 16U) * 1ms);
  }
  pacer.record_part(5, start + 4s);
  EXPECT_EQ(pacer.get_interval(), 0ms);
}

TEST(CompactionPolicyTest, CopiesOnlyWhenSpaceIsNeededOrTheFileHasStoppedShrinking) {
  std::vector<PartFileUsage> files = {{0, 40, 60}, {1, 20, 80}, {2, 80, 20}, {3, 500, 0}};
  const TimePoint start;
  CompactionPolicy policy;
  EXPECT_EQ(policy.select_file(files, DiskPressure::kNone, start), std::nullopt);
  EXPECT_EQ(policy.select_file(files, DiskPressure::kNearlyFull, start), 1U);
  files[1] = {1, 10, 90};
  EXPECT_EQ(policy.select_file(files, DiskPressure::kNone, start + 61s), 0U);
  files = {{2, 80, 20}};
  EXPECT_EQ(policy.select_file(files, DiskPressure::kNearlyFull, start + 200s), std::nullopt);
  EXPECT_EQ(policy.select_file(files, DiskPressure::kFull, start + 200s), 2U);
}

}  // namespace
}  // namespace trafmat
