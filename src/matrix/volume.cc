#include "matrix/volume.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <utility>

namespace trafmat {

std::span<const VolumeTable::Block> VolumeTable::find_blocks(KeyRange range) const {
  const auto begin = std::ranges::partition_point(
      blocks, [&](const Block& block) { return block.links.last < range.first; });
  const auto end = std::partition_point(
      begin, blocks.end(), [&](const Block& block) { return block.links.first <= range.last; });
  return {begin, end};
}

Volume::Volume(std::vector<VolumeRun> runs) : runs_(std::move(runs)) {
  for (const VolumeRun& run : runs_) {
    memory_bytes_ += sizeof(VolumeRun) + sizeof(VolumeTable) + run.table->bytes.size() +
                     (run.table->blocks.size() * sizeof(VolumeTable::Block));
  }
}

__uint128_t Volume::get_fingerprint() const {
  std::call_once(fingerprint_flag_, [this] {
    static const std::uint64_t seed = std::mt19937_64(std::random_device()())();
    static std::atomic<std::uint64_t> next_spill_id = 1;
    std::vector<std::uint64_t> words;
    const auto append_hash = [&](const void* data, std::size_t size) {
      const XXH128_hash_t hash = XXH3_128bits_withSeed(data, size, seed);
      words.insert(words.end(), {hash.low64, hash.high64});
    };
    for (const VolumeRun& run : runs_) {
      append_hash(run.table->bytes.data(), run.table->bytes.size());
      append_hash(run.tiles.get(), run.tiles ? sizeof(TileSet) : 0);
      words.insert(words.end(), {run.links.first, run.links.last, run.slice_mask,
                                 run.table->reader ? next_spill_id++ : 0});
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

std::size_t count_volume_bytes(std::span<const LayerPtr> layers) {
  std::size_t byte_count = 0;
  for (const LayerPtr& layer : layers) {
    byte_count += layer->get_volume() ? layer->get_volume()->get_memory_bytes() : 0;
  }
  return byte_count;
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

VolumePtr slice_volume(const VolumePtr& volume, KeyRange range) {
  if (!volume || range == KeyRange{}) {
    return volume;
  }
  std::vector<VolumeRun> runs;
  for (const VolumeRun& run : volume->get_runs()) {
    const KeyRange links{std::max(run.links.first, range.first),
                         std::min(run.links.last, range.last)};
    if (links.first <= links.last && links.first <= run.table->blocks.back().links.last &&
        links.last >= run.table->blocks.front().links.first) {
      runs.emplace_back(run).links = links;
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

}  // namespace trafmat
