#include "block/frame/frame_builder.h"

#include <functional>
#include <set>

#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

// What a frame must contain, computed header by header.
struct ExpectedFrame {
  ExpectedFrame(FeedPosition position, HeaderSpan headers, const CryptoPan* crypto_pan)
      : valid{position.valid_offset, position.valid_offset} {
    for (std::size_t i = 0; i < headers.size(); ++i) {
      ++status_counts[get_status_index(headers[i].status)];
      if (headers[i].status == 0) {
        keys.push_back(make_link_key(headers[i].source, headers[i].destination));
        if (++valid.end % kSliceSize == 0) {
          boundary_sequences.push_back(position.sequence + i + 1);
          boundary_skipped_counts.push_back(SkippedCounts::from_statuses(status_counts));
        }
      }
    }
    if (crypto_pan != nullptr) {
      crypto_pan->anonymize_links(keys);
    }
  }

  [[nodiscard]] LinkList get_links(OffsetRange range) const {
    LinkList links;
    range = intersect_ranges(range, valid);
    for (std::uint64_t offset = range.begin; offset < range.end; ++offset) {
      links.emplace_back(keys[offset - valid.begin], 1);
    }
    return reference::sum_links(std::move(links));
  }

  OffsetRange valid;
  StatusCounts status_counts{};
  std::vector<std::uint64_t> boundary_sequences;
  std::vector<SkippedCounts> boundary_skipped_counts;
  std::vector<LinkKey> keys;
};

LinkList decode_links(const FrameView& frame, OffsetRange range) {
  LinkList links;
  const std::vector<LayerPtr> layers = *decode_frame(frame, range);
  for (const LayerPtr& layer : layers) {
    EXPECT_TRUE(satisfies_layer_invariants(*layer));
    std::ranges::copy(list_links(*layer), std::back_inserter(links));
  }
  return reference::sum_links(std::move(links));
}

class FrameBuilderTest : public SimdTargetTest {
 protected:
  std::vector<HeaderSpan> split_into_batches(HeaderSpan headers) {
    std::vector<HeaderSpan> batches;
    while (!headers.empty()) {
      batches.push_back(
          headers.first(1 + random_() % std::min(headers.size(), kMaxBatchHeaderCount)));
      headers = headers.subspan(batches.back().size());
    }
    return batches;
  }

  void check_batch_table(const FrameView& frame, std::uint64_t sequence,
                         std::span<const HeaderSpan> batches) {
    std::vector<BatchEntry> expected;
    for (const HeaderSpan batch : batches) {
      expected.push_back(
          {{sequence, sequence + batch.size()}, builder_.compute_batch_digest(batch)});
      sequence += batch.size();
    }
    EXPECT_EQ(frame.batches, expected);
    EXPECT_EQ(frame.sequences, (OffsetRange{expected.front().sequences.begin, sequence}));
  }

  void check_round_trip(std::uint64_t valid_offset, HeaderSpan headers, bool is_paired = false) {
    const FeedPosition position{.sequence = valid_offset + 1000, .valid_offset = valid_offset};
    const std::vector<HeaderSpan> batches = split_into_batches(headers);
    const SharedBytes bytes = is_paired ? build_paired_frame(builder_, position, batches)
                                        : builder_.build_frame(position, batches);
    const FrameView frame = *FrameView::parse(bytes.span());
    ASSERT_OK(validate_frame(frame));

    const ExpectedFrame expected(position, headers, &builder_.get_crypto_pan());
    check_batch_table(frame, position.sequence, batches);
    EXPECT_EQ(frame.key_fingerprint, compute_key_fingerprint(kTestKey));
    EXPECT_EQ(frame.valid, expected.valid);
    EXPECT_EQ(count_valid_headers(headers), expected.valid.size());
    EXPECT_EQ(frame.status_counts, expected.status_counts);
    EXPECT_EQ(frame.boundary_sequences, expected.boundary_sequences);
    EXPECT_EQ(frame.boundary_skipped_counts, expected.boundary_skipped_counts);

    std::vector<OffsetRange> ranges = {{0, UINT64_MAX}};
    for (const int level : {kMinLevel, kMinLevel + 2}) {
      for (auto index = frame.valid.begin >> level; index <= frame.valid.end >> level; ++index) {
        ranges.push_back(get_window_range(level, index));
      }
    }
    for (const OffsetRange range : ranges) {
      ASSERT_EQ(decode_links(frame, range), expected.get_links(range)) << "begin=" << range.begin;
    }
  }

  const FrameBuilder builder_{kTestKey};
  std::mt19937 random_{1};
};

TEST_P(FrameBuilderTest, SmallFramesAroundBoundariesMatchTheReference) {
  for (int iteration = 0; iteration < 400; ++iteration) {
    SCOPED_TRACE(iteration);
    const auto shape = static_cast<TrafficShape>(iteration % kTrafficShapeCount);
    const std::size_t header_count = 1 + random_() % (1U << iteration % 15);
    const std::uint64_t boundary = (std::uint64_t{1} << 40) + random_() % 3 * kSliceSize;
    const std::uint64_t valid_offset = boundary - random_() % (header_count + 2);
    check_round_trip(valid_offset, make_headers(shape, header_count, random_),
                     /*is_paired=*/iteration >= 200);
  }
}

TEST_P(FrameBuilderTest, FrameOfThreeBlocksMatchesTheReference) {
  std::vector<PacketHeader> headers;
  for (int run = 0; headers.size() < kBlockSize + 3 * kSliceSize; ++run) {
    const auto shape = static_cast<TrafficShape>(run % kTrafficShapeCount);
    std::ranges::copy(make_headers(shape, 1 + random_() % 30000, random_),
                      std::back_inserter(headers));
  }
  check_round_trip(kBlockSize - kSliceSize - 5, headers);
  check_round_trip(kBlockSize / 2 - 5, headers, /*is_paired=*/true);
}

// The scan bypasses layer 0, and so do some packets after it, which repeat its links and others.
TEST_P(FrameBuilderTest, ScanFollowedByRepeatedLinksMatchesTheReference) {
  for (const std::size_t repeated_count : {60000, 400000}) {
    auto headers = make_headers(TrafficShape::kUniform, 150000, random_);
    for (std::size_t index = 0; index < repeated_count; ++index) {
      headers.push_back(headers[random_() % (index % 2 == 0 ? 20 : 100000)]);
    }
    check_round_trip(kSliceSize / 2, headers);
  }
}

TEST_P(FrameBuilderTest, WindowsShareABlockOnlyIfTheyHaveCommonLinks) {
  constexpr std::size_t kFragmentSize = kSliceSize + 20000;
  constexpr std::uint64_t kOffset = kBlockSize - kFragmentSize;
  auto headers = make_headers(TrafficShape::kHeavyTailed, 2 * kFragmentSize, random_);
  for (PacketHeader& header : headers) {
    header.destination %= 5;
  }
  for (const std::size_t expected_block_count : {1, 2}) {
    const SharedBytes bytes =
        build_paired_frame(builder_, {kOffset, kOffset}, std::array{HeaderSpan(headers)});
    EXPECT_EQ(FrameView::parse(bytes.span())->blocks.size(), expected_block_count);
    check_round_trip(kOffset, headers, /*is_paired=*/true);
    for (PacketHeader& header : std::span(headers).first(kFragmentSize)) {
      header.destination += 5;
    }
  }
}

TEST_P(FrameBuilderTest, InvalidHeadersAroundABoundaryBelongToNoWindow) {
  std::vector<PacketHeader> headers(10000, {.source = 1, .destination = 2, .status = 255});
  check_round_trip(0, headers);
  headers[5000].status = 0;
  check_round_trip(kSliceSize - 1, headers);
  check_round_trip(kBlockSize - 1, headers);
}

TEST_P(FrameBuilderTest, AggregateHeadersMatchesTheReferenceWithAndWithoutAKey) {
  for (int shape = 0; shape < kTrafficShapeCount; ++shape) {
    for (const std::size_t header_count : {0, 1, 100, 20000}) {
      const auto headers = make_headers(static_cast<TrafficShape>(shape), header_count, random_);
      for (const CryptoPan* crypto_pan : {&builder_.get_crypto_pan(), {}}) {
        ASSERT_EQ(list_links(*aggregate_headers(headers, crypto_pan)),
                  ExpectedFrame({}, headers, crypto_pan).get_links({0, UINT64_MAX}))
            << "shape=" << shape << " header_count=" << header_count;
      }
    }
  }
}

TEST_P(FrameBuilderTest, SourcePrefixWithTooManyLinksForOneBucketMatchesTheReference) {
  const auto draw_bits = [&](int bit_count) {
    return static_cast<std::uint32_t>(random_() >> (32 - bit_count));
  };
  const std::vector<std::function<PacketHeader(std::uint32_t)>> distributions = {
      [&](std::uint32_t) { return PacketHeader{draw_bits(17), draw_bits(1), 0}; },
      [&](std::uint32_t index) {
        return PacketHeader{index % 50 == 0 ? draw_bits(32 - index % 9) : 77, draw_bits(32), 0};
      },
      [](std::uint32_t index) { return PacketHeader{0, index, 0}; },
      [](std::uint32_t index) { return PacketHeader{UINT32_MAX, ~(index % 70000), 0}; }};
  for (const auto& make_distribution_header : distributions) {
    std::vector<PacketHeader> headers;
    while (headers.size() < 90000) {
      headers.push_back(make_distribution_header(headers.size()));
    }
    check_round_trip(kSliceSize - 1000, headers);
    ASSERT_EQ(list_links(*aggregate_headers(headers, nullptr)),
              ExpectedFrame({}, headers, nullptr).get_links({0, UINT64_MAX}));
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(FrameBuilderTest);

TEST(FrameLimitTest, LargestFramesAreValid) {
  const FrameBuilder builder(kTestKey);
  std::mt19937 random(2);
  for (const TrafficShape shape : {TrafficShape::kUniform, TrafficShape::kSingleLink}) {
    const std::vector<PacketHeader> headers = make_headers(shape, kMaxBatchHeaderCount, random);
    const std::vector<HeaderSpan> batches(kMaxFrameHeaderCount / headers.size(), headers);
    const SharedBytes bytes = builder.build_frame({}, batches);
    const FrameView frame = *FrameView::parse(bytes.span());
    EXPECT_OK(validate_frame(frame));
    EXPECT_EQ(frame.valid.size(), kMaxFrameHeaderCount);
  }
}

TEST(BatchDigestTest, DependsOnEveryBitTheLengthAndTheKey) {
  const FrameBuilder builder(kTestKey);
  std::vector<PacketHeader> headers(300);
  std::set<BatchDigest> digests = {FrameBuilder(AnonymizationKey{}).compute_batch_digest(headers)};
  for (std::size_t size = 1; size <= headers.size(); ++size) {
    ASSERT_TRUE(digests.insert(builder.compute_batch_digest({headers.data(), size})).second);
  }
  for (std::byte& byte : std::as_writable_bytes(std::span(headers))) {
    for (byte = std::byte{1}; byte != std::byte{0}; byte <<= 1) {
      ASSERT_TRUE(digests.insert(builder.compute_batch_digest(headers)).second);
    }
  }
}

}  // namespace
}  // namespace trafmat
