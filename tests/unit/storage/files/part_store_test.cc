#include "storage/files/part_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <fstream>
#include <random>
#include <thread>

#include "common/file.h"
#include "common/runtime.h"
#include "storage/files/compaction_policy.h"
#include "storage/files/file_catalog.h"
#include "storage/files/segment_format.h"
#include "support/seeds.h"
#include "support/test_utilities.h"
#include "unit/storage/files/read_fault.h"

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
    store_ =
        runtime_->run_blocking(PartStore::open(*segments_, runtime_->get_next_executor(), limits_))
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

  PartPin pin_parts(FeedId feed, OffsetRange valid) {
    return runtime_->run_blocking(store_->pin_parts({.frames = {{feed, valid}}})).value();
  }

  // Makes the store unload every closed file that is not pinned.
  void reopen_without_entries() {
    limits_.max_entry_bytes = 0;
    reopen_store();
  }

  // Returns the number of parts of `feed`.
  std::size_t verify_parts(FeedId feed) {
    const PartPin pin = pin_parts(feed, {0, UINT64_MAX});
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

  [[nodiscard]] std::filesystem::path get_file_path(PartFileNumber file) const {
    return config_.directory / format_segment_name(make_part_file_id(file));
  }

  void corrupt_first_file(std::streamoff offset) const { corrupt_file(get_file_path(0), offset); }

  static void corrupt_file(const std::filesystem::path& path, std::streamoff offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(offset, offset < 0 ? std::ios::end : std::ios::beg) << "corrupt bytes";
    ASSERT_TRUE(file.flush());
  }

  void scrub_parts() {
    runtime_->run_blocking(store_->scrub_parts([](std::uint64_t) { return Duration::zero(); }));
  }

  // Returns the file offset at which the directory of the first file ends.
  std::uint64_t wait_until_first_file_is_closed() {
    EXPECT_TRUE(wait_until([&] { return segments_->list_part_files().front().is_closed; }));
    return kPageSize + segments_->list_part_files().front().byte_count;
  }

  TemporaryDirectory directory_;
  PartStoreLimits limits_;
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

TEST_F(PartStoreTest, EvidenceFromBeforeARollbackMarksNoPartAsCommitted) {
  const PartInfo info = make_info(0, 0);
  ASSERT_OK(write_part(info));
  const CacheStamp earlier_stamp;
  record_rollback();

  store_->mark_committed(info.id, earlier_stamp);
  EXPECT_FALSE(store_->list_parts(0, {0, 1}).front().is_committed);
  store_->mark_committed(info.id, CacheStamp());
  EXPECT_TRUE(store_->list_parts(0, {0, 1}).front().is_committed);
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
  limits_.max_uncommitted_bytes = 80'000;
  reopen_store();
  ASSERT_OK(write_part(make_info(0, 0)));
  ASSERT_OK(write_part(make_info(0, 1)));
  store_->set_committed_end(0, 0);
  EXPECT_EQ(write_part(make_info(0, 2)).error().code, ErrorCode::kOverloaded);
  EXPECT_OK(write_part(make_info(1, 0)));
  store_->set_committed_end(0, kFramePacketCount);
  EXPECT_OK(write_part(make_info(0, 2)));
}

TEST_F(PartStoreTest, BacklogWithinAQuarterOfTheBudgetIsWrittenInOrder) {
  constexpr std::uint32_t kPartBytes = 1 << 20;
  std::atomic<bool> is_stalled = true;
  config_.quota_bytes = UINT64_MAX;
  config_.sync_file = [&is_stalled](int) {
    is_stalled.wait(true);
    return 0;
  };
  limits_ = PartStoreLimits::from_memory_budget(std::uint64_t{320} * kPartBytes);
  reopen_store();
  const SharedBytes bytes = make_bytes(make_info(0, 0, kPartBytes));
  std::vector<Future<Status>> writes;
  while (writes.size() < 80) {
    writes.push_back(store_->write_part(make_info(0, writes.size(), kPartBytes), bytes));
  }
  const Future<Status> excess = store_->write_part(make_info(0, 80, kPartBytes), bytes);
  is_stalled = false;
  is_stalled.notify_all();
  EXPECT_EQ(runtime_->run_blocking(excess.wait()).error().code, ErrorCode::kOverloaded);
  EXPECT_OK(runtime_->run_blocking(writes.back().wait()));
  EXPECT_TRUE(std::ranges::all_of(writes, &Future<Status>::is_ready));
  EXPECT_EQ(store_->get_status().part_count, 80U);
  close_store();
}

TEST_F(PartStoreTest, SlowFeedPinsNoFileAndFloorsSurviveRestart) {
  write_frames(8, {0, 60});
  for (FeedId feed = 1; feed < 8; ++feed) {
    store_->set_floor(feed, 60 * kFramePacketCount);
  }
  ASSERT_TRUE(wait_until([&] { return count_file_bytes() < 3 * store_->get_status().part_bytes; }));
  EXPECT_EQ(verify_parts(0), 60U);
  reopen_store();
  EXPECT_EQ(verify_parts(0), 60U);
  EXPECT_EQ(store_->get_status().part_count, 60U);
  EXPECT_EQ(read_part_floors(*segments_).at(7), 60 * kFramePacketCount);
  EXPECT_EQ(write_part(make_info(7, 59)).error().code, ErrorCode::kExpired);
}

TEST_F(PartStoreTest, PartsAboveALoweredFloorSurviveARestart) {
  write_frames(1, {0, 60});
  store_->set_floor(0, 60 * kFramePacketCount);
  ASSERT_TRUE(wait_until([&] { return !read_part_floors(*segments_).empty(); }));

  store_->set_floor(0, 59 * kFramePacketCount);
  PartInfo info = make_info(0, 59);
  ++info.id.attempt;
  ASSERT_TRUE(wait_until([&] { return write_part(info).ok(); }));
  reopen_store();
  EXPECT_EQ(store_->get_floor(0), 59 * kFramePacketCount);
  EXPECT_OK(runtime_->run_blocking(store_->read_part(info.id)));
}

TEST_F(PartStoreTest, FullDiskRecoversOnceAThirdOfEveryFileHasExpired) {
  std::uint64_t count = 0;
  Status status;
  while ((status = write_part(make_info(count % 3, count / 3, 100'000)))) {
    ++count;
  }
  EXPECT_EQ(status.error().code, ErrorCode::kDiskFull);
  store_->set_floor(0, count * kFramePacketCount);
  for (std::uint64_t frame = 0; frame < 30; ++frame) {
    ASSERT_TRUE(wait_until([&] { return write_part(make_info(3, frame, 100'000)).ok(); }));
  }
  reopen_store();
  EXPECT_EQ(verify_parts(2), count / 3);
  EXPECT_EQ(verify_parts(3), 30U);
}

TEST_F(PartStoreTest, FileWhoseLivePartsExceedTheReserveIsNotCompacted) {
  close_store();
  // The store's threads inherit this thread's mount namespace, which ends with them.
  std::jthread([this] {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", config_.directory.c_str(), "tmpfs", 0, "size=16m") != 0) {
      GTEST_SKIP() << "mounting a file system needs root";
    }
    if (!open_file(config_.directory / "probe", O_RDWR | O_DIRECT | O_CREAT)) {
      GTEST_SKIP() << "tmpfs does not support O_DIRECT";
    }
    config_.quota_bytes = 256 << 20;  // Makes files of 8 MiB.
    config_.reserve_bytes = 2 << 20;
    reopen_store();
    std::uint64_t count = 0;
    while (write_part(make_info(count % 3, count / 3, 100'000))) {
      ++count;
    }
    EXPECT_TRUE(segments_->is_full());
    EXPECT_GT(segments_->get_status().available_bytes, 1U << 20);
    store_->set_floor(0, count * kFramePacketCount);
    EXPECT_FALSE(wait_until(
        [&] {
          return store_->get_status().compacted_bytes > 0 ||
                 segments_->get_status().available_bytes < 256 << 10;
        },
        2s));
    close_store();
  }).join();
}

TEST_F(PartStoreTest, ScrubRemovesOnlyTheCorruptPartWhichCanBeWrittenAgain) {
  write_frames(1, {0, 60});
  corrupt_first_file(20'000);
  scrub_parts();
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

// The first offset is in a record's header, and the second in its payload.
TEST_F(PartStoreTest, RestartKeepsThePartsBehindACorruptRecordOfAnOpenFile) {
  for (const std::streamoff offset : {kPageSize + 10, 3 * kPageSize}) {
    close_store();
    std::filesystem::remove_all(config_.directory);
    reopen_store();
    write_frames(1, {0, 12});
    close_store();
    corrupt_first_file(offset);
    reopen_store();
    EXPECT_EQ(verify_parts(0), 11U) << "offset=" << offset;
  }
}

TEST_F(PartStoreTest, RestartKeepsThePartsOfAFileWithACorruptHeader) {
  write_frames(1, {0, 12});
  close_store();
  corrupt_first_file(40);
  reopen_store();
  EXPECT_EQ(verify_parts(0), 12U);
}

TEST_F(PartStoreTest, RestartKeepsThePartsOfAFileWithUnreadableMetadata) {
  write_frames(1, {0, 60});
  const std::uint64_t records_end = wait_until_first_file_is_closed();
  for (const OffsetRange range : {OffsetRange{0, kPageSize}, {records_end, UINT64_MAX}}) {
    close_store();
    const ScopedReadFault fault(get_file_path(0), range);
    reopen_store();
    // The last part of the file may share a page with the directory.
    EXPECT_GE(verify_parts(0), 59U) << "begin=" << range.begin;
  }
}

TEST_F(PartStoreTest, IntactCopyReplacesACorruptOneAfterARestart) {
  PartInfo info = make_info(0, 0, 70'000);
  info.is_relocated = true;
  ASSERT_OK(write_part(info));
  close_store();
  // The store writes a second copy while it does not see the first.
  const std::filesystem::path hidden_path = config_.directory / "hidden";
  std::filesystem::rename(get_file_path(0), hidden_path);
  ASSERT_OK(write_file_atomically(get_file_path(0), ""));
  reopen_store();
  ASSERT_OK(write_part(info));
  reopen_store();
  ASSERT_TRUE(wait_until([&] { return segments_->find_segment(make_part_file_id(1))->is_closed; }));
  close_store();
  std::filesystem::rename(hidden_path, get_file_path(0));
  corrupt_file(get_file_path(1), 3 * kPageSize);

  reopen_store();
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(1)); }));
  EXPECT_EQ(verify_parts(0), 1U);
}

TEST_F(PartStoreTest, ScrubReplacesAFileWithACorruptHeaderDirectoryOrFooter) {
  for (const int damaged_section : {0, 1, 2}) {
    close_store();
    std::filesystem::remove_all(config_.directory);
    reopen_store();
    write_frames(1, {0, 60});
    const auto records_end = static_cast<std::streamoff>(wait_until_first_file_is_closed());
    corrupt_first_file(std::array<std::streamoff, 3>{40, records_end - 100, -13}[damaged_section]);
    scrub_parts();
    ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }))
        << "damaged_section=" << damaged_section;
    reopen_store();
    EXPECT_EQ(verify_parts(0), 60U);
  }
}

TEST_F(PartStoreTest, ScrubReplacesACorruptFloorFile) {
  write_frames(1, {0, 60});
  store_->set_floor(0, 59 * kFramePacketCount);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }));
  const std::filesystem::path path =
      config_.directory / format_segment_name(segments_->list_part_files().front().id);
  corrupt_file(path, 40);
  scrub_parts();
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  reopen_store();
  EXPECT_EQ(store_->get_floor(0), 59 * kFramePacketCount);
}

TEST_F(PartStoreTest, UnreadableSectorIsDamageAndItsFileStaysUntilThePartIsRepaired) {
  write_frames(1, {0, 60});
  const ScopedReadFault fault(get_file_path(0), {3 * kPageSize, 4 * kPageSize});
  scrub_parts();
  EXPECT_EQ(store_->take_summary(0).corrupt_count, 1U);
  EXPECT_EQ(verify_parts(0), 59U);
  EXPECT_TRUE(std::filesystem::exists(get_file_path(0)));
  write_frames(1, {0, 1});
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }));
  EXPECT_EQ(verify_parts(0), 60U);
}

TEST_F(PartStoreTest, PartsReturnOnceAReadErrorHasPassed) {
  write_frames(1, {0, 100});
  for (const bool is_loaded : {false, true}) {
    limits_.max_entry_bytes = is_loaded ? UINT64_MAX : 0;
    reopen_store();
    // The largest file is closed.
    const SegmentInfo file =
        std::ranges::max(segments_->list_part_files(), {}, &SegmentInfo::byte_count);
    {
      const ScopedReadFault fault(get_file_path(file.id.index), {0, UINT64_MAX});
      scrub_parts();
      EXPECT_GT(store_->take_summary(0).corrupt_count, 0U);
      EXPECT_LT(verify_parts(0), 100U);
    }
    EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(file.id.index)); }));
    EXPECT_EQ(verify_parts(0), 100U);
  }
}

TEST_F(PartStoreTest, PartsReturnOnceAReadErrorAtTheStartHasPassed) {
  write_frames(1, {0, 60});
  close_store();
  {
    const ScopedReadFault fault;
    reopen_store();
    EXPECT_EQ(verify_parts(0), 0U);
  }
  EXPECT_TRUE(wait_until([&] { return verify_parts(0) == 60; }));
  EXPECT_TRUE(wait_until([&] { return !store_->has_damage_before(Clock::now()); }));
  reopen_store();
  EXPECT_EQ(verify_parts(0), 60U);
}

TEST_F(PartStoreTest, FloorReturnsOnceAReadErrorAtTheStartHasPassed) {
  write_frames(1, {0, 60});
  wait_until_first_file_is_closed();
  store_->set_floor(0, 60 * kFramePacketCount);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }));
  close_store();
  {
    const ScopedReadFault fault;
    reopen_store();
    EXPECT_EQ(store_->get_floor(0), 0U);
  }
  EXPECT_TRUE(wait_until([&] { return store_->get_floor(0) == 60 * kFramePacketCount; }));
}

TEST_F(PartStoreTest, UnreadableFileIsDeletedOnlyOnceNoFeedIsDegraded) {
  write_frames(1, {0, 60});
  wait_until_first_file_is_closed();
  close_store();
  const ScopedReadFault fault(get_file_path(0), {0, UINT64_MAX});
  reopen_store();
  store_->release_damage(Clock::now(), {5});
  // The deletion of the other files shows that space has been reclaimed.
  store_->set_floor(0, 60 * kFramePacketCount);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(1)); }));
  EXPECT_TRUE(std::filesystem::exists(get_file_path(0)));
  store_->release_damage(Clock::now(), {});
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }));
}

// Each round damages one page of a running store, scrubs, writes the parts that are no longer
// listed as repair would, and restarts with the damage still present.
TEST_F(PartStoreTest, RestartKnowsEveryPartAfterRandomDamageAndItsRepair) {
  constexpr std::uint64_t kFramesPerRound = 6;
  config_.spare_lifetime = {};  // A reused file would keep its read fault.
  for (const std::uint64_t seed : list_seeds(6)) {
    close_store();
    std::filesystem::remove_all(config_.directory);
    limits_.max_entry_bytes = seed % 2 == 0 ? 0 : UINT64_MAX;
    reopen_store();
    std::mt19937_64 random(seed);
    for (std::uint64_t frame_end = kFramesPerRound; frame_end <= 72; frame_end += kFramesPerRound) {
      write_frames(2, {frame_end - kFramesPerRound, frame_end});
      const std::vector<SegmentInfo> files = segments_->list_part_files();
      const SegmentInfo& file = files[random() % files.size()];
      const std::uint64_t end = kPageSize + file.byte_count;
      const std::uint64_t offset = std::array<std::uint64_t, 4>{
          40, random() % end, end - 50, round_up(end, kPageSize)}[random() % 4];
      const bool is_read_error = random() % 2 == 0;
      // The link keeps the inode from being reused after compaction has deleted the file.
      const std::filesystem::path path = config_.directory / fmt::format("link-{}", frame_end);
      std::error_code error;
      std::filesystem::create_hard_link(config_.directory / format_segment_name(file.id), path,
                                        error);
      // The last page of an open file is written again, which repairs a sector.
      const bool is_final = file.is_closed || offset + kPageSize < end;
      std::optional<ScopedReadFault> fault;
      if (!error && is_final && is_read_error) {
        fault.emplace(path, OffsetRange{offset, offset + 1});
      } else if (!error && is_final) {
        corrupt_file(path, static_cast<std::streamoff>(offset));
      }
      scrub_parts();
      for (FeedId feed = 0; feed < 2; ++feed) {
        const PartPin pin = pin_parts(feed, {0, UINT64_MAX});
        for (std::uint64_t frame = 0; frame < frame_end; ++frame) {
          PartInfo info = make_info(feed, frame, frame % 4 == 0 ? 70'000 : 9'000);
          info.is_relocated = true;
          if (store_->list_parts(feed, {info.id.valid_begin, info.valid_end}).empty()) {
            ASSERT_OK(write_part(info));
          }
        }
      }
      reopen_store();
      ASSERT_EQ(verify_parts(0) + verify_parts(1), 2 * frame_end)
          << "seed=" << seed << " frame_end=" << frame_end << " offset=" << offset;
    }
  }
}

TEST_F(PartStoreTest, LackOfDescriptorsIsNeitherDamageNorADiskFailure) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "UBSan reports a valid vptr as invalid if it cannot create a pipe";
#endif
  write_frames(1, {0, 2});
  reopen_store();
  ASSERT_TRUE(wait_until([&] { return segments_->list_part_files().front().is_closed; }));
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const Status write = write_part(make_info(0, 2));
  const Result<SharedBytes> read = runtime_->run_blocking(store_->read_part(make_info(0, 0).id));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);

  EXPECT_EQ(write.error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(read.error().code, ErrorCode::kOverloaded);
  EXPECT_OK(write_part(make_info(0, 2)));
  EXPECT_EQ(verify_parts(0), 3U);
}

TEST_F(PartStoreTest, UncommittedPartsOfAllFeedsLeaveHalfOfTheFreeSpace) {
  limits_ = PartStoreLimits::from_memory_budget(std::uint64_t{1} << 30);
  reopen_store();
  std::uint64_t count = 0;
  while (write_part(make_info(count % 8, count / 8, 200'000))) {
    ++count;
  }
  EXPECT_GT(segments_->get_status().usable_bytes, kQuotaBytes / 3);
  store_->set_committed_end(0, count * kFramePacketCount);
  EXPECT_OK(write_part(make_info(0, count)));
}

TEST_F(PartStoreTest, FailedSyncEndsTheProcessAndKeepsEarlierParts) {
  write_frames(1, {0, 2});
  close_store();  // The child of the death test has no other thread.
  runtime_.reset();
  EXPECT_EXIT(
      {
        fails_sync_ = true;
        reopen_store();
        std::ignore = write_part(make_info(0, 2));
      },
      testing::ExitedWithCode(1), "");
  reopen_store();
  EXPECT_EQ(verify_parts(0), 2U);
}

TEST_F(PartStoreTest, ClosedFilesKeepNoEntryPerPartInMemory) {
  constexpr std::uint64_t kPartCount = 20'000;
  reopen_without_entries();
  for (std::uint64_t begin = 0; begin < kPartCount; begin += 500) {
    Future<Status> write;
    for (std::uint64_t index = begin; index < begin + 500; ++index) {
      const PartInfo info = make_info(index % 4, index / 4, 500);
      write = store_->write_part(info, make_bytes(info));
    }
    ASSERT_OK(runtime_->run_blocking(write.wait()));
  }
  EXPECT_TRUE(wait_until([&] { return store_->get_status().index_bytes < 15 * kPartCount; }));
  reopen_store();
  EXPECT_TRUE(wait_until([&] { return store_->get_status().index_bytes < 2 * kPartCount; }));
  EXPECT_EQ(store_->get_status().part_count, kPartCount);
  EXPECT_EQ(store_->estimate_covered_packets({1, {50, 400'000}}), 399'950U);
  EXPECT_EQ(store_->take_summary(1).oldest_offset, 0U);
  EXPECT_THAT(store_->list_feeds(), testing::ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(verify_parts(1), kPartCount / 4);
}

TEST_F(PartStoreTest, PartOfAnUnloadedFileIsNotReplacedByOtherBytes) {
  write_frames(1, {0, 100});
  reopen_without_entries();
  ASSERT_THAT(store_->list_parts(0, {100, 101}), testing::IsEmpty());
  EXPECT_EQ(write_part(make_info(0, 1, 9'000), make_bytes(make_info(0, 2, 9'000))).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(verify_parts(0), 100U);
}

TEST_F(PartStoreTest, DeletedUnloadedFileIsReportedAsCorruption) {
  write_frames(1, {0, 100});
  reopen_without_entries();
  std::filesystem::remove(config_.directory / format_segment_name(make_part_file_id(0)));
  scrub_parts();
  EXPECT_EQ(store_->take_summary(0).corrupt_count, 1U);
  EXPECT_LT(verify_parts(0), 100U);
  write_frames(1, {0, 100});
  EXPECT_EQ(verify_parts(0), 100U);
}

TEST_F(PartStoreTest, CatalogedFilesAreListedReadAndExpiredWithoutALoadAtTheStart) {
  write_frames(3, {0, 100});
  wait_until_first_file_is_closed();
  const PartStoreStatus expected = store_->get_status();
  config_.min_cataloged_file_count = 1;
  config_.catalog_interval = 10ms;
  close_store();
  for (const auto& entry : std::filesystem::directory_iterator(config_.directory)) {
    std::filesystem::last_write_time(entry, entry.last_write_time() - 1h);
  }
  reopen_store();
  ASSERT_TRUE(wait_until([&] { return FileCatalog(config_.directory).load_entries().size() > 3; }));
  {
    const ScopedOpenFault fault(get_file_path(0), EACCES);
    reopen_store();
  }
  EXPECT_EQ(store_->get_status().part_count, expected.part_count);
  EXPECT_EQ(store_->get_status().part_bytes, expected.part_bytes);
  EXPECT_EQ(verify_parts(1), 100U);
  for (FeedId feed = 0; feed < 3; ++feed) {
    store_->set_floor(feed, 50 * kFramePacketCount);
  }
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(get_file_path(0)); }));
  reopen_store();
  EXPECT_EQ(verify_parts(2), 50U);
}

TEST_F(PartStoreTest, FullIndexRefusesPartsUntilFilesExpire) {
  limits_.max_extent_bytes = 8'000;
  reopen_without_entries();
  std::uint64_t frame = 0;
  Status status;
  while ((status = write_part(make_info(0, frame, 200'000)))) {
    ++frame;
  }
  EXPECT_EQ(status.error().code, ErrorCode::kDiskFull);
  EXPECT_FALSE(segments_->is_full());
  EXPECT_TRUE(store_->take_summary(0).is_full);
  store_->set_floor(0, frame * kFramePacketCount);
  EXPECT_TRUE(wait_until([&] { return write_part(make_info(0, frame)).ok(); }));
}

// Random writes, relocations, removals and floors, while files are unloaded and compacted.
TEST_F(PartStoreTest, PinnedListsEqualThoseOfAMap) {
  constexpr FeedId kFeedCount = 3;
  config_.quota_bytes = 16 << 20;
  reopen_without_entries();
  std::mt19937_64 random(1);
  std::map<PartId, PartInfo> expected;
  std::array<std::uint64_t, kFeedCount> frame_ends{};
  for (int step = 0; step < 2500; ++step) {
    const auto feed = static_cast<FeedId>(random() % 8 / 3);
    const std::uint64_t first_frame = store_->get_floor(feed) / kFramePacketCount;
    const std::uint64_t action = random() % 100;
    const bool is_new = action < 60 || first_frame == frame_ends[feed];
    const std::uint64_t frame =
        is_new ? frame_ends[feed]++ : first_frame + (random() % (frame_ends[feed] - first_frame));
    PartInfo info = make_info(feed, frame, 9'000);
    const OffsetRange range{info.id.valid_begin, info.valid_end + (random() % 5'000)};
    const PartPin pin = is_new ? nullptr : pin_parts(feed, range);
    if (is_new || action < 68) {
      info.is_relocated = !is_new;
      ASSERT_OK(write_part(info));
      expected.try_emplace(info.id, info).first->second.is_relocated = info.is_relocated;
    } else if (action < 76) {
      store_->remove_parts({&info.id, 1});
      expected.erase(info.id);
    } else if (action < 84 && expected.contains(info.id)) {
      store_->mark_committed(info.id);
      expected[info.id].is_committed = true;
    } else if (action == 84 && feed != 2) {
      store_->set_floor(feed, info.id.valid_begin);
      expected.erase(expected.lower_bound({feed}), expected.lower_bound(info.id));
    } else {
      std::vector<PartInfo> parts;
      for (auto entry = expected.lower_bound(info.id);
           entry != expected.lower_bound({feed, range.end}); ++entry) {
        parts.push_back(entry->second);
      }
      ASSERT_EQ(store_->list_parts(feed, range), parts) << "step=" << step;
    }
  }
  EXPECT_EQ(verify_parts(0) + verify_parts(1) + verify_parts(2), expected.size());
  EXPECT_EQ(store_->take_summary(2).corrupt_count, 0U);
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
