#include "tile/part_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "block/frame_part.h"
#include "matrix/layer_sum.h"
#include "tile/parallel_layers.h"

namespace trafmat {
namespace {

Result<LayerPtr> sum_parts(std::span<const SharedBytes> parts, const LayerKey& key) {
  std::vector<LayerPtr> layers;
  for (const SharedBytes& bytes : parts) {
    TRAFMAT_ASSIGN(const PartView part, PartView::parse(bytes.span()));
    TRAFMAT_ASSIGN(std::vector<LayerPtr> blocks,
                   decode_part(part, intersect_ranges(part.valid, key.range),
                               is_subset(part.tiles, key.tiles) ? get_all_tiles() : key.tiles));
    std::ranges::move(blocks, std::back_inserter(layers));
  }
  return sum_layers(layers);
}

std::size_t count_bytes(std::span<const SharedBytes> parts) {
  std::size_t byte_count = 0;
  for (const SharedBytes& part : parts) {
    byte_count += part.size();
  }
  return byte_count;
}

Error report_missing_frame(const LayerKey& key, std::uint64_t valid_offset) {
  return make_error(ErrorCode::kNotFound, "feed={} has no suitable part at valid_offset={}",
                    key.feed, valid_offset);
}

}  // namespace

PartReader::PartReader(ServiceContext& context, NodeId node, LogService& log, PartService& parts)
    : context_(context),
      node_(node),
      log_(log),
      parts_(parts),
      decoded_bytes_(context.metrics.get_counter(
          "tile_decoded_part_bytes_total", "Bytes of parts decoded for queries and rebuilds.")) {}

Task<Result<std::vector<LayerPtr>>> PartReader::decode_frames(
    std::span<const ManifestPtr> manifests, LayerKey key, Priority priority) {
  TRAFMAT_CO_ASSIGN(const std::vector<SharedBytes> parts,
                    co_await read_parts(manifests, key.tiles));
  decoded_bytes_.Increment(static_cast<double>(count_bytes(parts)));
  co_return co_await map_in_parallel<LayerPtr>(
      context_.workers, priority, parts.size(), [&](std::size_t index) -> Result<LayerPtr> {
        TRAFMAT_ASSIGN(const LayerPtr layer, sum_parts({&parts[index], 1}, key));
        return charge_layer(context_.memory, layer);
      });
}

Task<KeyedLayer> PartReader::read_own_tiles(LayerKey key, Priority priority) {
  Result<KeyedLayer> own = co_await sum_own_tiles(key, priority);
  co_return own.ok() ? std::move(*own) : KeyedLayer();
}

Task<Result<KeyedLayer>> PartReader::sum_own_tiles(LayerKey key, Priority priority) {
  std::vector<PartInfo> local_parts = parts_.get_store().list_parts(key.feed, key.range);
  std::erase_if(local_parts, [](const PartInfo& part) { return part.is_parity; });
  if (local_parts.empty()) {
    co_return KeyedLayer();
  }
  Result<std::vector<SharedBytes>> parts = co_await read_committed_parts(key, local_parts);
  if (!parts.ok()) {
    TRAFMAT_CO_ASSIGN(const std::vector<ManifestPtr> manifests, co_await read_manifests(key));
    for (const ManifestPtr& manifest : manifests) {
      restrict_to_own_tiles(*manifest, key.tiles);
    }
    if (key.tiles.none()) {
      co_return KeyedLayer();
    }
    TRAFMAT_CO_ASSIGN(parts, co_await read_parts(manifests, key.tiles));
  }
  const std::size_t byte_count = count_bytes(*parts);
  decoded_bytes_.Increment(static_cast<double>(byte_count));
  const auto sum = [&] { return sum_parts(*parts, key); };
  TRAFMAT_CO_ASSIGN(LayerPtr layer, byte_count < kMinWorkerEncodedBytes
                                        ? sum()
                                        : co_await context_.workers.run(priority, sum));
  co_return KeyedLayer{key, std::move(layer)};
}

Task<Result<std::vector<SharedBytes>>> PartReader::read_parts(
    std::span<const ManifestPtr> manifests, const TileSet& tiles) {
  std::vector<Task<Result<SharedBytes>>> reads;
  for (const ManifestPtr& manifest : manifests) {
    for (std::uint32_t index = 0; index < manifest->grouping.data_part_count; ++index) {
      if ((manifest->parts[index].tiles & tiles).any()) {
        reads.push_back(parts_.read_part(manifest, index));
      }
    }
  }
  std::vector<SharedBytes> parts;
  for (Result<SharedBytes>& part : co_await gather_results(std::move(reads))) {
    TRAFMAT_CO_ASSIGN(parts.emplace_back(), std::move(part));
  }
  co_return parts;
}

Task<Result<std::vector<SharedBytes>>> PartReader::read_committed_parts(
    const LayerKey& key, std::span<const PartInfo> local_parts) {
  std::vector<SharedBytes> parts;
  std::uint64_t valid_end = key.range.begin;  // All of key.tiles are covered up to here.
  TileSet missing_tiles = key.tiles;          // In the frame at valid_end.
  for (const PartInfo& info : local_parts) {
    if (!info.is_committed || info.valid_end <= valid_end) {
      continue;
    }
    if (info.id.valid_begin > valid_end) {
      break;
    }
    TRAFMAT_CO_ASSIGN(parts.emplace_back(), co_await parts_.read_local_part(info.id));
    TRAFMAT_CO_ASSIGN(const PartView part, PartView::parse(parts.back().span()));
    missing_tiles &= ~part.tiles;
    if (missing_tiles.none()) {
      valid_end = info.valid_end;
      missing_tiles = key.tiles;
    }
  }
  if (valid_end < key.range.end) {
    co_return report_missing_frame(key, valid_end);
  }
  co_return parts;
}

Task<Result<std::vector<PartReader::ManifestPtr>>> PartReader::read_manifests(const LayerKey& key) {
  // Enough for the manifests of a scan, and less than the frames that are not split.
  constexpr std::size_t kMaxReadBytes = std::size_t{64} << 10;
  std::vector<ManifestPtr> manifests;
  for (OffsetRange range = key.range; !range.empty();) {
    TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                      co_await log_.read_by_valid_offset(key.feed, range, kMaxReadBytes));
    for (const LogRecord& record : records) {
      if (!record.metadata.valid.contains(range.begin)) {
        continue;
      }
      if (!is_manifest_record(record.payload.span())) {
        co_return report_missing_frame(key, range.begin);
      }
      TRAFMAT_CO_ASSIGN(Manifest manifest, parse_manifest_record(record.payload.span()));
      range.begin = std::min(range.end, manifest.valid.end);
      manifests.push_back(std::make_shared<const Manifest>(std::move(manifest)));
    }
  }
  co_return manifests;
}

void PartReader::restrict_to_own_tiles(const Manifest& manifest, TileSet& tiles) {
  for (std::uint32_t index = 0; index < manifest.grouping.data_part_count; ++index) {
    const ManifestEntry& part = manifest.parts[index];
    if (part.node == node_) {
      parts_.get_store().mark_committed(manifest.get_part_id(index));
    } else if (2 * (part.tiles & tiles).count() <= part.tiles.count()) {
      // Many owners share this part, so one scan decodes it for all of them.
      tiles &= ~part.tiles;
    }
  }
}

}  // namespace trafmat
