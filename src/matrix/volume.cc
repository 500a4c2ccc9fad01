#include "matrix/volume.h"

#include <xxhash.h>

#include <algorithm>
#include <random>
#include <utility>

namespace trafmat {

std::span<const VolumeTable::Block> VolumeTable::find_blocks(VolumeRange range) const {
  const auto begin = std::ranges::partition_point(
      blocks, [&](const Block& block) { return block.keys.last < range.first; });
  const auto end = std::partition_point(
      begin, blocks.end(), [&](const Block& block) { return block.keys.first <= range.last; });
  return {begin, end};
}

std::size_t VolumeTable::count_entries(std::span<const Block> span) const {
  if (span.empty()) {
    return 0;
  }
  return span.back().entry_end - (span.data() == blocks.data() ? 0 : (span.data() - 1)->entry_end);
}

Volume::Volume(std::vector<VolumeRun> runs) : runs_(std::move(runs)) {
  for (const VolumeRun& run : runs_) {
    memory_bytes_ += sizeof(VolumeRun) + sizeof(VolumeTable) + run.table->bytes.size() +
                     run.table->extra_byte_count +
                     (run.table->blocks.size() * sizeof(VolumeTable::Block));
  }
}

__uint128_t Volume::get_fingerprint() const {
  std::call_once(fingerprint_flag_, [this] {
    static const std::uint64_t seed = std::mt19937_64(std::random_device()())();
    std::vector<std::uint64_t> words;
    const auto append_hash = [&](const void* data, std::size_t size) {
      const XXH128_hash_t hash = XXH3_128bits_withSeed(data, size, seed);
      words.insert(words.end(), {hash.low64, hash.high64});
    };
    for (const VolumeRun& run : runs_) {
      append_hash(run.table->bytes.data(), run.table->bytes.size());
      append_hash(run.tiles.get(), run.tiles ? sizeof(TileSet) : 0);
      append_hash(&run.keys, sizeof(run.keys));
      words.insert(words.end(), {run.slice_mask, run.table->spill_id});
    }
    append_hash(words.data(), words.size() * sizeof(std::uint64_t));
    fingerprint_ = __uint128_t{words.back()} << 64 | words[words.size() - 2];
  });
  return fingerprint_;
}

VolumePtr make_volume(std::vector<VolumeRun> runs) {
  return runs.empty() ? nullptr : std::make_shared<const Volume>(std::move(runs));
}

LayerPtr attach_volume(LayerPtr layer, VolumePtr volume) {
  if (layer->get_volume() == volume) {
    return layer;
  }
  return std::make_shared<const Layer>(*layer, std::move(volume));
}

std::vector<LayerPtr> omit_volumes(std::span<const LayerPtr> layers) {
  std::vector<LayerPtr> links;
  for (const LayerPtr& layer : layers) {
    links.push_back(attach_volume(layer, nullptr));
  }
  return links;
}

std::size_t count_volume_bytes(std::span<const LayerPtr> layers) {
  std::size_t byte_count = 0;
  for (const LayerPtr& layer : layers) {
    byte_count += layer->get_volume() ? layer->get_volume()->get_memory_bytes() : 0;
  }
  return byte_count;
}

VolumeSize measure_volume(const VolumePtr& volume) {
  VolumeSize size;
  for (const VolumeRun& run : volume ? volume->get_runs() : std::span<const VolumeRun>()) {
    if (const std::span<const VolumeTable::Block> blocks = run.find_blocks(); !blocks.empty()) {
      size.entry_count += run.table->count_entries(blocks);
      size.encoded_bytes +=
          blocks.back().byte_offset + blocks.back().byte_count - blocks.front().byte_offset;
    }
  }
  return size;
}

VolumeSize measure_volumes(std::span<const LayerPtr> layers) {
  VolumeSize sum;
  for (const LayerPtr& layer : layers) {
    const VolumeSize size = measure_volume(layer->get_volume());
    sum.entry_count += size.entry_count;
    sum.encoded_bytes += size.encoded_bytes;
  }
  return sum;
}

std::vector<VolumeRange> partition_volume(const VolumePtr& volume, std::size_t max_entry_count) {
  std::vector<VolumeRange> ranges(1);
  const std::size_t entry_count = measure_volume(volume).entry_count;
  if (entry_count <= max_entry_count) {
    return ranges;
  }
  std::vector<std::pair<VolumeKey, std::size_t>> block_sizes;
  for (const VolumeRun& run : volume->get_runs()) {
    for (const VolumeTable::Block& block : run.find_blocks()) {
      block_sizes.emplace_back(block.keys.first, run.table->count_entries({&block, 1}));
    }
  }
  std::ranges::sort(block_sizes);
  const std::size_t target_count = entry_count / (((entry_count - 1) / max_entry_count) + 1);
  std::size_t range_entry_count = 0;
  for (const auto& [first_key, block_entry_count] : block_sizes) {
    if (range_entry_count >= target_count && first_key > ranges.back().first) {
      ranges.back().last = first_key - 1;
      ranges.push_back({.first = first_key});
      range_entry_count = 0;
    }
    range_entry_count += block_entry_count;
  }
  return ranges;
}

std::vector<VolumePtr> divide_volume(const VolumePtr& volume, std::size_t max_entry_count) {
  if (!volume || measure_volume(volume).entry_count <= max_entry_count) {
    return volume ? std::vector{volume} : std::vector<VolumePtr>();
  }
  std::vector<VolumePtr> parts;
  std::vector<VolumeRun> small_runs;
  std::size_t small_entry_count = 0;
  for (const VolumeRun& run : volume->get_runs()) {
    const std::size_t entry_count = run.count_entries();
    if (entry_count > max_entry_count) {
      const VolumePtr whole = make_volume({run});
      for (const VolumeRange range : partition_volume(whole, max_entry_count)) {
        parts.push_back(slice_volume(whole, range));
      }
      continue;
    }
    if (small_entry_count + entry_count > max_entry_count) {
      parts.push_back(make_volume(std::exchange(small_runs, {})));
      small_entry_count = 0;
    }
    small_runs.push_back(run);
    small_entry_count += entry_count;
  }
  parts.push_back(make_volume(std::move(small_runs)));
  std::erase(parts, nullptr);
  return parts;
}

VolumeSample sample_volume(const VolumePtr& volume, std::size_t entry_count) {
  const std::size_t total_count = measure_volume(volume).entry_count;
  if (total_count <= entry_count) {
    return {volume};
  }
  // Golden-ratio steps choose the blocks, so that similar runs contribute different keys.
  const auto max_phase =
      static_cast<std::uint32_t>(0x1p32 * static_cast<double>(entry_count) / total_count);
  std::uint32_t phase = 0;
  std::size_t sampled_count = 0;
  std::vector<VolumeRun> runs;
  for (const VolumeRun& run : volume->get_runs()) {
    for (const VolumeTable::Block& block : run.find_blocks()) {
      if (std::exchange(phase, phase + 0x9E3779B9) <= max_phase) {
        runs.emplace_back(run).keys = {std::max(run.keys.first, block.keys.first),
                                       std::min(run.keys.last, block.keys.last)};
        sampled_count += run.table->count_entries({&block, 1});
      }
    }
  }
  return {make_volume(std::move(runs)), static_cast<double>(total_count) / sampled_count};
}

VolumePtr sum_volumes(std::span<const LayerPtr> layers) {
  if (layers.size() == 1) {
    return layers.front()->get_volume();
  }
  std::vector<VolumeRun> runs;
  for (const LayerPtr& layer : layers) {
    if (const VolumePtr& volume = layer->get_volume()) {
      runs.insert(runs.end(), volume->get_runs().begin(), volume->get_runs().end());
    }
  }
  return make_volume(std::move(runs));
}

VolumePtr slice_volume(const VolumePtr& volume, VolumeRange range) {
  if (!volume || range == VolumeRange{}) {
    return volume;
  }
  std::vector<VolumeRun> runs;
  for (const VolumeRun& run : volume->get_runs()) {
    const VolumeRange keys{std::max(run.keys.first, range.first),
                           std::min(run.keys.last, range.last)};
    if (keys.first <= keys.last && keys.first <= run.table->blocks.back().keys.last &&
        keys.last >= run.table->blocks.front().keys.first) {
      runs.emplace_back(run).keys = keys;
    }
  }
  return make_volume(std::move(runs));
}

VolumePtr filter_volume(const VolumePtr& volume, const TileSet& tiles) {
  if (!volume || tiles.all()) {
    return volume;
  }
  const auto shared_tiles = std::make_shared<const TileSet>(tiles);
  std::vector<VolumeRun> runs;
  for (VolumeRun run : volume->get_runs()) {
    run.tiles = run.tiles ? std::make_shared<const TileSet>(*run.tiles & tiles) : shared_tiles;
    if (run.tiles->any()) {
      runs.push_back(std::move(run));
    }
  }
  return make_volume(std::move(runs));
}

LayerPtr attach_filtered_volume(LayerPtr links, const Layer& layer, const TileSet& tiles) {
  if (links->empty() && !layer.empty()) {
    return links;
  }
  return attach_volume(std::move(links), filter_volume(layer.get_volume(), tiles));
}

}  // namespace trafmat
