// Compares the SIMD kernels of volumes with simple models, on every target.
#include <map>

#include "block/volume/entry_merge.h"
#include "block/volume/volume_builder.h"
#include "support/reference_volume.h"
#include "support/simd_targets.h"
#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using Entries = std::vector<VolumeEntry>;

// Sorts `entries`, and adds those with equal keys.
Entries sum_entries(const Entries& entries) {
  std::map<__uint128_t, VolumeEntry> sums;
  for (const VolumeEntry& entry : entries) {
    VolumeEntry& sum =
        sums.try_emplace(entry.get_key(), VolumeEntry{entry.link, entry.service_and_slice, 0, 0})
            .first->second;
    sum.packet_count += entry.packet_count;
    sum.byte_count += entry.byte_count;
  }
  Entries result;
  for (const auto& [key, sum] : sums) {
    result.push_back(sum);
  }
  return result;
}

class VolumeKernelTest : public SimdTargetTest {
 protected:
  // Rows, links and services are long or short, depending on the random masks.
  Entries generate_entries(std::size_t max_count) {
    const auto draw_mask = [&] { return random_() & random_() & (random_() % 3 == 0 ? 0x11 : ~0); };
    const LinkKey link_mask = draw_mask() << 32 | (draw_mask() & UINT32_MAX);
    const LinkKey base_link = random_() % 2 == 0 ? 0 : UINT64_MAX;
    const std::uint64_t tag_mask =
        (draw_mask() | VolumeEntry::kSliceMask) >> (64 - kServiceKeyBits - VolumeEntry::kSliceBits);
    Entries entries(max_count);
    for (VolumeEntry& entry : entries) {
      const std::uint64_t bits = random_() & random_() & random_();
      entry = {base_link ^ (bits & link_mask) >> random_() % 2 * 60,
               random_() & (tag_mask | VolumeEntry::kSliceMask), 1 + (random_() >> 48),
               random_() >> (16 + (random_() % 48))};
    }
    return sum_entries(entries);
  }

  std::mt19937_64 random_{1};
};

TEST_P(VolumeKernelTest, ReaderAppliesEveryFilter) {
  for (int trial = 0; trial < 60; ++trial) {
    const Entries entries = generate_entries(trial < 40 ? trial + 1 : 7000);
    VolumeEncoder encoder;
    encoder.append_entries(entries);
    const VolumeRun whole = parse_volume_table(std::move(encoder).finish_table()).value();
    const auto draw_entry = [&] { return entries[random_() % entries.size()]; };
    for (int filters = 0; filters < 64; filters += 1 + static_cast<int>(random_() % 12)) {
      VolumeRun run = whole;
      VolumeReader::Options options{.keeps_slices = (filters & 1) == 0,
                                    .keeps_services = (filters & 2) == 0};
      if ((filters & 4) != 0) {
        run.slice_mask = random_();
      }
      if ((filters & 8) != 0) {
        run.tiles = std::make_shared<const TileSet>(get_all_tiles() >> random_() % kTileCount);
      }
      if ((filters & 16) != 0) {
        const auto [first, last] =
            std::minmax({draw_entry().get_volume_key(), draw_entry().get_volume_key()});
        run.keys = {first, last};
      }
      if ((filters & 32) != 0) {
        options.destinations = {get_destination(draw_entry().link),
                                static_cast<std::uint32_t>(random_() % 33)};
      }
      Entries expected;
      for (VolumeEntry entry : entries) {
        if ((run.slice_mask >> entry.get_slice() & 1) != 0 &&
            (!run.tiles || (*run.tiles)[get_tile(entry.link)]) &&
            run.keys.first <= entry.get_volume_key() && entry.get_volume_key() <= run.keys.last &&
            options.destinations.contains(get_destination(entry.link))) {
          entry.service_and_slice -= options.keeps_slices ? 0 : entry.get_slice();
          entry.service_and_slice *= options.keeps_services ? 1 : 0;
          expected.push_back(entry);
        }
      }
      Entries actual;
      ASSERT_TRUE(visit_volume_entries(run, options, [&](auto block) {
                    actual.insert(actual.end(), block.begin(), block.end());
                  }).ok());
      ASSERT_TRUE((options.keeps_services ? actual : sum_entries(actual)) == sum_entries(expected))
          << "trial=" << trial << " filters=" << filters;
    }
  }
}

TEST_P(VolumeKernelTest, ReaderRefusesEntriesThatAreOutOfOrder) {
  for (int trial = 0; trial < 200; ++trial) {
    Entries entries = generate_entries(70);
    const std::size_t index = random_() % (entries.size() - 1);
    entries[index] = std::exchange(entries[index + 1], entries[index + (trial % 2)]);
    VolumeEncoder encoder;
    encoder.append_entries(entries);
    const Result<VolumeRun> run = parse_volume_table(std::move(encoder).finish_table());
    EXPECT_FALSE(run.ok() && visit_volume_entries(*run, {}, [](auto) {}).ok()) << trial;
  }
}

TEST_P(VolumeKernelTest, MergeAddsEqualKeys) {
  for (int trial = 0; trial < 100; ++trial) {
    const Entries entries = generate_entries(1 + (random_() % 900));
    std::array<Entries, 2> lists;
    for (Entries& list : lists) {
      const std::uint64_t share = random_() % 33;
      std::ranges::copy_if(std::span(entries).subspan(trial % 2 * random_() % entries.size()),
                           std::back_inserter(list), [&](auto) { return random_() % 32 < share; });
    }
    Entries addends = lists[0];
    addends.insert(addends.end(), lists[1].begin(), lists[1].end());
    Entries output(addends.size());
    EXPECT_TRUE(
        std::ranges::equal(merge_entries(lists[0], lists[1], output.data()), sum_entries(addends)));
  }
}

TEST_P(VolumeKernelTest, BuilderCountsEveryLinkAndService) {
  std::mt19937 random(1);
  const CryptoPan crypto_pan(kTestKey);
  for (const TrafficShape shape :
       {TrafficShape::kHeavyTailed, TrafficShape::kSingleLink, TrafficShape::kExtremeAddresses}) {
    const std::vector<PacketHeader> headers = make_headers(shape, 20'000, random);
    std::vector<PacketDetails> details = reference::make_details(headers.size(), random);
    for (std::size_t index = 0; index < details.size(); index += 3) {
      details[index] = {static_cast<std::uint32_t>(index % 1500),
                        Service::from_ports(17, random() % 40, random() % 40)};
    }
    EXPECT_EQ(
        reference::read_volume(attach_volume(std::make_shared<const Layer>(),
                                             aggregate_volume(headers, details, &crypto_pan))),
        reference::count_volume(headers, details, &crypto_pan));
  }
}

TEST(VolumeBuilderTest, CountsAFloodOfOnePrefixWhoseKeysRepeat) {
  std::mt19937 random(1);
  std::vector<PacketHeader> headers(3 * kSliceSize / 2);
  std::vector<PacketDetails> details(headers.size());
  for (std::size_t index = 0; index < headers.size(); ++index) {
    headers[index] = {7, static_cast<std::uint32_t>(random() % 3), 0};
    details[index] = {static_cast<std::uint32_t>(1 + (random() % 1500)),
                      Service::from_ports(17, random() % 250, random() % 250)};
  }
  const CryptoPan crypto_pan(kTestKey);
  const VolumePtr volume = aggregate_volume(headers, details, &crypto_pan);
  EXPECT_TRUE(reference::read_volume(attach_volume(std::make_shared<const Layer>(), volume)) ==
              reference::count_volume(headers, details, &crypto_pan));
}

INSTANTIATE_FOR_SIMD_TARGETS(VolumeKernelTest);

}  // namespace
}  // namespace trafmat
