#include "matrix/key_range.h"

#include <algorithm>
#include <utility>

#include "matrix/layer_reader.h"
#include "matrix/packed_links.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

constexpr std::size_t kSamplesPerRange = 32;
constexpr std::size_t kPrefetchedLayerCount = 2;

std::span<const LayerChunk> find_chunks(const Layer& layer, KeyRange range) {
  const std::span<const LayerChunk> chunks = layer.get_chunks();
  const auto get_first_key = [](const LayerChunk& chunk) {
    return chunk.is_packed() ? chunk.get_packed_links().get_lower_bound() : chunk.links.keys[0];
  };
  const auto begin = std::ranges::upper_bound(chunks, range.first, {}, get_first_key);
  const auto end = std::ranges::upper_bound(chunks, range.last, {}, get_first_key);
  return {begin == chunks.begin() ? begin : begin - 1, end};
}

void prefetch_range_ends(const Layer& layer, KeyRange range) {
  if (!layer.is_packed()) {
    return;
  }
  if (const std::span<const LayerChunk> chunks = find_chunks(layer, range); !chunks.empty()) {
    chunks.front().get_packed_links().prefetch_block(range.first);
    chunks.back().get_packed_links().prefetch_block(range.last);
  }
}

LayerPtr slice_chunks(std::span<const LayerChunk> chunks, KeyRange range) {
  std::vector<LayerChunk> slices;
  for (const LayerChunk& chunk : chunks) {
    const bool is_interior = &chunk != &chunks.front() && &chunk != &chunks.back();
    const LinkSpan links =
        is_interior ? chunk.links : restrict_links(chunk.links, range.first, range.last);
    if (links.size > 0) {
      slices.push_back({links, chunk.storage, chunk.storage_bytes});
    }
  }
  return std::make_shared<const Layer>(std::move(slices));
}

Result<LayerPtr> slice_packed_chunks(std::span<const LayerChunk> chunks, KeyRange range) {
  std::vector<LayerChunk> slices;
  for (const LayerChunk& chunk : chunks) {
    const bool is_interior = &chunk != &chunks.front() && &chunk != &chunks.back();
    if (is_interior && chunk.get_packed_links().is_in_memory()) {
      slices.push_back(chunk);
      continue;
    }
    TRAFMAT_ASSIGN(LayerChunk slice, chunk.get_packed_links().slice_links(range.first, range.last));
    if (slice.links.size > 0) {
      slices.push_back(std::move(slice));
    }
  }
  return std::make_shared<const Layer>(std::move(slices));
}

}  // namespace

std::vector<LinkKey> sample_keys(std::span<const LayerPtr> layers, std::size_t stride) {
  std::vector<LinkKey> samples(count_stored_links(layers) / stride + layers.size());
  auto next_sample = samples.begin();
  // Golden-ratio steps stagger the first indices, so that similar layers give distinct samples.
  std::uint32_t phase = 0;
  for (const LayerPtr& layer : layers) {
    phase += 0x9E3779B9;
    auto index = static_cast<std::size_t>(phase * 0x1p-32 * static_cast<double>(stride));
    for (const LayerChunk& chunk : layer->get_chunks()) {
      // Each sample misses the cache, so short loops let more of them overlap.
      if (chunk.is_packed()) {
        for (; index < chunk.links.size; index += stride) {
          *next_sample++ = chunk.get_packed_links().sample_key(index, stride);
        }
      } else {
        for (const LinkSpan links = chunk.links; index < links.size; index += stride) {
          *next_sample++ = links.keys[index];
        }
      }
      index -= chunk.links.size;
    }
  }
  samples.erase(next_sample, samples.end());
  return samples;
}

std::vector<KeyRange> partition_key_space(std::span<const LayerPtr> layers,
                                          std::size_t target_link_count) {
  std::vector<KeyRange> ranges(1);
  if (count_stored_links(layers) <= target_link_count) {
    return ranges;
  }
  const std::size_t stride = std::max<std::size_t>(1, target_link_count / kSamplesPerRange);
  const std::size_t step = std::max<std::size_t>(1, target_link_count / stride);
  std::vector<LinkKey> samples = sample_keys(layers, stride);
  std::ranges::sort(samples);
  for (std::size_t index = step; index < samples.size(); index += step) {
    if (samples[index] > ranges.back().first) {
      ranges.back().last = samples[index] - 1;
      ranges.push_back({.first = samples[index]});
    }
  }
  return ranges;
}

Result<std::vector<LayerPtr>> slice_key_range(std::span<const LayerPtr> layers, KeyRange range) {
  std::vector<LayerPtr> slices;
  slices.reserve(layers.size());
  for (std::size_t index = 0; index < layers.size(); ++index) {
    if (index + kPrefetchedLayerCount < layers.size() && range != KeyRange{}) {
      prefetch_range_ends(*layers[index + kPrefetchedLayerCount], range);
    }
    const LayerPtr& layer = layers[index];
    LayerPtr slice;
    if (range == KeyRange{} && !is_spilled(layer)) {
      slice = layer;
    } else if (layer->is_packed()) {
      TRAFMAT_ASSIGN(slice, slice_packed_chunks(find_chunks(*layer, range), range));
    } else {
      slice = slice_chunks(find_chunks(*layer, range), range);
    }
    if (!slice->empty()) {
      slices.push_back(attach_volume(std::move(slice), slice_volume(layer->get_volume(), range)));
    }
  }
  return slices;
}

Result<std::vector<LayerPtr>> load_key_range(std::span<const LayerPtr> layers, KeyRange range) {
  TRAFMAT_ASSIGN(std::vector<LayerPtr> slices, slice_key_range(layers, range));
  std::ranges::transform(slices, slices.begin(), unpack_layer);
  return slices;
}

}  // namespace trafmat
