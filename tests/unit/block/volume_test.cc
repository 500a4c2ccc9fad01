#include <set>

#include "block/codec/layer_codec.h"
#include "block/frame/frame_part.h"
#include "block/volume/volume_merge.h"
#include "matrix/layer_jobs.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "support/attack_volume.h"
#include "support/reference_volume.h"
#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using reference::count_volume;
using reference::make_details;
using reference::read_volume;
using reference::VolumeMap;

const TileSet kLowTiles = get_all_tiles() >> (kTileCount / 3);
const TileSplitter kSplitter(std::array{kLowTiles, ~kLowTiles});

VolumeMap select_tiles(VolumeMap volume, const TileSet& tiles) {
  std::erase_if(volume, [&](const auto& entry) { return !tiles[get_tile(entry.first.first)]; });
  return volume;
}

class VolumeTest : public testing::Test {
 protected:
  // Begins 1,000 packets before a window of kBlockLevel.
  static constexpr FeedPosition kPosition{5 * kBlockSize, kBlockSize - 1000};

  void generate_packets(TrafficShape shape, std::size_t count) {
    headers_ = make_headers(shape, count, random_);
    details_ = make_details(count, random_);
  }

  [[nodiscard]] std::vector<SharedBytes> build_frame(const TileSplitter* splitter) const {
    const std::size_t size = headers_.size() / 3;
    return builder_.build_frame(
        kPosition, std::array{HeaderSpan(headers_).first(size), HeaderSpan(headers_).subspan(size)},
        splitter, 0,
        std::array{DetailSpan(details_).first(size), DetailSpan(details_).subspan(size)});
  }

  [[nodiscard]] VolumeMap count_range(OffsetRange range) const {
    return count_volume(headers_, details_, &builder_.get_crypto_pan(),
                        {range.begin - kPosition.valid_offset, range.end - kPosition.valid_offset});
  }

  std::mt19937 random_{1};
  FrameBuilder builder_{kTestKey};
  std::vector<PacketHeader> headers_;
  std::vector<PacketDetails> details_;
};

TEST_F(VolumeTest, FingerprintDependsOnlyOnTablesAndFilters) {
  generate_packets(TrafficShape::kHeavyTailed, 9000);
  const auto build_volume = [&] {
    return aggregate_headers(headers_, nullptr, details_)->get_volume();
  };
  const VolumePtr volume = build_volume();
  EXPECT_TRUE(volume->get_fingerprint() == build_volume()->get_fingerprint());

  details_.assign(details_.size(), details_.front());
  const VolumeRun run = volume->get_runs().front();
  VolumeRun first_slice = run;
  first_slice.slice_mask = 1;
  const auto make_spilled_volume = [](std::uint64_t spill_id) {
    const auto read_bytes = [](std::size_t, std::size_t) -> Result<SharedBytes> {
      return SharedBytes();
    };
    return make_volume(
        {{std::make_shared<VolumeTable>(VolumeTable{.reader = read_bytes, .spill_id = spill_id})}});
  };
  EXPECT_TRUE(make_spilled_volume(1)->get_fingerprint() ==
              make_spilled_volume(1)->get_fingerprint());
  std::set<__uint128_t> fingerprints;
  for (const VolumePtr& variant :
       {volume, build_volume(), filter_volume(volume, kLowTiles), filter_volume(volume, ~kLowTiles),
        slice_volume(volume, KeyRange{1, UINT64_MAX}), make_volume({first_slice}),
        make_volume({run, run}), make_spilled_volume(1), make_spilled_volume(2)}) {
    EXPECT_TRUE(fingerprints.insert(variant->get_fingerprint()).second);
  }
}

TEST_F(VolumeTest, FramesAndPartsHaveTheVolumeOfEachSlice) {
  for (const TrafficShape shape :
       {TrafficShape::kHeavyTailed, TrafficShape::kSingleLink, TrafficShape::kExtremeAddresses,
        TrafficShape::kSequentialScan}) {
    generate_packets(shape, kSliceSize + 9000);
    const SharedBytes whole = build_frame(nullptr).front();
    const std::vector<SharedBytes> split = build_frame(&kSplitter);
    const SharedBytes joined = *join_parts(split);
    const FrameView frame = *FrameView::parse(whole.span());
    ASSERT_TRUE(validate_frame(frame).ok());
    EXPECT_TRUE(std::ranges::equal(FrameView::parse(joined.span())->volume, frame.volume));
    for (const OffsetRange range : {frame.valid, OffsetRange{kBlockSize, kBlockSize + kSliceSize},
                                    OffsetRange{kBlockSize + kSliceSize, frame.valid.end}}) {
      const VolumeMap expected = count_range(range);
      EXPECT_EQ(read_volume(*decode_frame(frame, range)), expected);
      EXPECT_EQ(read_volume(*decode_frame(frame, range, ~kLowTiles)),
                select_tiles(expected, ~kLowTiles));
      EXPECT_EQ(read_volume(*decode_part(*PartView::parse(split[1].span()), range)),
                select_tiles(expected, kLowTiles));
    }
    EXPECT_EQ(read_volume(validate_and_decode_part(*PartView::parse(split[2].span()))->layers),
              select_tiles(count_range(frame.valid), ~kLowTiles));
  }
}

TEST_F(VolumeTest, PacketsWithoutDetailsAreAbsent) {
  generate_packets(TrafficShape::kHeavyTailed, 3000);
  std::fill_n(details_.begin(), 2000, PacketDetails{});
  const SharedBytes bytes = build_frame(nullptr).front();
  const FrameView frame = *FrameView::parse(bytes.span());
  EXPECT_EQ(read_volume(*decode_frame(frame, frame.valid)), count_range(frame.valid));

  std::ranges::fill(details_, PacketDetails{});
  const SharedBytes plain = build_frame(nullptr).front();
  EXPECT_TRUE(FrameView::parse(plain.span())->volume.empty());
}

// The links come from the volume's counter if the first batch has details.
TEST_F(VolumeTest, DetailsOfAnyBatchesLeaveTheLinksUnchanged) {
  for (const TrafficShape shape :
       {TrafficShape::kHeavyTailed, TrafficShape::kSingleLink, TrafficShape::kExtremeAddresses}) {
    generate_packets(shape, kSliceSize + 9000);
    std::fill_n(details_.begin() + 500, 2000, PacketDetails{});
    const std::size_t size = headers_.size() / 3;
    const std::array batches = {HeaderSpan(headers_).first(size),
                                HeaderSpan(headers_).subspan(size)};
    const std::vector<SharedBytes> plain = builder_.build_frame(kPosition, batches, nullptr, 0);
    const FrameView plain_frame = *FrameView::parse(plain.front().span());
    const std::vector<PacketDetails> all_details = details_;
    for (const bool is_first_detailed : {false, true}) {
      details_ = all_details;
      const std::array<std::span<PacketDetails>, 2> halves = {std::span(details_).first(size),
                                                              std::span(details_).subspan(size)};
      std::array<DetailSpan, 2> details = {halves[0], halves[1]};
      std::ranges::fill(halves[is_first_detailed ? 1 : 0], PacketDetails{});
      details[is_first_detailed ? 1 : 0] = {};
      const SharedBytes bytes =
          *join_parts(builder_.build_frame(kPosition, batches, &kSplitter, 0, details));
      const FrameView frame = *FrameView::parse(bytes.span());
      EXPECT_EQ(frame.status_counts, plain_frame.status_counts);
      EXPECT_EQ(frame.boundary_sequences, plain_frame.boundary_sequences);
      EXPECT_TRUE(std::ranges::equal(frame.blocks, plain_frame.blocks, std::ranges::equal,
                                     &BlockView::bytes, &BlockView::bytes));
      EXPECT_EQ(read_volume(*decode_frame(frame, frame.valid)), count_range(frame.valid));
    }
  }
}

TEST_F(VolumeTest, LayerThatSharesItsPartCountsAllOfItAsMemory) {
  generate_packets(TrafficShape::kHeavyTailed, 30'000);
  const SharedBytes bytes = build_frame(&kSplitter)[1];
  PartView part = *PartView::parse(bytes.span());
  part.owner = bytes;
  const std::vector<LayerPtr> layers = *decode_part(part, part.valid);
  EXPECT_EQ(read_volume(layers), select_tiles(count_range(part.valid), kLowTiles));
  const Volume& volume = *layers.back()->get_volume();
  EXPECT_EQ(volume.get_runs()[0].table->bytes.span().end(), bytes.span().end());
  EXPECT_GT(volume.get_memory_bytes(), bytes.size());
}

TEST_F(VolumeTest, DigestCoversTheDetails) {
  generate_packets(TrafficShape::kUniform, 300);
  const SharedBytes bytes = build_frame(nullptr).front();
  const BatchDigest stored = FrameView::parse(bytes.span())->batches.front().digest;
  const HeaderSpan batch = HeaderSpan(headers_).first(100);
  EXPECT_EQ(builder_.compute_batch_digest(batch, DetailSpan(details_).first(100)), stored);
  EXPECT_NE(builder_.compute_batch_digest(batch), stored);
  details_[99].length ^= 1;
  EXPECT_NE(builder_.compute_batch_digest(batch, DetailSpan(details_).first(100)), stored);
}

TEST_F(VolumeTest, LayerOperationsCarryTheVolume) {
  constexpr std::size_t kLayerSize = 20'000;
  generate_packets(TrafficShape::kHeavyTailed, 5 * kLayerSize);
  // One link with more services than a block has entries.
  for (std::uint16_t port = 0; port < 3 * kVolumeBlockSize; ++port) {
    headers_[port] = {7, 9, 0};
    details_[port].service = Service::from_ports(6, 1, port);
  }
  std::vector<LayerPtr> layers;
  for (std::size_t begin = 0; begin < headers_.size(); begin += kLayerSize) {
    layers.push_back(aggregate_headers(HeaderSpan(headers_).subspan(begin, kLayerSize), nullptr,
                                       DetailSpan(details_).subspan(begin, kLayerSize)));
  }
  const VolumeMap expected = count_volume(headers_, details_, nullptr);
  const LayerPtr sum = sum_layers(layers);
  EXPECT_EQ(read_volume(*decode_layer(encode_layer(*sum).span())), expected);
  EXPECT_EQ(read_volume(record_terms(*pack_layer(sum), layers)), expected);
  EXPECT_EQ(read_volume(filter_layer(sum, kLowTiles)), select_tiles(expected, kLowTiles));
  for (const auto& parts :
       {kSplitter.split_layer(*sum), split_and_compact_layer(kSplitter, *sum)}) {
    EXPECT_EQ(read_volume(parts[1]), select_tiles(expected, ~kLowTiles));
  }
  std::vector<LayerPtr> sums;
  for (const KeyRange range : partition_key_space(layers, 3000)) {
    sums.push_back(*compact_volume(sum_and_pack_layers(*slice_key_range(layers, range))));
    EXPECT_EQ(sums.back()->get_volume()->get_runs().size(), 1);
  }
  const LayerPtr merged = concatenate_layers(sums);
  EXPECT_EQ(read_volume(merged), expected);
  EXPECT_EQ(read_volume(sum_layers({&merged, 1})), expected);
  EXPECT_LT(merged->get_volume()->get_memory_bytes(), count_volume_bytes(layers));
}

TEST_F(VolumeTest, JobsAreBoundedByEntriesAndDivideALink) {
  constexpr std::size_t kJobEntryCount = 10'000;
  std::vector<LayerPtr> layers;
  for (const reference::Attack attack : reference::kAttacks) {
    std::ranges::copy(reference::generate_attack_layers(attack, 2, 50'000),
                      std::back_inserter(layers));
  }
  layers.push_back(*compact_volume(sum_layers(layers)));
  const VolumeMap expected = read_volume(layers);

  std::vector<LayerPtr> sums;
  for (const LayerJob& job : plan_layer_jobs(layers, 30'000, kJobEntryCount)) {
    const std::vector<LayerPtr> slices = *slice_layer_job(layers, job);
    EXPECT_LE(measure_volumes(slices).entry_count,
              kJobEntryCount + (3 * layers.size() * kMaxVolumeBlockSize));
    sums.push_back(*decode_layer(encode_layer(*sum_layers(slices)).span()));
  }
  EXPECT_EQ(read_volume(concatenate_layers(sums)), expected);
  EXPECT_EQ(concatenate_layers(sums)->count_packets(), 600'000);

  std::vector<LayerPtr> parts;
  for (const VolumePtr& part : divide_volume(sum_volumes(layers), kJobEntryCount)) {
    EXPECT_LE(measure_volume(part).entry_count, kJobEntryCount + (3 * kMaxVolumeBlockSize));
    parts.push_back(attach_volume(std::make_shared<const Layer>(), part));
  }
  EXPECT_EQ(read_volume(parts), expected);
}

TEST_F(VolumeTest, TilesWithoutLinksDoNotKeepTheTableOfOthers) {
  const LayerPtr layer = reference::generate_attack_layer(reference::Attack::kPortFlood, 0, 1000);
  const TileSet other_tiles = ~TileSet().set(get_tile(layer->get_chunks()[0].links.keys[0]));
  EXPECT_EQ(filter_layer(layer, other_tiles)->get_memory_bytes(), 0);
}

TEST_F(VolumeTest, ValidationRefusesTheVolumeOfAnotherPartOrFrame) {
  generate_packets(TrafficShape::kUniform, 1500);
  const std::vector<SharedBytes> split = build_frame(&kSplitter);
  PartView part = *PartView::parse(split[1].span());
  part.volume = PartView::parse(split[2].span())->volume;
  EXPECT_FALSE(validate_and_decode_part(part).ok());

  const SharedBytes larger = build_frame(nullptr).front();
  generate_packets(TrafficShape::kUniform, 1499);
  const SharedBytes smaller = build_frame(nullptr).front();
  FrameView frame = *FrameView::parse(smaller.span());
  frame.volume = FrameView::parse(larger.span())->volume;
  EXPECT_FALSE(validate_frame(frame).ok());
}

}  // namespace
}  // namespace trafmat
