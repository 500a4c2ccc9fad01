#include "layers/reading/part_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "block/frame/frame_part.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/layer_sum.h"
#include "storage/parts/part_fetcher.h"

namespace trafmat {
namespace {

Result<LayerPtr> sum_parts(std::span<const SharedBytes> parts, const LayerKey& key) {
  std::vector<LayerPtr> layers;
  for (const SharedBytes& bytes : parts) {
    TRAFMAT_ASSIGN(PartView part, PartView::parse(bytes.span()));
    part.owner = bytes;
    TRAFMAT_ASSIGN(std::vector<LayerPtr> blocks,
                   decode_part(part, intersect_ranges(part.valid, key.range),
                               is_subset(part.tiles, key.tiles) ? get_all_tiles() : key.tiles,
                               DecodedLayers::kAnyTerms));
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

// Returns the number of offsets of `range` in the frames of `parts`, which are sorted.
std::uint64_t count_covered_packets(std::span<const PartInfo> parts, OffsetRange range) {
  std::vector<OffsetRange> frames;
  for (const PartInfo& part : parts) {
    frames.push_back({part.id.valid_begin, part.valid_end});
  }
  return count_covered_offsets(frames, range);
}

// Returns the memory that summing `range` of a part of `frame` takes. The part is read whole.
std::size_t estimate_sum_bytes(std::size_t part_bytes, OffsetRange frame, OffsetRange range) {
  // The decoded blocks and their sum, relative to the encoded blocks.
  constexpr std::size_t kDecodedSizeFactor = 4;
  return part_bytes +
         (kDecodedSizeFactor * part_bytes * intersect_ranges(frame, range).size() / frame.size());
}

std::size_t estimate_sum_bytes(std::span<const PartReader::ManifestPtr> manifests,
                               const LayerKey& key) {
  std::size_t byte_count = 0;
  for (const PartReader::ManifestPtr& manifest : manifests) {
    for (const ManifestEntry& part : manifest->parts) {
      if ((part.tiles & key.tiles).any()) {
        byte_count += estimate_sum_bytes(part.byte_count, manifest->valid, key.range);
      }
    }
  }
  return byte_count;
}

}  // namespace

PartReader::PartReader(ServiceContext& context, const TileConfig& config, NodeId node,
                       LogService& log, PartService& parts)
    : context_(context),
      node_(node),
      log_(log),
      parts_(parts),
      running_bytes_(get_memory_share(context.memory, config.scan_memory_fraction)),
      decoded_bytes_(context.metrics.get_counter(
          "tile_decoded_part_bytes_total", "Bytes of parts decoded for queries and rebuilds.")) {}

bool PartReader::is_split(FeedId feed, OffsetRange range) const {
  // A few parts may have been late, and then are on other nodes.
  return rows_.find_row(feed, range).has_value() ||
         4 * parts_.get_store().estimate_covered_packets({feed, range}) > 3 * range.size();
}

Task<Result<std::vector<LayerPtr>>> PartReader::decode_frames(
    std::span<const ManifestPtr> manifests, LayerKey key, Priority priority) {
  const MemoryReservation reservation =
      co_await context_.memory.reserve_for_job(estimate_sum_bytes(manifests, key));
  TRAFMAT_CO_ASSIGN(const std::vector<SharedBytes> parts,
                    co_await read_parts(manifests, key.tiles));
  decoded_bytes_.Increment(static_cast<double>(count_bytes(parts)));
  co_return co_await map_in_parallel<LayerPtr>(
      context_.workers, priority, parts.size(), [&](std::size_t index) -> Result<LayerPtr> {
        TRAFMAT_ASSIGN(const LayerPtr layer, sum_parts({&parts[index], 1}, key));
        return charge_layer(context_.memory, layer);
      });
}

LayerPtr PartReader::sum_cached_parts(const LayerKey& key) const {
  std::vector<PartInfo> infos = parts_.get_store().list_parts(key.feed, key.range);
  std::erase_if(infos, [](const PartInfo& part) { return part.is_parity || !part.is_committed; });
  std::vector<SharedBytes> parts;
  std::uint64_t end = key.range.begin;
  for (const PartInfo& info : infos) {
    SharedBytes bytes = parts_.find_cached_part(info.id);
    const Result<PartView> part = PartView::parse(bytes.span());
    if (part && part->valid.contains(end) && is_subset(key.tiles, part->tiles)) {
      end = part->valid.end;
      parts.push_back(std::move(bytes));
    }
  }
  if (end < key.range.end) {
    return nullptr;
  }
  decoded_bytes_.Increment(static_cast<double>(count_bytes(parts)));
  Result<LayerPtr> layer = sum_parts(parts, key);
  return layer ? std::move(*layer) : nullptr;
}

Task<KeyedLayer> PartReader::read_own_tiles(LayerKey key, Priority priority) {
  Result<KeyedLayer> own = co_await sum_own_tiles(key, priority);
  co_return own.ok() ? std::move(*own) : KeyedLayer();
}

Task<Result<KeyedLayer>> PartReader::sum_own_tiles(LayerKey key, Priority priority) {
  PartSelection selection{.frames = {{key.feed, key.range}}};
  TRAFMAT_CO_ASSIGN(const PartPin pin, co_await parts_.pin_local_parts(std::move(selection)));
  std::vector<PartInfo> local_parts = parts_.get_store().list_parts(key.feed, key.range);
  if (local_parts.empty()) {
    co_return KeyedLayer();
  }
  std::erase_if(local_parts,
                [](const PartInfo& part) { return part.is_parity || !part.is_committed; });
  const bool is_local = count_covered_packets(local_parts, key.range) == key.range.size();
  std::vector<ManifestPtr> manifests;
  std::size_t byte_count = 0;
  if (is_local) {
    for (const PartInfo& part : local_parts) {
      byte_count +=
          estimate_sum_bytes(part.byte_count, {part.id.valid_begin, part.valid_end}, key.range);
    }
  } else {
    TRAFMAT_CO_ASSIGN(manifests, co_await read_manifests(key.feed, key.range));
    for (const ManifestPtr& manifest : manifests) {
      restrict_to_own_tiles(*manifest, key);
    }
    byte_count = estimate_sum_bytes(manifests, key);
  }
  if (byte_count == 0) {
    co_return KeyedLayer();
  }
  auto read =
      is_local ? read_local_parts(local_parts, key.tiles) : read_parts(manifests, key.tiles);
  co_return co_await running_bytes_.run_task(
      byte_count, read_and_sum_parts(std::move(read), key, byte_count, priority), priority);
}

Task<Result<KeyedLayer>> PartReader::read_and_sum_parts(Task<Result<std::vector<SharedBytes>>> read,
                                                        const LayerKey& key, std::size_t byte_count,
                                                        Priority priority) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  const MemoryReservation reservation = co_await context_.memory.reserve_for_job(byte_count);
  TRAFMAT_CO_ASSIGN(const std::vector<SharedBytes> parts, co_await std::move(read));
  if (key.tiles.none()) {
    co_return KeyedLayer();
  }
  const std::size_t part_bytes = count_bytes(parts);
  decoded_bytes_.Increment(static_cast<double>(part_bytes));
  const auto sum = [&] { return sum_parts(parts, key); };
  TRAFMAT_CO_ASSIGN(LayerPtr layer, part_bytes < kMinWorkerEncodedBytes
                                        ? sum()
                                        : co_await context_.workers.run(priority, sum));
  co_return KeyedLayer{key, std::move(layer)};
}

// A part on this node needs no request, and must not displace recent parts from the cache.
Task<Result<SharedBytes>> PartReader::read_part(ManifestPtr manifest, std::uint32_t index) {
  if (manifest->parts[index].node == node_) {
    Result<SharedBytes> bytes = co_await parts_.read_local_part(manifest->get_part_id(index));
    if (bytes.ok() && matches_entry(bytes->span(), manifest->parts[index])) {
      co_return bytes;
    }
  }
  co_return co_await parts_.read_part(std::move(manifest), index);
}

Task<Result<std::vector<SharedBytes>>> PartReader::read_parts(
    std::span<const ManifestPtr> manifests, const TileSet& tiles) {
  std::vector<Task<Result<SharedBytes>>> reads;
  for (const ManifestPtr& manifest : manifests) {
    for (std::uint32_t index = 0; index < manifest->grouping.data_part_count; ++index) {
      if ((manifest->parts[index].tiles & tiles).any()) {
        reads.push_back(read_part(manifest, index));
      }
    }
  }
  std::vector<SharedBytes> parts;
  for (Result<SharedBytes>& part : co_await gather_results(std::move(reads))) {
    TRAFMAT_CO_ASSIGN(parts.emplace_back(), std::move(part));
  }
  co_return parts;
}

Task<Result<std::vector<SharedBytes>>> PartReader::read_local_parts(
    std::span<const PartInfo> committed_parts, TileSet& tiles) {
  // The first part usually shows whether any has the tiles, which after a move none does.
  std::vector<Result<SharedBytes>> results;
  results.push_back(co_await parts_.read_local_part(committed_parts.front().id));
  std::vector<SharedBytes> parts;
  TileSet frame_tiles;
  for (std::size_t index = 0; index < committed_parts.size() && tiles.any(); ++index) {
    if (index == 1) {
      std::vector<Task<Result<SharedBytes>>> reads;
      for (const PartInfo& info : committed_parts.subspan(1)) {
        reads.push_back(parts_.read_local_part(info.id));
      }
      std::ranges::move(co_await gather_results(std::move(reads)), std::back_inserter(results));
    }
    const PartInfo& info = committed_parts[index];
    TRAFMAT_CO_ASSIGN(SharedBytes bytes, std::move(results[index]));
    TRAFMAT_CO_ASSIGN(const PartView part, PartView::parse(bytes.span()));
    frame_tiles |= part.tiles;
    if ((part.tiles & tiles).any()) {
      parts.push_back(std::move(bytes));
    }
    if (index + 1 == committed_parts.size() ||
        committed_parts[index + 1].id.valid_begin != info.id.valid_begin) {
      tiles &= std::exchange(frame_tiles, {});
    }
  }
  co_return parts;
}

Task<Result<std::vector<PartReader::ManifestPtr>>> PartReader::read_manifests(FeedId feed,
                                                                              OffsetRange range) {
  // Enough for the manifests of a scan, and less than the frames that are not split.
  constexpr std::size_t kMaxReadBytes = std::size_t{64} << 10;
  std::vector<ManifestPtr> manifests;
  while (!range.empty()) {
    TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                      co_await log_.read_by_valid_offset(feed, range, kMaxReadBytes));
    for (const LogRecord& record : records) {
      if (!record.metadata.valid.contains(range.begin)) {
        continue;
      }
      if (!is_manifest_record(record.payload.span())) {
        co_return make_error(ErrorCode::kNotFound,
                             "the frame of feed={} at valid_offset={} is whole", feed, range.begin);
      }
      TRAFMAT_CO_ASSIGN(Manifest manifest, parse_manifest_record(record.payload.span()));
      range.begin = std::min(range.end, manifest.valid.end);
      manifests.push_back(std::make_shared<const Manifest>(std::move(manifest)));
    }
  }
  co_return manifests;
}

void PartReader::restrict_to_own_tiles(const Manifest& manifest, LayerKey& key) {
  for (std::uint32_t index = 0; index < manifest.grouping.data_part_count; ++index) {
    const ManifestEntry& part = manifest.parts[index];
    if (part.node == node_) {
      parts_.get_store().mark_committed(manifest.get_part_id(index), key.stamp);
    } else if (2 * (part.tiles & key.tiles).count() <= part.tiles.count()) {
      // Many owners share this part, so one scan decodes it for all of them.
      key.tiles &= ~part.tiles;
    }
  }
}

}  // namespace trafmat
