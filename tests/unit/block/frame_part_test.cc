#include "block/frame/frame_part.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "block/frame/frame_tables.h"
#include "matrix/layer_sum.h"
#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

const FrameBuilder& get_builder() {
  static const FrameBuilder builder(kTestKey);
  return builder;
}

// Up to half of the parts have consecutive tiles, and the others scattered ones.
TileSplitter make_splitter(std::size_t part_count, std::mt19937& random) {
  constexpr std::size_t kConsecutiveTileCount = 1500;
  const std::size_t consecutive_count = part_count / 3 + part_count / 6;
  std::vector<TileSet> parts(part_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    if (tile < kConsecutiveTileCount && consecutive_count > 0) {
      parts[tile * consecutive_count / kConsecutiveTileCount].set(tile);
    } else {
      const std::size_t index = kTileCount - tile <= part_count ? tile : random();
      parts[consecutive_count + index % (part_count - consecutive_count)].set(tile);
    }
  }
  return TileSplitter(parts);
}

std::vector<SharedBytes> build_frame(std::uint64_t offset, HeaderSpan headers,
                                     FrameEncoding encoding) {
  FrameAssembler assembler(get_builder(), {offset + 7, offset}, {});
  assembler.add_batch(headers);
  return std::move(assembler).finish_frame(encoding.layout, encoding.splitter,
                                           encoding.min_split_bytes);
}

std::vector<LinkList> list_layer_links(std::span<const LayerPtr> layers) {
  std::vector<LinkList> lists;
  for (const LayerPtr& layer : layers) {
    lists.push_back(list_links(*layer));
  }
  return lists;
}

std::string get_validation_error(ByteSpan bytes) {
  const Result<PartView> part = PartView::parse(bytes);
  if (!part.ok()) {
    return part.error().message;
  }
  const Result<DecodedPart> decoded = validate_and_decode_part(*part);
  return decoded.ok() ? "" : decoded.error().message;
}

// Compares a part with the restriction of the unsplit `frame` to its tiles.
void expect_restriction(const PartView& part, const FrameView& frame, const TileSet& filter) {
  const Result<DecodedPart> decoded = validate_and_decode_part(part);
  ASSERT_OK(decoded);
  EXPECT_EQ(list_layer_links(decoded->layers),
            list_layer_links(*decode_frame(frame, frame.valid, part.tiles)));
  EXPECT_EQ(list_layer_links(*decode_part(part, frame.valid, filter)),
            list_layer_links(*decode_frame(frame, frame.valid, part.tiles & filter)));
  const OffsetRange without_first_slice{get_slice_range(frame.valid, 0).end, frame.valid.end};
  for (const OffsetRange range : {frame.valid, without_first_slice}) {
    const LinkList sum = list_links(*sum_layers(*decode_frame(frame, range, part.tiles)));
    EXPECT_EQ(
        list_links(*sum_layers(*decode_part(part, range, part.tiles, DecodedLayers::kAnyTerms))),
        sum);
  }
  ASSERT_EQ(decoded->slice_packet_counts.size(), get_slice_count(frame.valid));
  for (std::size_t slice = 0; slice < get_slice_count(frame.valid); ++slice) {
    const OffsetRange range = get_slice_range(frame.valid, slice);
    const std::vector<LayerPtr> expected = *decode_frame(frame, range, part.tiles);
    EXPECT_EQ(list_layer_links(*decode_part(part, range)), list_layer_links(expected));
    EXPECT_EQ(decoded->slice_packet_counts[slice], expected.front()->count_packets());
  }
}

void check_split_frame(std::uint64_t offset, HeaderSpan headers, FrameEncoding encoding) {
  const SharedBytes unsplit = build_frame(offset, headers, {}).front();
  const FrameView frame = *FrameView::parse(unsplit.span());
  const std::vector<SharedBytes> split = build_frame(offset, headers, encoding);
  ASSERT_EQ(split.size(), 1 + encoding.splitter->get_part_count());
  EXPECT_TRUE(FrameView::parse(split.front().span())->is_split);
  // The join covers every part, so a sample suffices here.
  for (std::size_t index = 0; index + 1 < split.size(); index += 1 + (split.size() / 4)) {
    const PartView part = *PartView::parse(split[1 + index].span());
    EXPECT_EQ(part.tiles, encoding.splitter->get_tiles(index));
    expect_restriction(part, frame, get_all_tiles() << kTileCount / 2);
  }
  const Result<SharedBytes> joined = join_parts(split);
  ASSERT_OK(joined);
  EXPECT_TRUE(std::ranges::equal(joined->span(), unsplit.span()));
}

class FramePartTest : public SimdTargetTest {
 protected:
  std::mt19937 random_{1};
};

TEST_P(FramePartTest, PartsAreTheRestrictionsOfTheFrameAndJoinToItsBytes) {
  constexpr std::array<std::size_t, 5> kPartCounts = {2, 6, 32, 400, 1024};
  for (int index = 0; index < 2 * kTrafficShapeCount; ++index) {
    SCOPED_TRACE(index);
    const TileSplitter splitter = make_splitter(kPartCounts[index % kPartCounts.size()], random_);
    const std::size_t header_count = index < kTrafficShapeCount ? 160000 : 100 + (random_() % 9000);
    const auto headers =
        make_headers(static_cast<TrafficShape>(index % kTrafficShapeCount), header_count, random_);
    check_split_frame(kBlockSize - (header_count / 16), headers,
                      {static_cast<BlockLayout>(index / 2 % 2), &splitter});
  }
}

TEST_P(FramePartTest, MutatedPartsAreRefusedOrDecodeConsistently) {
  const TileSplitter splitter = make_splitter(2, random_);
  auto headers = make_headers(TrafficShape::kHeavyTailed, 3000, random_);
  std::copy_n(headers.begin(), 300, headers.end() - 300);
  std::fill_n(headers.begin() + 300, 2400, headers.back());
  std::size_t accepted_count = 0;
  for (const std::uint64_t offset : {kSliceSize - 1500, kBlockSize - 1500}) {
    const SharedBytes original =
        build_frame(offset, headers, {BlockLayout::kPairedFragments, &splitter}).back();
    for (int trial = 0; trial < 3000; ++trial) {
      const std::vector<std::uint8_t> bytes = mutate_bytes(original.span(), random_);
      if (!get_validation_error(bytes).empty()) {
        continue;
      }
      ++accepted_count;
      const PartView part = *PartView::parse(bytes);
      const DecodedPart decoded = *validate_and_decode_part(part);
      for (const LayerPtr& layer : decoded.layers) {
        ASSERT_TRUE(satisfies_layer_invariants(*layer));
        ASSERT_EQ(filter_layer(layer, part.tiles)->get_link_count(), layer->get_link_count());
      }
      for (std::size_t slice = 0; slice < get_slice_count(part.valid); ++slice) {
        ASSERT_EQ(decode_part(part, get_slice_range(part.valid, slice))->front()->count_packets(),
                  decoded.slice_packet_counts[slice]);
      }
    }
  }
  EXPECT_GT(accepted_count, 0U);
}

INSTANTIATE_FOR_SIMD_TARGETS(FramePartTest);

class SplitFrameTest : public testing::Test {
 protected:
  // Returns a part with `blocks`, whatever they hold.
  static SharedBytes make_part(OffsetRange valid, const TileSet& tiles, ByteSpan blocks) {
    ByteWriter writer;
    encode_part_header({.valid = valid}, tiles, writer);
    writer.write_bytes(blocks);
    return std::move(writer).take_bytes();
  }

  // Returns the block of `link_count` consecutive links, each with one packet in slice 0.
  static SharedBytes make_dense_block(OffsetRange valid, std::size_t link_count, BlockScope scope) {
    const WideCountTable wide_counts;
    BlockLinks links{TableEntries(link_count), wide_counts};
    links.entries.size = link_count;
    std::iota(&links.entries.keys[0], &links.entries.keys[link_count], 1);
    std::fill_n(links.entries.slice_counts.get(), link_count, 1);
    BlockWriter writer = scope == BlockScope::kPart ? BlockWriter(get_all_tiles()) : BlockWriter();
    writer.add_links(valid, links);
    return SharedBytes::copy_from(writer.get_blocks());
  }

  std::mt19937 random_{2};
  TileSplitter splitter_ = make_splitter(3, random_);
  std::vector<PacketHeader> headers_ = make_headers(TrafficShape::kUniform, 1000, random_);
};

TEST_F(SplitFrameTest, SmallFramesAndFramesWithoutValidHeadersStayUnsplit) {
  EXPECT_EQ(build_frame(0, headers_, {.splitter = &splitter_, .min_split_bytes = 2000}).size(), 4U);
  const auto small = build_frame(0, headers_, {.splitter = &splitter_, .min_split_bytes = 20000});
  ASSERT_EQ(small.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(small[0].span(), build_frame(0, headers_, {})[0].span()));
  const std::vector<PacketHeader> invalid_headers(10, {1, 2, 3});
  EXPECT_EQ(build_frame(0, invalid_headers, {.splitter = &splitter_}).size(), 1U);
}

TEST_F(SplitFrameTest, EagerEncodingSplitsAFrameWhoseFirstFragmentIsSmall) {
  const HeaderSpan batch = headers_;
  const std::uint64_t offset = kBlockSize - 10;
  const auto eager = get_builder().build_frame({offset + 7, offset}, {&batch, 1}, &splitter_, 2000);
  const auto expected = build_frame(offset, batch, {.splitter = &splitter_});
  EXPECT_TRUE(std::ranges::equal(eager, expected, std::ranges::equal, &SharedBytes::span,
                                 &SharedBytes::span));
}

TEST_F(SplitFrameTest, EagerEncodingPairsFragmentsAsACollectorDoes) {
  auto headers = make_headers(TrafficShape::kHeavyTailed, 200000, random_);
  for (PacketHeader& header : headers) {
    header.destination %= 5;
  }
  const HeaderSpan batch = headers;
  const std::uint64_t offset = kBlockSize - 100000;
  const auto eager = get_builder().build_frame({offset + 7, offset}, {&batch, 1}, &splitter_, 2000);
  const auto expected = build_frame(offset, batch, {BlockLayout::kPairedFragments, &splitter_});
  EXPECT_TRUE(std::ranges::equal(eager, expected, std::ranges::equal, &SharedBytes::span,
                                 &SharedBytes::span));
  EXPECT_EQ(PartView::parse(eager.back().span())->blocks.size(), 1U);
}

TEST_F(SplitFrameTest, PairedWindowsDecodeToOneLayerOfTheirSum) {
  auto headers = make_headers(TrafficShape::kHeavyTailed, 400000, random_);
  for (PacketHeader& header : headers) {
    header.destination %= 5;
  }
  const std::uint64_t offset = kBlockSize - 200000;
  const auto split = build_frame(offset, headers, {BlockLayout::kPairedFragments, &splitter_});
  const PartView part = *PartView::parse(split.at(1).span());
  ASSERT_EQ(part.blocks.size(), 1);
  EXPECT_EQ(decode_part(part, part.valid, part.tiles, DecodedLayers::kAnyTerms)->size(), 1);
  const SharedBytes unsplit = build_frame(offset, headers, {}).front();
  expect_restriction(part, *FrameView::parse(unsplit.span()), get_all_tiles());
}

TEST_F(SplitFrameTest, PartWithConsecutiveTilesIsRefusedIfALinkIsJustOutsideThem) {
  constexpr std::size_t kLinkCount = 21;
  const OffsetRange valid{0, 100};
  const SharedBytes block = make_dense_block(valid, kLinkCount, BlockScope::kPart);
  std::vector<std::size_t> link_tiles;
  for (LinkKey key = 1; key <= kLinkCount; ++key) {
    link_tiles.push_back(get_tile(key));
  }
  const auto get_error = [&](std::size_t first_tile, std::size_t last_tile) {
    const TileSet tiles = get_all_tiles() >> (kTileCount - 1 - last_tile + first_tile)
                                                 << first_tile;
    return get_validation_error(make_part(valid, tiles, block.span()).span());
  };
  const auto [first_tile, last_tile] = std::ranges::minmax(link_tiles);
  EXPECT_EQ(get_error(first_tile, last_tile), "");
  EXPECT_THAT(get_error(first_tile + 1, last_tile), HasSubstr("outside the tiles"));
  EXPECT_THAT(get_error(first_tile, last_tile - 1), HasSubstr("outside the tiles"));
}

TEST_F(SplitFrameTest, WholeWindowsOfChangingTrafficJoinToTheUnsplitFrame) {
  std::vector<PacketHeader> headers;
  for (int shape = 0; shape < kTrafficShapeCount; ++shape) {
    std::ranges::copy(make_headers(static_cast<TrafficShape>(shape), 300000, random_),
                      std::back_inserter(headers));
  }
  const HeaderSpan batch = headers;
  const std::uint64_t offset = kBlockSize - 1000;
  const SharedBytes unsplit = get_builder().build_frame({offset + 7, offset}, {&batch, 1});
  for (const auto& split :
       {get_builder().build_frame({offset + 7, offset}, {&batch, 1}, &splitter_, 1 << 16),
        build_frame(offset, batch, {BlockLayout::kPairedFragments, &splitter_})}) {
    EXPECT_TRUE(std::ranges::equal(join_parts(split).value().span(), unsplit.span()));
  }
}

TEST_F(SplitFrameTest, PartsOmitTheBitsThatTheirTilesImplyUnlessRowsAreDense) {
  constexpr std::size_t kPacketCount = 1 << 19;
  std::vector<TileSet> tile_sets(32);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    tile_sets[tile % tile_sets.size()].set(tile);
  }
  const TileSplitter splitter(tile_sets);
  const auto get_extra_bits_per_packet = [&](TrafficShape shape) {
    const auto headers = make_headers(shape, kPacketCount, random_);
    double byte_count = -static_cast<double>(build_frame(0, headers, {}).front().size());
    for (const SharedBytes& part : build_frame(0, headers, {.splitter = &splitter})) {
      byte_count += static_cast<double>(part.size());
    }
    return 8 * byte_count / kPacketCount;
  };
  // Without ranks the first is 5, and with ranks the second is above 7.
  EXPECT_LT(get_extra_bits_per_packet(TrafficShape::kUniform), 0.5);
  EXPECT_LT(get_extra_bits_per_packet(TrafficShape::kSequentialScan), 7);
}

TEST_F(SplitFrameTest, TablesAloneAreNeitherValidatedNorDecodedAsAFrame) {
  const SharedBytes tables = build_frame(0, headers_, {.splitter = &splitter_}).front();
  const FrameView frame = *FrameView::parse(tables.span());
  EXPECT_THAT(validate_frame(frame).error().message, HasSubstr("is split"));
  EXPECT_THAT(decode_frame(frame, frame.valid).error().message, HasSubstr("is split"));
}

TEST_F(SplitFrameTest, ValidationRefusesInconsistentParts) {
  const auto validate = [](OffsetRange valid, const TileSet& tiles, const SharedBytes& blocks) {
    return get_validation_error(make_part(valid, tiles, blocks.span()).span());
  };
  const TileSet all = get_all_tiles();
  const SharedBytes block = make_dense_block({0, 100}, 50, BlockScope::kPart);
  EXPECT_EQ(validate({0, 100}, all, block), "");
  EXPECT_THAT(validate({0, 100}, {}, block), HasSubstr("must have a tile"));
  EXPECT_THAT(validate({0, 100}, TileSet(all).reset(get_tile(50)), block), HasSubstr("outside"));
  EXPECT_THAT(validate({0, 49}, all, block), HasSubstr("link_count=50"));
  EXPECT_THAT(validate({0, 0}, all, block), HasSubstr("valid_count=0"));
  EXPECT_THAT(validate({0, kMaxFrameHeaderCount + 1}, all, block), HasSubstr("valid_count="));
  EXPECT_THAT(validate({UINT64_MAX - 100, UINT64_MAX}, all, block), HasSubstr("at most 2^63"));
  EXPECT_THAT(validate({0, kBlockSize + 1}, all, block), HasSubstr("truncated"));
  const OffsetRange two_slices{kSliceSize - 49, kSliceSize + 50};
  EXPECT_THAT(validate(two_slices, all, make_dense_block(two_slices, 50, BlockScope::kPart)),
              HasSubstr("packet_count=50; expected at most 49"));
}

TEST_F(SplitFrameTest, APartNeedsOneBitPerLink) {
  const OffsetRange valid{0, kSliceSize};
  const auto validate = [&](BlockScope scope) {
    const SharedBytes block = make_dense_block(valid, kSliceSize, scope);
    return get_validation_error(make_part(valid, get_all_tiles(), block.span()).span());
  };
  EXPECT_EQ(validate(BlockScope::kPart), "");
  EXPECT_THAT(validate(BlockScope::kFrame), HasSubstr("link_count=131072 is too large"));
}

TEST_F(SplitFrameTest, JoinRefusesMissingRepeatedAndForeignParts) {
  std::vector<SharedBytes> split = build_frame(0, headers_, {.splitter = &splitter_});
  EXPECT_THAT(join_parts(std::span(split).first(3)).error().message, HasSubstr("packet_count="));
  split[3] = split[2];
  EXPECT_THAT(join_parts(split).error().message, HasSubstr("part_index=2"));
  split[3] = build_frame(1, headers_, {.splitter = &splitter_})[3];
  EXPECT_THAT(join_parts(split).error().message, HasSubstr("part_index=2"));
  EXPECT_THAT(join_parts(build_frame(0, headers_, {})).error().message, HasSubstr("not split"));
}

}  // namespace
}  // namespace trafmat
