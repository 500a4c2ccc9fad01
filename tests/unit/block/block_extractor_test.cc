#include "block/extraction/block_extractor.h"

#include <gmock/gmock.h>

#include <map>

#include "block/aggregation/link_table.h"
#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

// By link, fragment and slice.
using CountMap = std::map<LinkKey, std::array<SliceCounts, kMaxFragmentCount>>;

CountMap extract_counts(std::vector<CountedPackets> fragments) {
  BlockExtractor extractor(std::move(fragments), /*crypto_pan=*/nullptr, /*splitter=*/nullptr);
  const auto [entries, wide_counts] = extractor.extract_next_part();
  CountMap counts;
  for (std::size_t i = 0; i < entries.size; ++i) {
    EXPECT_TRUE(i == 0 || entries.keys[i - 1] < entries.keys[i]) << "link_index=" << i;
    auto& link_counts = counts[entries.keys[i]];
    for (std::size_t fragment = 0; fragment < kMaxFragmentCount; ++fragment) {
      for (std::size_t slice = 0; slice < kMaxSliceCount; ++slice) {
        link_counts[fragment][slice] = wide_counts.count_slice_packets(
            get_fragment_counts(entries.slice_counts[i], fragment), slice);
      }
    }
  }
  return counts;
}

using BlockExtractorTest = SimdTargetTest;

TEST_P(BlockExtractorTest, ManyEntriesOfFewLinksAreSummedWithoutOverflow) {
  constexpr std::uint64_t kSliceCounts = 0xFF'00'00'00'00'00'7F'01;
  for (const std::uint32_t repeat_count : {1, 3, 8, 1000, 70000}) {
    for (const std::vector<LinkKey>& keys : {std::vector<LinkKey>{0}, {UINT64_MAX}, {5, 6}}) {
      std::vector<CountedPackets> fragments;
      fragments.emplace_back(kBlockSize);
      fragments.emplace_back(kBlockSize);
      CountMap expected;
      for (const LinkKey key : keys) {
        expected[key] = {
            {{repeat_count, 127 * repeat_count, repeat_count, 0, 0, 0, 0, 255 * repeat_count},
             {0, 0, 0, 0, 0, 0, 0, repeat_count}}};
      }
      for (std::uint32_t i = 0; i < repeat_count; ++i) {
        fragments[0].singles.append_packets(keys, 2);
        fragments[1].singles.append_packets(keys, 7);
        fragments[0].sums.append_by_prefix(keys, std::vector(keys.size(), kSliceCounts).data());
      }
      EXPECT_EQ(extract_counts(std::move(fragments)), expected) << "repeat_count=" << repeat_count;
    }
  }
}

using Policy = LinkTable::Policy;

// Feeds a table and a reference, and records the policies that the table uses.
class TableDriver {
 public:
  explicit TableDriver(std::size_t max_packet_count) : table_(max_packet_count) {}

  void add_headers(HeaderSpan headers, std::size_t slice) {
    for (const PacketHeader& header : headers) {
      if (header.status == 0) {
        ++expected_[make_link_key(header.source, header.destination)][fragments_.size()][slice];
      }
    }
    constexpr std::size_t kBatchSize = 3001;
    for (std::size_t begin = 0; begin < headers.size(); begin += kBatchSize) {
      table_.add_headers(headers.subspan(begin, std::min(kBatchSize, headers.size() - begin)),
                         slice, status_counts_);
      if (policies_.back() != table_.get_policy()) {
        policies_.push_back(table_.get_policy());
      }
    }
  }

  void finish_fragment() { fragments_.push_back(table_.take_packets()); }
  void expect_reference_counts() { EXPECT_EQ(extract_counts(std::move(fragments_)), expected_); }
  [[nodiscard]] const std::vector<Policy>& get_policies() const { return policies_; }

 private:
  LinkTable table_;
  StatusCounts status_counts_{};
  std::vector<CountedPackets> fragments_;
  std::vector<Policy> policies_ = {Policy::kEviction};
  CountMap expected_;
};

// Counts are on both sides of the limits of a nibble and a byte. Some links depend on `phase`.
std::vector<PacketHeader> make_interleaved_headers(std::size_t count, std::uint32_t phase,
                                                   std::mt19937& random) {
  std::vector<PacketHeader> headers(count);
  for (PacketHeader& header : headers) {
    const std::uint32_t rank = random() % (2U << random() % 15);
    header = {rank * 0x2545F491, rank > 100 && rank % 4 == 0 ? phase : 0, random() % 100 == 0};
  }
  return headers;
}

TEST_P(BlockExtractorTest, LinksThatBecomeIdleKeepTheirCountInEachSlice) {
  std::mt19937 random(1);
  for (const std::size_t max_packet_count : {std::size_t{512}, kBlockSize}) {
    TableDriver driver(max_packet_count);
    for (std::size_t fragment = 0; fragment < kMaxFragmentCount; ++fragment) {
      for (std::uint32_t slice = 0; slice < kMaxSliceCount; ++slice) {
        driver.add_headers(make_interleaved_headers(30000, slice % 5, random), slice);
      }
      driver.finish_fragment();
    }
    driver.expect_reference_counts();
    EXPECT_THAT(driver.get_policies(), testing::Contains(Policy::kAdmission));
  }
}

TEST_P(BlockExtractorTest, PolicyFollowsTheTrafficAndEveryChangeKeepsTheCounts) {
  std::mt19937 random(2);
  TableDriver driver(kBlockSize);
  driver.add_headers(make_interleaved_headers(60000, 0, random), 0);
  std::vector<PacketHeader> trains(10000);
  for (std::uint32_t index = 0; index < trains.size(); ++index) {
    trains[index] = {index / 20 * 0x9E3779B1, 1, 0};
  }
  driver.add_headers(trains, 0);
  driver.add_headers(make_headers(TrafficShape::kUniform, 10000, random), 1);
  driver.add_headers(make_interleaved_headers(200000, 0, random), 1);
  driver.finish_fragment();
  driver.expect_reference_counts();
  EXPECT_THAT(driver.get_policies(),
              testing::ElementsAre(Policy::kEviction, Policy::kAdmission, Policy::kEviction,
                                   Policy::kBypass, Policy::kEviction, Policy::kAdmission));
}

INSTANTIATE_FOR_SIMD_TARGETS(BlockExtractorTest);

}  // namespace
}  // namespace trafmat
