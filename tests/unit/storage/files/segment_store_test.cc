#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <cerrno>
#include <latch>

#include "common/file.h"
#include "unit/storage/files/segment_store_fixture.h"

namespace trafmat {
namespace {

using Key = SegmentReadRequest::Key;

std::vector<LogRecord> select_records(const std::vector<LogRecord>& records,
                                      const SegmentReadRequest& request) {
  std::vector<LogRecord> selected;
  for (const auto& [metadata, payload, ledger] : records) {
    const OffsetRange keys = request.key == Key::kSequence ? metadata.sequences : metadata.valid;
    const bool is_match = request.key == Key::kTime
                              ? metadata.time <= request.time
                              : !intersect_ranges(keys, request.range).empty();
    if (is_match && metadata.sequences.end <= request.sequence_limit) {
      if (request.key == Key::kTime) {
        selected.clear();
      }
      selected.push_back(request.with_payload ? LogRecord{metadata, payload, ledger}
                                              : LogRecord{metadata});
    }
  }
  return selected;
}

TEST_F(SegmentStoreTest, RandomReadsMatchAReferenceWhileOpenReopenedAndClosed) {
  constexpr std::array<std::size_t, 9> kSizes = {0, 1, 90, 300, 4096, 9000, 65535, 65536, 150'001};
  Future<Status> last_append;
  for (int index = 0; index < 300; ++index) {
    last_append = start_append({generate_record(kSizes[random_() % kSizes.size()])});
    if (random_() % 3 == 0) {
      ASSERT_OK(wait_for_result(last_append));
    }
  }
  ASSERT_OK(wait_for_result(last_append));

  const auto check_reads = [&] {
    expect_records(read_records(), records_);
    for (int index = 0; index < 300; ++index) {
      const std::uint64_t begin = 880 + random_() % 900;
      const SegmentReadRequest request{
          .key = static_cast<Key>(random_() % 3),
          .range = {begin, begin + 1 + random_() % 20},
          .time = 45 + static_cast<UnixMicros>(random_() % 330),
          .sequence_limit = records_[150 + random_() % 150].metadata.sequences.end,
          .with_payload = random_() % 2 == 0};
      expect_records(read_records(request), select_records(records_, request));
    }
  };
  check_reads();
  SegmentInfo expected = get_info();
  EXPECT_EQ(expected.header, "header");
  EXPECT_EQ(expected.sequences, (OffsetRange{1000, records_.back().metadata.sequences.end}));
  EXPECT_EQ(expected.last_record, records_.back().metadata);

  reopen_store();
  EXPECT_EQ(get_info(), expected);
  check_reads();

  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  reopen_store();
  expected.is_closed = true;
  EXPECT_EQ(get_info(), expected);
  check_reads();
}

TEST_F(SegmentStoreTest, ReadStopsAtMaxBytesButReturnsOneRecord) {
  ASSERT_OK(wait_for_result(
      start_append({generate_record(5000), generate_record(5000), generate_record(5000)})));
  expect_records(read_records({.max_bytes = 0}), std::span(records_).first(1));
  expect_records(read_records({.max_bytes = 8000}), std::span(records_).first(2));
}

TEST_F(SegmentStoreTest, ShortCopyAnswersASearchByTimeOnlyIfItHasALaterRecord) {
  for (const UnixMicros time : {100, 200, 300}) {
    generate_record(10);
    records_.back().metadata.time = time;
  }
  const auto read_by_time = [&](UnixMicros time) {
    return read_records(
        {.key = Key::kTime, .time = time, .sequence_limit = records_[2].metadata.sequences.end});
  };
  ASSERT_OK(wait_for_result(start_append({records_[0], records_[1]})));
  expect_records(read_by_time(199), std::span(records_).first(1));
  expect_records(read_by_time(200), {});
  expect_records(read_by_time(300), {});

  ASSERT_OK(wait_for_result(start_append({records_[2]})));
  expect_records(read_by_time(300), std::span(records_).last(1));
}

TEST_F(SegmentStoreTest, AppendsAreInvisibleUntilSyncedAndQueuedOnesShareASync) {
  std::latch is_released(1);
  std::atomic<int> sync_count = 0;
  config_.sync_file = [&](int descriptor) {
    ++sync_count;
    is_released.wait();
    return ::fdatasync(descriptor);
  };
  reopen_store();
  const Future<Status> first_append = start_append({generate_record(100)});
  ASSERT_TRUE(wait_until([&] { return sync_count == 1; }));
  Future<Status> last_append;
  for (int index = 0; index < 20; ++index) {
    last_append = start_append({generate_record(100)});
  }
  EXPECT_FALSE(first_append.is_ready());
  expect_records(read_records(), {});

  is_released.count_down();
  ASSERT_OK(wait_for_result(last_append));
  EXPECT_EQ(sync_count, 2);
  expect_records(read_records(), records_);
}

TEST_F(SegmentStoreTest, SeparatelySyncedSmallRecordsSharePages) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(append_record(50));
  }
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  EXPECT_LE(std::filesystem::file_size(get_path()), 6 * kPageSize);
  EXPECT_EQ(store_->get_status().file_bytes, std::filesystem::file_size(get_path()));
}

TEST_F(SegmentStoreTest, InvalidOperationsAreRefusedAndChangeNothing) {
  ASSERT_OK(append_record(10));
  EXPECT_EQ(wait_for_result(start_append({records_[0]})).error().code, ErrorCode::kGap);
  EXPECT_EQ(wait_for_result(store_->create_segment(kSegment, "")).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(wait_for_result(store_->close_segment({})).error().code, ErrorCode::kNotFound);
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  EXPECT_EQ(append_record(10).error().code, ErrorCode::kConflict);
  expect_records(read_records(), std::span(records_).first(1));
}

TEST_F(SegmentStoreTest, RemovedSegmentCanBeReplacedByAnEqualCopy) {
  ASSERT_OK(append_record(70'000));
  ASSERT_OK(append_record(10));
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  const SegmentInfo original = get_info();

  ASSERT_OK(wait_for_result(store_->remove_segment(kSegment)));
  EXPECT_TRUE(store_->list_segments().empty());
  EXPECT_EQ(store_->get_status().file_bytes, 0u);
  EXPECT_EQ(read_records().error().code, ErrorCode::kNotFound);
  EXPECT_OK(wait_for_result(store_->remove_segment(kSegment)));

  store_->create_segment(kSegment, "header");
  start_append(records_);
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  EXPECT_EQ(get_info(), original);
}

TEST_F(SegmentStoreTest, FullDiskRefusesAppendsUntilSpaceIsFreed) {
  constexpr SegmentId kOtherSegment{.log = 4};
  config_.quota_bytes = 1 << 20;
  reopen_store();
  ASSERT_OK(wait_for_result(store_->create_segment(kOtherSegment, std::string(1 << 20, 'h'))));
  EXPECT_TRUE(store_->is_full());

  EXPECT_EQ(append_record(100'000).error().code, ErrorCode::kDiskFull);
  EXPECT_OK(wait_for_result(start_append({records_[0]}, true)));
  EXPECT_EQ(append_record(100'000).error().code, ErrorCode::kDiskFull);

  ASSERT_OK(wait_for_result(store_->remove_segment(kOtherSegment)));
  EXPECT_FALSE(store_->is_full());
  EXPECT_OK(wait_for_result(start_append({records_[1]})));
  expect_records(read_records(), records_);
}

TEST_F(SegmentStoreTest, InterruptedReplacementCanStartAgain) {
  ASSERT_OK(wait_for_result(start_append({generate_record(100), generate_record(100)})));
  const OffsetRange sequences = get_info().sequences;
  for (const std::size_t index : {0, 0, 1}) {
    ASSERT_OK(
        wait_for_result(store_->replace_segment(kSegment, "new", sequences, {records_[index]},
                                                /*closes_file=*/true, /*use_reserve=*/false)));
    expect_records(read_records(), records_);
  }

  reopen_store();
  EXPECT_EQ(get_info().header, "new");
  EXPECT_TRUE(get_info().is_closed);
  expect_records(read_records(), records_);
}

TEST_F(SegmentStoreTest, FileOfAnotherProgramIsRenamedInsteadOfDeleted) {
  ASSERT_OK(append_record(100));
  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  const std::string bytes = read_file(get_path()).value();
  const auto copy_file = [&] { ASSERT_OK(write_file_atomically(get_path(), bytes)); };
  const auto replace_segment = [&, sequences = get_info().sequences] {
    ASSERT_OK(wait_for_result(store_->replace_segment(
        kSegment, "new", sequences, records_, /*closes_file=*/true, /*use_reserve=*/false)));
  };
  const auto count_preserved_files = [&] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator(config_.directory), [&](const auto& entry) {
          return entry.path().extension() == ".foreign" && read_file(entry).value() == bytes;
        });
  };
  replace_segment();
  EXPECT_EQ(count_preserved_files(), 0);

  copy_file();
  replace_segment();
  EXPECT_EQ(count_preserved_files(), 1);

  copy_file();
  ASSERT_OK(wait_for_result(store_->remove_segment(kSegment)));
  EXPECT_EQ(count_preserved_files(), 2);

  copy_file();
  ASSERT_OK(wait_for_result(store_->create_segment(kSegment, "header")));
  EXPECT_EQ(count_preserved_files(), 3);
}

TEST_F(SegmentStoreTest, OpenReplacementUsesTheReserveAndAcceptsAppends) {
  config_.quota_bytes = 1 << 20;
  reopen_store();
  ASSERT_OK(append_record(1 << 20));
  const auto replace_segment = [&](bool use_reserve) {
    return wait_for_result(store_->replace_segment(kSegment, "new", get_info().sequences, records_,
                                                   /*closes_file=*/false, use_reserve));
  };
  EXPECT_EQ(replace_segment(false).error().code, ErrorCode::kDiskFull);
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(replace_segment(true));
    ASSERT_OK(wait_for_result(start_append({generate_record(100)}, true)));
  }

  reopen_store();
  EXPECT_EQ(get_info().header, "new");
  EXPECT_FALSE(get_info().is_closed);
  expect_records(read_records(), records_);
}

TEST_F(SegmentStoreTest, NoAppendUsesTheExternalBytes) {
  ASSERT_OK(append_record(10));
  const auto append_large_record = [this](bool use_reserve) {
    const Future<Status> result;
    LogRecord record = records_.back();
    record.metadata.sequences = {record.metadata.sequences.end, record.metadata.sequences.end + 1};
    record.metadata.valid = {record.metadata.valid.end, record.metadata.valid.end};
    record.payload = SharedBytes::copy_from(std::vector<std::uint8_t>(1 << 20));
    store_->append_records(kSegment, {record}, use_reserve,
                           [result](Status status) { result.set_value(std::move(status)); });
    return wait_for_result(result);
  };
  const std::uint64_t free_bytes = store_->get_status().available_bytes;

  config_.get_external_bytes = [=] { return 2 * free_bytes; };
  reopen_store();
  EXPECT_EQ(append_large_record(/*use_reserve=*/true).error().code, ErrorCode::kDiskFull);

  config_.get_external_bytes = [=] { return free_bytes / 4 * 3; };
  reopen_store();
  EXPECT_EQ(append_large_record(/*use_reserve=*/false).error().code, ErrorCode::kDiskFull);
  EXPECT_OK(append_large_record(/*use_reserve=*/true));
}

TEST_F(SegmentStoreTest, FailedSyncEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ASSERT_OK(append_record(10));
  config_.sync_file = [this](int) {
    std::filesystem::remove_all(directory_.get_path());  // The child runs no destructor.
    errno = ENOSPC;
    return -1;
  };
  EXPECT_EXIT(
      {
        spdlog::set_default_logger(spdlog::stderr_logger_st("child"));
        reopen_store();
        std::ignore = append_record(10);
      },
      testing::ExitedWithCode(1), "exiting after a disk failure.*fdatasync: No space left");
}

TEST_F(SegmentStoreTest, OpeningRepeatsOnlyTheLastWriteOfAnUnclosedFile) {
  constexpr std::size_t kRecordBytes = 1 << 20;
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(append_record(kRecordBytes));
  }
  const auto count_reopening_writes = [this] {
    const auto get_written_bytes = [] {
      const std::string text = read_file("/proc/self/io").value();
      return std::stoull(text.substr(text.find("wchar:") + 6));
    };
    const std::uint64_t begin = get_written_bytes();
    reopen_store();
    return get_written_bytes() - begin;
  };
  const std::string content = read_file(get_path()).value();
  EXPECT_EQ(count_reopening_writes() / kRecordBytes, 1);
  EXPECT_TRUE(read_file(get_path()).value() == content);

  ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
  EXPECT_LT(count_reopening_writes(), kPageSize);
}

}  // namespace
}  // namespace trafmat
