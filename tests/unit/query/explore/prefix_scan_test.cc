#include "query/explore/prefix_scan.h"

#include <algorithm>

#include "common/service_context.h"
#include "matrix/packed_builder.h"
#include "support/reference_matrix.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr std::size_t kTopLinkCount = 20;

// Leaves feed_totals empty and sorts top_links.
PrefixTraffic compute_expected(std::span<const LayerPtr> layers, Axis axis, AddressPrefix prefix) {
  PrefixTraffic traffic;
  for (const auto& [key, count] : reference::sum_links(reference::list_links(layers))) {
    if (prefix.contains(axis == kSourceAxis ? get_source(key) : get_destination(key))) {
      traffic.totals += {count, 1, count};
      traffic.top_links.push_back({key, count});
    }
  }
  std::ranges::sort(traffic.top_links, &RankedKey::precedes);
  traffic.top_links.resize(std::min(traffic.top_links.size(), kTopLinkCount));
  return traffic;
}

void check_scan(ServiceContext& context, std::span<const LayerPtr> layers, AddressPrefix prefix) {
  PrefixScan scan = *context.runtime.run_blocking(
      scan_prefix({{layers[0], pack_layer(layers[1])}, {}, {layers[2], layers[3]}}, prefix,
                  kTopLinkCount, {context.workers, context.memory, Priority::kQuery}));
  EXPECT_EQ(scan.scanned_packet_count,
            compute_expected(layers, kSourceAxis, {0, 0}).totals.packet_count);
  for (const Axis axis : kAxes) {
    PrefixTraffic& traffic = scan.traffic[axis];
    std::ranges::sort(traffic.top_links, &RankedKey::precedes);
    const PrefixTraffic expected = compute_expected(layers, axis, prefix);
    EXPECT_EQ(traffic.totals, expected.totals);
    EXPECT_EQ(traffic.top_links, expected.top_links);
    const std::vector<LinkTotals> expected_feed_totals = {
        compute_expected(layers.first(2), axis, prefix).totals, LinkTotals(),
        compute_expected(layers.last(2), axis, prefix).totals};
    EXPECT_EQ(traffic.feed_totals, expected_feed_totals);
  }
}

TEST(PrefixScanTest, MatchesTheReferenceForEveryShape) {
  ServiceContext context(1, 3, std::size_t{8} << 20);
  std::mt19937_64 random(3);
  for (const reference::Shape shape : reference::kShapes) {
    const std::vector<LayerPtr> layers = reference::generate_layers(shape, 4, 60'000, random);
    const Summary summary = reference::summarize_links(reference::list_links(layers), {});
    for (const std::uint32_t length : {0, 8, 32}) {
      check_scan(context, layers, {summary.top_fan_out.at(0).address, length});
      check_scan(context, layers, {summary.top_fan_in.at(0).address, length});
    }
  }
}

}  // namespace
}  // namespace trafmat
