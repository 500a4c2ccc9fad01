#include "feed_protocol/batch_rules.h"

#include <gtest/gtest.h>

#include <vector>

namespace trafmat {
namespace {

BatchEntry make_entry(std::uint64_t begin, std::uint64_t end, std::uint8_t content = 0) {
  return {{begin, end}, {content}};
}

// Compares with a log of [10, 20), [20, 30) and [30, 40) whose first batch has expired.
std::string describe_comparison(const std::vector<BatchEntry>& submitted) {
  const std::vector logged = {make_entry(10, 20), make_entry(20, 30), make_entry(30, 40)};
  const BatchComparison comparison = compare_batches(submitted, logged, 40);
  return fmt::format("{} {}", comparison.duplicate_count,
                     comparison.refusal ? get_error_name(comparison.refusal->code) : "ok");
}

TEST(BatchRulesTest, RepeatsAreDuplicatesAndSuccessorsContinueTheLog) {
  EXPECT_EQ(describe_comparison({make_entry(40, 41), make_entry(41, 50)}), "0 ok");
  EXPECT_EQ(describe_comparison({make_entry(10, 20), make_entry(20, 30)}), "2 ok");
  EXPECT_EQ(describe_comparison({make_entry(30, 40), make_entry(40, 50)}), "1 ok");
}

TEST(BatchRulesTest, RefusesGapOverlapAndConflict) {
  EXPECT_EQ(describe_comparison({make_entry(41, 50)}), "0 gap");
  EXPECT_EQ(describe_comparison({make_entry(20, 30, 1)}), "0 conflict");
  for (const BatchEntry& entry : {make_entry(39, 50), make_entry(30, 41), make_entry(20, 29),
                                  make_entry(21, 30), make_entry(10, 30)}) {
    EXPECT_EQ(describe_comparison({entry}), "0 overlap");
  }
}

TEST(BatchRulesTest, ExpiredBatchIsNeverAcknowledged) {
  EXPECT_EQ(describe_comparison({make_entry(0, 10)}), "0 expired");
}

TEST(BatchRulesTest, RefusalEndsTheComparison) {
  EXPECT_EQ(describe_comparison({make_entry(10, 20), make_entry(20, 30, 1), make_entry(30, 40)}),
            "1 conflict");
}

TEST(BatchRulesTest, ChecksBatchSize) {
  EXPECT_EQ(check_batch_size(0, 9 * kMaxBatchHeaderCount).value(), kMaxBatchHeaderCount);
  EXPECT_EQ(check_batch_size(0, 9 * (kMaxBatchHeaderCount + 1)).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(check_batch_size(0, 0).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(check_batch_size(0, 10).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(check_batch_size(UINT64_MAX, 9).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace trafmat
