#include <gtest/gtest.h>

#include <cstddef>

#include "common/service_context.h"
#include "evaluate/totals_encoder.h"
#include "evaluate/totals_reducer.h"
#include "evaluate/wire_format.h"

namespace trafmat {
namespace {

constexpr std::array<std::uint32_t, 2> kOneReducer = {0, kTotalsPartitionCount};

Result<Rankers> reduce_messages(const TotalsMessages& messages) {
  ServiceContext context(1, 1, std::size_t{1} << 30);
  return context.runtime.run_blocking(
      reduce_totals(messages, 1, {context.workers, context.memory, Priority::kQuery}));
}

TotalsMessages encode_twice(AddressHash hash, AddressTotals totals) {
  TotalsEncoder encoder(kDestinationAxis, kOneReducer);
  encoder.add_totals(hash, totals);
  encoder.add_totals(hash, totals);
  return std::move(encoder).finish_messages();
}

TEST(TotalsExchangeTest, TotalsAtTheLimitsOfEachEntryFormatAreExact) {
  for (const AddressTotals limit : {NarrowEntry::kMaxTotals, WideEntry::kMaxTotals}) {
    for (AddressTotals totals : {AddressTotals{0, 0}, {1, 0}, {0, 1}, {1ULL << 40, 1U << 30}}) {
      totals += limit;
      for (const AddressHash hash : {0U, UINT32_MAX}) {
        const AxisRanker ranker =
            reduce_messages(encode_twice(hash, totals)).value()[kDestinationAxis];
        const std::uint32_t address = invert_address_hash(hash);
        EXPECT_EQ(ranker.address_count, 1U);
        EXPECT_EQ(ranker.by_packets.get_entries().at(0), (RankedKey{address, 2 * totals.packets}));
        EXPECT_EQ(ranker.by_degree.get_entries().at(0), (RankedKey{address, 2 * totals.degree}));
      }
    }
  }
}

TEST(TotalsExchangeTest, MalformedBlocksAreRefused) {
  const SharedBytes message = encode_twice(1, {5, 2}).front();
  for (std::size_t size = 1; size < message.size(); ++size) {
    EXPECT_FALSE(reduce_messages({message.slice(0, size)}).ok()) << "size=" << size;
  }
  for (const std::size_t offset :
       {offsetof(TotalsBlockHeader, version), offsetof(TotalsBlockHeader, partition) + 1,
        offsetof(TotalsBlockHeader, entry_bytes), offsetof(TotalsBlockHeader, entry_count)}) {
    std::string bytes(as_string_view(message.span()));
    bytes[offset] = 0x7F;
    EXPECT_FALSE(reduce_messages({SharedBytes::from_string(bytes)}).ok()) << "offset=" << offset;
  }
}

TEST(TotalsExchangeTest, MalformedControlMessagesAreRefused) {
  EXPECT_FALSE(decode_query_options({}).ok());
  EXPECT_FALSE(decode_shard_report({}).ok());
  EXPECT_FALSE(decode_exchange_round({}).ok());
  EXPECT_FALSE(decode_rankers({}, 1).ok());

  ShardReport report;
  EXPECT_TRUE(decode_shard_report(encode_shard_report(report)).ok());
  report.bounds[kSourceAxis].heavy_buckets.push_back({1U << kMinBucketBits, {1, 1}});
  EXPECT_FALSE(decode_shard_report(encode_shard_report(report)).ok());
  EXPECT_FALSE(decode_exchange_round(encode_exchange_round({.partition_boundaries = {2, 1}})).ok());
}

}  // namespace
}  // namespace trafmat
