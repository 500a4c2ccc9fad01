#include <gtest/gtest.h>

#include <algorithm>
#include <cstddef>
#include <map>
#include <random>

#include "common/service_context.h"
#include "query/execute/totals_encoder.h"
#include "query/execute/totals_outbox.h"
#include "query/execute/totals_reducer.h"
#include "query/execute/wire_format.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr std::array<std::uint32_t, 2> kOneReducer = {0, kTotalsPartitionCount};

Result<Rankers> reduce_messages(const TotalsMessages& messages,
                                const QueryOptions& options = {1, true}) {
  ServiceContext context(1, 1, std::size_t{1} << 30);
  return context.runtime.run_blocking(
      reduce_totals(messages, options, {context.workers, context.memory, Priority::kQuery}));
}

TotalsMessages encode_twice(AddressHash hash, AddressTotals totals) {
  TotalsEncoder encoder(kDestinationAxis, kOneReducer);
  encoder.add_totals(hash, totals);
  encoder.add_totals(hash, totals);
  return std::move(encoder).finish_messages().front();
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

std::vector<RankedKey> rank_by_sorting(const std::map<std::uint32_t, AddressTotals>& addresses,
                                       std::uint64_t AddressTotals::* metric,
                                       std::size_t top_count) {
  std::vector<RankedKey> ranking;
  ranking.reserve(addresses.size());
  for (const auto& [address, totals] : addresses) {
    ranking.push_back({address, totals.*metric});
  }
  std::ranges::sort(ranking, {},
                    [](RankedKey entry) { return std::pair(~entry.value, entry.key); });
  ranking.resize(std::min(ranking.size(), top_count));
  return ranking;
}

// The entries fill only a few partitions, which are therefore large enough to be filtered.
TEST(TotalsExchangeTest, DensePartitionsMatchReferenceIncludingTies) {
  for (std::uint64_t seed = 0; seed < 120 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    const auto choose = [&](std::initializer_list<std::uint32_t> values) {
      return values.begin()[random() % values.size()];
    };
    const AddressHash hash_mask = choose({0x01FFFFFF, 0xC07FFFFF, 0x01FFFF00, 0x01803FFF});
    const std::uint32_t min_packets = choose({1, 1, 2, 127, 300});
    const std::uint32_t packet_spread = choose({1, 1, 3, 1000, 1U << 28});
    const std::uint32_t varied_entry_stride = choose({1, 1, 30});
    const std::uint32_t max_degree = choose({1, 1, 5});
    std::map<std::uint32_t, AddressTotals> expected;
    TotalsEncoder encoder(kSourceAxis, kOneReducer);
    for (std::uint32_t batch_count = choose({4, 40, 100}); batch_count > 0; --batch_count) {
      AddressBatch batch;
      for (; batch.size < AddressBatch::kMaxSize; ++batch.size) {
        AddressTotals totals{min_packets, 1};
        if (batch.size % varied_entry_stride == 0) {
          totals += {random() % packet_spread, random() % max_degree};
        }
        batch.hashes[batch.size] = random() & hash_mask;
        batch.totals[batch.size] = pack_totals(totals);
        batch.link_count += totals.degree;
        expected[invert_address_hash(batch.hashes[batch.size])] += totals;
      }
      encoder.add_batch(batch);
    }
    const QueryOptions options{choose({1, 10, 100, 1000}), seed % 8 == 0};
    const AxisRanker ranker =
        reduce_messages(std::move(encoder).finish_messages().front(), options).value()[kSourceAxis];
    EXPECT_EQ(ranker.by_packets.get_sorted_entries(),
              rank_by_sorting(expected, &AddressTotals::packets, options.top_count));
    EXPECT_EQ(ranker.by_degree.get_sorted_entries(),
              rank_by_sorting(expected, &AddressTotals::degree, options.top_count));
    EXPECT_EQ(ranker.address_count, options.count_unique_addresses ? expected.size() : 0);
  }
}

TEST(TotalsExchangeTest, FloodWithChangingVictimsIsExactAndTakesThreeBytesPerOtherEntry) {
  constexpr std::size_t kBatchCount = 400;
  std::mt19937 random(1);
  std::map<std::uint32_t, AddressTotals> expected;
  TotalsEncoder encoder(kDestinationAxis, kOneReducer);
  for (std::size_t batch_index = 0; batch_index < kBatchCount; ++batch_index) {
    AddressBatch batch;
    for (; batch.size < AddressBatch::kMaxSize - 3; ++batch.size, ++batch.link_count) {
      const std::uint32_t address = random() % 2 == 0 ? batch_index / 150 : random();
      batch.hashes[batch.size] = hash_address(address);
      batch.totals[batch.size] = pack_totals({1, 1});
      expected[address] += {1, 1};
    }
    encoder.add_batch(batch);
  }
  const TotalsMessages messages = std::move(encoder).finish_messages().front();
  std::size_t byte_count = 0;
  for (const SharedBytes& message : messages) {
    byte_count += message.size();
  }
  EXPECT_LT(byte_count, expected.size() * kUnitEntryBytes * 9 / 8);
  // The ranking ends among the singletons.
  const AxisRanker ranker = reduce_messages(messages, {100, true}).value()[kDestinationAxis];
  EXPECT_EQ(ranker.by_degree.get_sorted_entries(),
            rank_by_sorting(expected, &AddressTotals::degree, 100));
  EXPECT_EQ(ranker.address_count, expected.size());
}

TEST(TotalsExchangeTest, MalformedBlocksAreRefused) {
  const SharedBytes message = encode_twice(1, {5, 2}).front();
  for (std::size_t size = 1; size < message.size(); ++size) {
    EXPECT_FALSE(reduce_messages({message.slice(0, size)}).ok()) << "size=" << size;
  }
  const std::size_t trailer = message.size() - sizeof(TotalsTrailer);
  const std::size_t header = trailer - sizeof(TotalsBlockHeader);
  for (const std::size_t offset :
       {trailer + offsetof(TotalsTrailer, version), trailer + offsetof(TotalsTrailer, block_count),
        header + offsetof(TotalsBlockHeader, partition) + 1,
        header + offsetof(TotalsBlockHeader, unit_count),
        header + offsetof(TotalsBlockHeader, narrow_count),
        header + offsetof(TotalsBlockHeader, wide_count)}) {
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

TEST(TotalsEncoderTest, LargeColumnBetweenScanBatchesYieldsFewEntries) {
  constexpr std::uint32_t kVictim = 7;
  constexpr std::size_t kBatchCount = 640;
  TotalsEncoder encoder(kDestinationAxis, kOneReducer);
  std::uint32_t next_address = kVictim + 1;
  for (std::size_t batch_index = 0; batch_index < kBatchCount; ++batch_index) {
    AddressBatch batch;
    batch.size = batch.link_count = AddressBatch::kMaxSize;
    for (std::size_t index = 0; index < batch.size; ++index) {
      batch.hashes[index] = hash_address(batch_index % 2 == 0 ? next_address++ : kVictim);
      batch.totals[index] = pack_totals({2, 1});
    }
    encoder.add_batch(batch);
  }
  const TotalsMessages messages = std::move(encoder).finish_messages().front();
  TotalsIndex index;
  for (const SharedBytes& message : messages) {
    ASSERT_OK(index.add_message(message.span()));
  }
  constexpr std::size_t kVictimLinkCount = kBatchCount / 2 * AddressBatch::kMaxSize;
  EXPECT_LT(index.get_entry_count(get_totals_partition(kDestinationAxis, hash_address(kVictim))),
            kVictimLinkCount / 20);
  const AxisRanker ranker = reduce_messages(messages).value()[kDestinationAxis];
  EXPECT_EQ(ranker.address_count, kVictimLinkCount + 1);
  EXPECT_EQ(ranker.by_degree.get_sorted_entries().front().value, kVictimLinkCount);
  EXPECT_EQ(ranker.by_packets.get_sorted_entries().front().value, 2 * kVictimLinkCount);
}

TEST(TotalsOutboxTest, ResponsesStayWithinTheAttachmentLimit) {
  TotalsOutbox outbox;
  wire::EvaluationFetchRequest request;
  for (std::uint32_t reducer = 0; reducer < 3; ++reducer) {
    outbox.messages_by_reducer[reducer].resize(10'000, SharedBytes::from_string("totals"));
    request.add_reducer_indexes(reducer);
  }
  const auto first = outbox.take_messages(request).value();
  ASSERT_EQ(first.attachments.size(), kMaxRpcAttachmentCount);
  EXPECT_TRUE(first.message.has_more());
  EXPECT_EQ(first.message.message_counts_size(), 2);

  request.mutable_reducer_indexes()->erase(request.reducer_indexes().begin());
  const auto second = outbox.take_messages(request).value();
  EXPECT_EQ(second.attachments.size(), 30'000 - kMaxRpcAttachmentCount);
  EXPECT_FALSE(second.message.has_more());
  EXPECT_TRUE(outbox.messages_by_reducer.empty());
}

}  // namespace
}  // namespace trafmat
