#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/runtime.h"
#include "storage/files/segment_format.h"
#include "storage/files/segment_store.h"
#include "support/test_utilities.h"

namespace trafmat {

// A store with one empty segment, kSegment, and the records that were generated for it.
class SegmentStoreTest : public testing::Test {
 protected:
  static constexpr SegmentId kSegment{.log = 3, .epoch = 2, .index = 1};

  void SetUp() override {
    reopen_store();
    ASSERT_OK(wait_for_result(store_->create_segment(kSegment, "header")));
  }

  void reopen_store() {
    store_.reset();
    store_ = SegmentStore::open(config_).value();
  }

  // Continues `records_`.
  LogRecord generate_record(std::size_t payload_bytes) {
    RecordMetadata previous{.sequences = {0, 1000}, .valid = {0, 900}, .time = 50};
    if (!records_.empty()) {
      previous = records_.back().metadata;
    }
    const std::uint64_t valid_count = random_() % 4;
    const std::size_t misalignment = random_() % 3 == 0 ? 1 : 0;
    ByteBuffer payload(payload_bytes + misalignment);
    std::ranges::generate(payload.span(), std::ref(random_));
    return records_.emplace_back(
        LogRecord{{.sequences = {previous.sequences.end, previous.sequences.end + valid_count + 1},
                   .valid = {previous.valid.end, previous.valid.end + valid_count},
                   .time = previous.time + static_cast<UnixMicros>(random_() % 3),
                   .boundary_sequences = std::vector<std::uint64_t>(random_() % 3, random_()),
                   .checkpoint = std::string(random_() % 40, 'c')},
                  std::move(payload).share().slice(misalignment, payload_bytes),
                  SharedBytes::from_string(std::string(records_.size() % 3 * 9, 'l'))});
  }

  Future<Status> start_append(std::vector<LogRecord> records, bool use_reserve = false) {
    Future<Status> result;
    store_->append_records(kSegment, std::move(records), use_reserve,
                           [result](Status status) { result.set_value(std::move(status)); });
    return result;
  }

  Status append_record(std::size_t payload_bytes) {
    return wait_for_result(start_append({generate_record(payload_bytes)}));
  }

  Status wait_for_result(const Future<Status>& result) {
    return runtime_.run_blocking(result.wait());
  }

  Result<std::vector<LogRecord>> read_records(SegmentReadRequest request = {
                                                  .max_bytes = SIZE_MAX}) {
    return runtime_.run_blocking(store_->read_records(kSegment, request));
  }

  static void expect_records(const Result<std::vector<LogRecord>>& actual,
                             std::span<const LogRecord> expected) {
    ASSERT_OK(actual);
    ASSERT_EQ(actual->size(), expected.size());
    for (std::size_t index = 0; index < expected.size(); ++index) {
      EXPECT_EQ((*actual)[index].metadata, expected[index].metadata);
      EXPECT_TRUE(
          std::ranges::equal((*actual)[index].payload.span(), expected[index].payload.span()));
      EXPECT_EQ(as_string_view((*actual)[index].ledger.span()),
                as_string_view(expected[index].ledger.span()));
    }
  }

  [[nodiscard]] SegmentInfo get_info() const { return store_->find_segment(kSegment).value(); }
  [[nodiscard]] std::filesystem::path get_path() const {
    return config_.directory / format_segment_name(kSegment);
  }

  TemporaryDirectory directory_;
  Runtime runtime_{1};
  SegmentStoreConfig config_{.directory = directory_.get_path() / "segments",
                             .identity = {.cluster_id = 7, .key_fingerprint = 9},
                             .reserve_bytes = 0};
  std::unique_ptr<SegmentStore> store_;
  std::mt19937_64 random_{1};
  std::vector<LogRecord> records_;
};

}  // namespace trafmat
