#include "storage/log/leader/record_cache.h"

#include <gtest/gtest.h>

#include "unit/storage/log/test_records.h"

namespace trafmat {
namespace {

constexpr RecordPattern kPattern{.valid_count = 10, .payload_bytes = 10'000};

std::size_t count_cached(const RecordCache& cache, LogId log, OffsetRange valid) {
  return cache.find_records(log, {.key = RecordQueryKey::kValidOffset, .range = valid}).size();
}

TEST(RecordCacheTest, LookupEndsAtFirstMissingRecord) {
  MemoryBudget memory(1 << 20);
  RecordCache cache(memory, 1 << 20);
  for (const std::uint64_t index : {4, 1, 2}) {
    cache.insert_record(5, kPattern.make_record(index));
  }

  EXPECT_EQ(count_cached(cache, 5, {19, 50}), 2u);
  EXPECT_EQ(count_cached(cache, 5, {10, 20}), 1u);
  EXPECT_EQ(count_cached(cache, 5, {9, 20}), 0u);
  EXPECT_EQ(count_cached(cache, 4, {10, 20}), 0u);
}

TEST(RecordCacheTest, DenseRecordsFillOnlyAnEighthOfTheLimit) {
  for (const auto& [valid_count, expected_count] :
       {std::pair(1U << 21, 4U), std::pair(1U << 18, 2U)}) {
    MemoryBudget memory(1 << 30);
    RecordCache cache(memory, 40 << 20);
    const RecordPattern pattern{.valid_count = valid_count, .payload_bytes = 2 << 20};
    for (const LogRecord& record : pattern.make_records(0, 4)) {
      cache.insert_record(0, record);
    }
    EXPECT_EQ(cache.get_byte_count() / pattern.payload_bytes, expected_count);
  }
}

TEST(RecordCacheTest, ReadRecordsEvictOnlyEachOther) {
  MemoryBudget memory(1 << 20);
  RecordCache cache(memory, 8 * 25'000);
  for (const LogRecord& record : kPattern.make_records(0, 10)) {
    cache.insert_record(0, record);
  }
  for (const LogRecord& record : kPattern.make_records(0, 40)) {
    cache.insert_record(1, record, RecordCache::Source::kRead);
  }
  EXPECT_EQ(count_cached(cache, 0, {0, 100}), 10u);
  EXPECT_EQ(count_cached(cache, 1, {370, 400}), 0u);
  EXPECT_EQ(count_cached(cache, 1, {380, 400}), 2u);
}

TEST(RecordCacheTest, OldestRecordsYieldToSizeLimitAndMemoryPressure) {
  MemoryBudget memory(100'000);
  RecordCache cache(memory, 35'000);
  for (const LogRecord& record : kPattern.make_records(0, 5)) {
    cache.insert_record(0, record);
  }
  EXPECT_EQ(count_cached(cache, 0, {10, 50}), 0u);
  EXPECT_EQ(count_cached(cache, 0, {20, 50}), 3u);

  EXPECT_TRUE(memory.try_reserve(95'000).has_value());

  EXPECT_EQ(cache.get_byte_count(), 0u);
  EXPECT_EQ(memory.get_used_bytes(), 0u);
}

}  // namespace
}  // namespace trafmat
