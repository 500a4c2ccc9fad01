#include "block/frame/frame.h"

#include <gmock/gmock.h>
#include <openssl/sha.h>

#include <functional>

#include "block/codec/block_writer.h"
#include "block/frame/frame_tables.h"
#include "common/text.h"
#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

SharedBytes build_frame(std::uint64_t valid_offset, HeaderSpan headers) {
  return build_paired_frame(FrameBuilder(kTestKey), {valid_offset, valid_offset}, {&headers, 1});
}

// Encodes `frame` as it is, and returns the error from parsing and validating the result.
std::string get_validation_error(const FrameView& frame) {
  ByteWriter writer;
  encode_frame_tables(frame, writer);
  for (const BlockView& block : frame.blocks) {
    writer.write_section([&] { writer.write_bytes(block.bytes); });
  }
  const Result<FrameView> parsed = FrameView::parse(writer.get_bytes());
  const Status status = parsed ? validate_frame(*parsed) : parsed.error();
  return status ? "" : status.error().message;
}

// A range that decodes has the right total, and validation implies that every range decodes.
void check_decoding_guarantees(const FrameView& frame) {
  const bool is_valid = validate_frame(frame).ok();
  for (const OffsetRange range :
       {frame.valid, get_slice_range(frame.valid, 0), get_slice_range(frame.valid, 1)}) {
    const Result<std::vector<LayerPtr>> layers = decode_frame(frame, range);
    if (!layers) {
      ASSERT_FALSE(is_valid) << layers.error().message;
      continue;
    }
    std::uint64_t packet_count = 0;
    for (const LayerPtr& layer : *layers) {
      ASSERT_TRUE(satisfies_layer_invariants(*layer));
      packet_count += layer->count_packets();
    }
    ASSERT_EQ(packet_count, range.size());
  }
}

class FrameTest : public SimdTargetTest {
 protected:
  std::mt19937 random_{1};
};

TEST_P(FrameTest, MutatedFramesNeverGiveWrongTotalsOrOrder) {
  std::vector<PacketHeader> headers;
  for (const TrafficShape shape :
       {TrafficShape::kHeavyTailed, TrafficShape::kSingleLink, TrafficShape::kExtremeAddresses}) {
    std::ranges::copy(make_headers(shape, 260, random_), std::back_inserter(headers));
  }
  std::ranges::shuffle(headers, random_);
  std::vector originals = {build_frame(0, headers), build_frame(kSliceSize - 400, headers),
                           build_frame(kBlockSize - 400, headers)};
  std::copy_n(headers.begin(), 200, headers.end() - 200);
  originals.push_back(build_frame(kBlockSize - 400, headers));
  ASSERT_EQ(FrameView::parse(originals.back().span())->blocks.size(), 1U);  // Of two fragments.
  for (const SharedBytes& original : originals) {
    int parsed_count = 0;
    for (int iteration = 0; iteration < 5000; ++iteration) {
      const std::vector<std::uint8_t> bytes = mutate_bytes(original.span(), random_);
      if (const Result<FrameView> frame = FrameView::parse(bytes)) {
        ++parsed_count;
        ASSERT_NO_FATAL_FAILURE(check_decoding_guarantees(*frame)) << "iteration=" << iteration;
      }
    }
    EXPECT_GT(parsed_count, 1000);
  }
}

TEST_P(FrameTest, ValidationRefusesWrongSliceCounts) {
  // Three slices, of 1, kSliceSize and 1 packets.
  const SharedBytes bytes = build_frame(kSliceSize - 1, std::vector<PacketHeader>(kSliceSize + 2));
  FrameView frame = *FrameView::parse(bytes.span());
  // The wide link's packet count is the sum of its slice counts, modulo 2^32.
  const auto validate_counts = [&](int single_packet_slice, const SliceVector& wide_slice_counts) {
    WideCountTable wide_counts;
    BlockLinks links{TableEntries(2), wide_counts};
    links.entries.size = 2;
    links.entries.keys[0] = 1;
    links.entries.keys[1] = 2;
    links.entries.slice_counts[0] = BlockCounts{1} << kNibbleBits * single_packet_slice;
    links.entries.slice_counts[1] = wide_counts.store_counts(wide_slice_counts);
    BlockWriter writer;
    writer.add_links(frame.valid, links);
    frame.blocks[0].bytes = *ByteReader(writer.get_blocks()).read_section();
    return get_validation_error(frame);
  };
  EXPECT_EQ(validate_counts(0, SliceVector{0, kSliceSize, 1}), "");
  EXPECT_THAT(validate_counts(0, SliceVector{0, kSliceSize, 0}), HasSubstr("the block at"));
  EXPECT_THAT(validate_counts(0, SliceVector{0, kSliceSize, 2}), HasSubstr("the block at"));
  EXPECT_THAT(validate_counts(1, SliceVector{0, kSliceSize, 1}), HasSubstr("the slice at"));
  EXPECT_THAT(validate_counts(3, SliceVector{1, kSliceSize, 0}), HasSubstr("slice_count=3"));
  EXPECT_THAT(validate_counts(0, SliceVector{UINT32_MAX, kSliceSize, 2}),
              HasSubstr("exceed its packet count"));
}

// A change of the encoder alone may update the hash;
// a change of the format needs a new version.
TEST_P(FrameTest, EveryTargetProducesTheSameBytes) {
  const SharedBytes bytes =
      build_frame(kSliceSize - 9000, make_headers(TrafficShape::kHeavyTailed, 150000, random_));
  const auto compute_hash = [](ByteSpan frame) {
    std::array<std::uint8_t, SHA256_DIGEST_LENGTH> hash{};
    SHA256(frame.data(), frame.size(), hash.data());
    return format_hex(hash);
  };
  EXPECT_EQ(compute_hash(bytes.span()),
            "846430fa72cabbf4463e8a6e7de51d4c5db0d019c4aa9b82eac0cff66868fc64");

  FrameView frame = *FrameView::parse(bytes.span());
  frame.boundary_skipped_counts = {};
  ByteWriter version_2;
  encode_frame_tables(frame, version_2);
  version_2.write_section([&] { version_2.write_bytes(frame.blocks.at(0).bytes); });
  EXPECT_EQ(compute_hash(version_2.get_bytes()),
            "1907b8c644c08248879191b76a5c1b393bb23817c311778ff905c7206660bcf8");
}

INSTANTIATE_FOR_SIMD_TARGETS(FrameTest);

TEST(FrameTablesTest, ParseRefusesInconsistentTables) {
  const SharedBytes bytes = build_frame(kSliceSize - 5, std::vector<PacketHeader>(10));
  const std::vector<std::pair<std::string, std::function<void(FrameView&)>>> cases = {
      {"batch_count=0", [](FrameView& frame) { frame.batches.clear(); }},
      {"batch_count=65537", [](FrameView& frame) { frame.batches.resize(65537); }},
      {"batch header_count=0", [](FrameView& frame) { frame.batches.emplace_back(); }},
      {"the batches end", [](FrameView& frame) { ++frame.batches[0].sequences.end; }},
      {"the batches end", [](FrameView& frame) { ++frame.status_counts[2]; }},
      {"frame header_count=", [](FrameView& frame) { frame.status_counts[1] = UINT32_MAX; }},
      {"first_sequence=0", [](FrameView& frame) { frame.sequences.begin = 0; }},
      {"first_sequence=", [](FrameView& frame) { frame.sequences.begin = UINT64_MAX; }},
      {"header_count=4", [](FrameView& frame) { --frame.boundary_sequences[0]; }},
      {"header_count=6", [](FrameView& frame) { ++frame.boundary_sequences[0]; }},
      {"truncated", [](FrameView& frame) { frame.blocks.clear(); }},
      {"trailing", [](FrameView& frame) { frame.blocks.emplace_back(); }}};
  for (const auto& [expected_message, modify_frame] : cases) {
    FrameView frame = *FrameView::parse(bytes.span());
    modify_frame(frame);
    EXPECT_THAT(get_validation_error(frame), HasSubstr(expected_message));
  }
}

TEST(FrameTablesTest, ParseRefusesEveryTruncationAndOtherVersions) {
  const SharedBytes bytes = build_frame(kBlockSize - 5, std::vector<PacketHeader>(10));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(FrameView::parse(bytes.span().first(size)).ok()) << "size=" << size;
  }
  EXPECT_THAT(FrameView::parse(as_byte_span("\x06")).error().message, HasSubstr("version=6"));
}

TEST(FrameTablesTest, SkippedCountsOfBoundariesAreCheckedAndOptional) {
  const SharedBytes bytes =
      build_frame(kSliceSize - 1, std::vector<PacketHeader>{{0, 0, 2}, {}, {0, 0, 1}, {}});
  EXPECT_EQ(bytes.span().front(), 4);
  FrameView frame = *FrameView::parse(bytes.span());
  ASSERT_EQ(frame.boundary_skipped_counts, (std::vector{SkippedCounts{{0, 1}}}));
  frame.boundary_skipped_counts = {{{1, 1}}};
  EXPECT_THAT(get_validation_error(frame), HasSubstr("sum to 2 instead of 1"));
  frame.boundary_skipped_counts = {{{0, 0, 1}}};
  EXPECT_THAT(get_validation_error(frame), HasSubstr("skipped_count=1 of status=3"));
  frame.boundary_skipped_counts = {};  // As in version 2.
  EXPECT_EQ(get_validation_error(frame), "");
}

TEST(FrameTablesTest, ParseRefusesABlockWithMoreFragmentsThanTheFrameHas) {
  const SharedBytes bytes = build_frame(0, std::vector<PacketHeader>(10));
  FrameView frame = *FrameView::parse(bytes.span());
  for (const std::uint8_t fragment_count : {0, 2, 255}) {
    frame.blocks[0].bytes = {&fragment_count, 1};
    EXPECT_THAT(get_validation_error(frame), HasSubstr("fragment_count="));
  }
}

TEST(FrameRangeTest, DecodeRefusesARangeThatDividesASlice) {
  const SharedBytes bytes = build_frame(100, std::vector<PacketHeader>(10));
  const FrameView frame = *FrameView::parse(bytes.span());
  EXPECT_FALSE(decode_frame(frame, {101, 110}).ok());
  EXPECT_FALSE(decode_frame(frame, {100, 109}).ok());
  EXPECT_EQ(decode_frame(frame, {99, 111})->size(), 1U);
  EXPECT_TRUE(decode_frame(frame, {110, 120})->empty());
}

// A Python implementation of docs/design/frame-format.md gave the expected value.
TEST(BatchDigestTest, MatchesTheDocumentedDefinition) {
  std::vector<PacketHeader> headers(5000);
  for (std::uint32_t i = 0; i < headers.size(); ++i) {
    headers[i] = {i, ~i, static_cast<std::uint8_t>(i % 3)};
  }
  EXPECT_EQ(format_hex(FrameBuilder(kTestKey).compute_batch_digest(headers)),
            "1d86586afc8211f1b51c8764ef79a703");
}

}  // namespace
}  // namespace trafmat
