#include "query/explore/link_transform.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "block/volume/volume_merge.h"
#include "matrix/column_sum.h"
#include "matrix/layer_sum.h"
#include "matrix/link_sum.h"

namespace trafmat {
namespace {

// Stores links with 64-bit counts, supplied in increasing key order, in layers of fewer than 2^32
// packets each. A link can span layers.
class WideLayerBuilder {
 public:
  explicit WideLayerBuilder(std::size_t expected_link_count) : builder_(expected_link_count) {}

  void append_link(LinkKey key, std::uint64_t count) {
    while (count > 0) {
      const std::uint64_t stored_count = std::min(count, free_packet_count_);
      builder_.append_link(key, stored_count);
      count -= stored_count;
      free_packet_count_ -= stored_count;
      if (free_packet_count_ == 0) {
        finish_layer();
      }
    }
  }

  std::vector<LayerPtr> finish_layers() {
    if (free_packet_count_ < UINT32_MAX) {
      finish_layer();
    }
    return std::move(layers_);
  }

 private:
  void finish_layer() {
    layers_.push_back(builder_.finish_layer());
    free_packet_count_ = UINT32_MAX;
  }

  LayerBuilder builder_;
  std::uint64_t free_packet_count_ = UINT32_MAX;
  std::vector<LayerPtr> layers_;
};

}  // namespace

std::vector<LayerPtr> consolidate_layers(std::span<const LayerPtr> layers) {
  const std::uint64_t packet_count = count_layer_packets(layers);
  if (packet_count > 0 && packet_count <= UINT32_MAX) {
    return {sum_layers(layers)};
  }
  WideLayerBuilder builder(count_stored_links(layers));
  stream_link_sum(layers, LinkOrder::kByKey, [&](const LinkBatch& links) {
    for (std::size_t index = 0; index < links.size; ++index) {
      builder.append_link(links.keys[index], links.counts[index]);
    }
  });
  return builder.finish_layers();
}

std::vector<LayerPtr> swap_address_bytes(std::span<const LayerPtr> layers) {
  // The count is part of the sort key. With hwy::K64V64, the sort can exchange the link of the
  // largest key with its own padding.
  std::vector<hwy::uint128_t> swapped;
  swapped.reserve(count_stored_links(layers));
  stream_link_sum(layers, LinkOrder::kAny, [&](const LinkBatch& links) {
    for (std::size_t index = 0; index < links.size; ++index) {
      swapped.push_back(
          {.lo = links.counts[index], .hi = std::rotl(__builtin_bswap64(links.keys[index]), 32)});
    }
  });
  hwy::Sorter()(swapped.data(), swapped.size(), hwy::SortAscending());
  WideLayerBuilder builder(swapped.size());
  for (const hwy::uint128_t& link : swapped) {
    builder.append_link(link.hi, link.lo);
  }
  return builder.finish_layers();
}

Status attach_link_bytes(const VolumePtr& volume, std::vector<LayerPtr>& layers) {
  std::vector<VolumeEntry> links;
  stream_link_sum(layers, LinkOrder::kByKey, [&](const LinkBatch& batch) {
    for (const LinkKey key : std::span(batch.keys, batch.size)) {
      links.push_back({key, 0, 1, 0});
    }
  });
  if (links.empty()) {
    return {};
  }
  const VolumePtr slice = slice_volume(volume, KeyRange{links.front().link, links.back().link});
  for (const VolumeRun& run : slice ? slice->get_runs() : std::span<const VolumeRun>()) {
    auto link = links.begin();
    TRAFMAT_TRY(visit_volume_entries(
        run, {.keeps_services = false}, [&](std::span<const VolumeEntry> entries) {
          for (const VolumeEntry& entry : entries) {
            while (link->link < entry.link) {
              ++link;
            }
            link->byte_count += link->link == entry.link ? entry.byte_count : 0;
          }
        }));
  }
  VolumeEncoder encoder;
  for (const VolumeEntry& link : links) {
    encoder.append_entry(link);
  }
  TRAFMAT_ASSIGN(VolumeRun run, parse_volume_table(std::move(encoder).finish_table()));
  layers.front() = attach_volume(layers.front(), make_volume({std::move(run)}));
  return {};
}

Result<std::vector<std::uint64_t>> read_link_bytes(const VolumePtr& volume) {
  std::vector<std::uint64_t> byte_counts;
  if (volume) {
    TRAFMAT_TRY(visit_volume_sum(volume->get_runs(), {}, [&](std::span<const VolumeEntry> entries) {
      std::ranges::transform(entries, std::back_inserter(byte_counts), &VolumeEntry::byte_count);
    }));
  }
  return byte_counts;
}

}  // namespace trafmat
