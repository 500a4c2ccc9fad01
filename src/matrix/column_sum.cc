#include "matrix/column_sum.h"

#include <algorithm>
#include <vector>

#include "matrix/key_range.h"
#include "matrix/layer_reader.h"
#include "matrix/link_bloom_filter.h"
#include "matrix/link_totals.h"

namespace trafmat {
namespace {

// A key range must fit the cache, and hold enough links per layer to amortize visiting the layer.
constexpr std::size_t kRangeLinksPerLayer = 128;
constexpr std::size_t kMinRangeLinkCount = 2048;
constexpr std::size_t kMaxRangeLinkCount = 16000;
constexpr std::size_t kStepLinkCount = 512;
// In links. What hundreds of layers prefetch must stay in the cache until it is read.
constexpr std::size_t kMinPrefetchDistance = 128;
constexpr std::size_t kMaxPrefetchDistance = 512;
constexpr std::ptrdiff_t kPrefetchedReaderCount = 3;
constexpr std::size_t kFilteredStepLinkCount = 8192;
// Hashing this many links takes about as long as the prefetches that reading them has started.
constexpr std::size_t kHashedLinkCount = 64;

// Returns the last key of each range. Every sample is a cache miss, and these ranges need not be
// even, so this takes far fewer samples than partition_key_space().
std::vector<LinkKey> choose_range_ends(std::span<const LayerPtr> layers,
                                       std::size_t range_link_count) {
  constexpr std::size_t kSamplesPerRange = 4;
  std::vector<LinkKey> samples = sample_keys(layers, range_link_count / kSamplesPerRange);
  std::ranges::sort(samples);
  std::vector<LinkKey> range_ends;
  for (std::size_t index = kSamplesPerRange; index < samples.size(); index += kSamplesPerRange) {
    range_ends.push_back(samples[index]);
  }
  range_ends.push_back(KeyRange().last);
  return range_ends;
}

std::vector<LayerReader> open_readers(std::span<const LayerPtr> layers, std::size_t range_count) {
  std::vector<LayerReader> readers;
  readers.reserve(layers.size());
  for (const LayerPtr& layer : layers) {
    const std::size_t run_link_count = layer->get_link_count() / range_count;
    readers.emplace_back(*layer,
                         std::min(run_link_count / 2 + kMinPrefetchDistance, kMaxPrefetchDistance));
  }
  return readers;
}

// Appends the links of `readers` up to `last_key` to `buffer`, and calls `finish_step` after every
// few hundred.
template <typename StepHandler>
void read_key_range(std::span<LayerReader> readers, LinkKey last_key, ColumnBuffer& buffer,
                    StepHandler finish_step) {
  for (auto reader = readers.begin(); reader != readers.end();) {
    reader[std::min(kPrefetchedReaderCount, readers.end() - reader - 1)].prefetch_links();
    reader += reader->read_links(kStepLinkCount, buffer, last_key) < kStepLinkCount ? 1 : 0;
    finish_step();
  }
}

// As stream_distinct_links(), with a batch for each link. Few key ranges can be this heavy.
void stream_wide_links(const LinkColumns& links, DuplicateFinder& finder,
                       const ColumnConsumer& consume) {
  std::vector<std::uint64_t> sums(links.counts, links.counts + links.size);
  finder.combine_values({links.sources, links.destinations, links.size}, sums.data());
  for (std::size_t index = 0; index < links.size; ++index) {
    if (sums[index] > 0) {
      LinkColumns link = links.subspan(index, 1);
      link.extra_packet_count = sums[index] - links.counts[index];
      consume(link);
    }
  }
}

}  // namespace

void stream_distinct_links(ColumnBuffer& links, DuplicateFinder& finder,
                           const ColumnConsumer& consume) {
  if (compute_link_totals(links.get_links()).packet_count > UINT32_MAX) {
    stream_wide_links(links.get_links(), finder, consume);
  } else if (links.size() > 0) {
    const auto [sources, destinations, counts] = links.get_mutable_links();
    if (finder.combine_values({sources, destinations, links.size()}, counts) < links.size()) {
      remove_empty_links(links);
    }
    consume(links.get_links());
  }
}

void stream_column_sum(std::span<const LayerPtr> layers, const ColumnConsumer& consume,
                       const std::function<void()>& finish_range) {
  if (layers.size() <= 1 && !finish_range) {
    stream_each_layer(layers, consume);
    return;
  }
  const std::size_t range_link_count =
      std::clamp(layers.size() * kRangeLinksPerLayer, kMinRangeLinkCount, kMaxRangeLinkCount);
  const std::vector<LinkKey> range_ends = choose_range_ends(layers, range_link_count);
  std::vector<LayerReader> readers = open_readers(layers, range_ends.size());
  ColumnBuffer buffer;
  DuplicateFinder finder;
  for (const LinkKey last_key : range_ends) {
    buffer.set_size(0);
    finder.start_keys(range_link_count);
    std::size_t hashed_count = 0;
    read_key_range(readers, last_key, buffer, [&] {
      if (const LinkColumns links = buffer.get_links();
          links.size >= hashed_count + 2 * kHashedLinkCount) {
        hashed_count = links.size / kHashedLinkCount * kHashedLinkCount;
        finder.add_keys({links.sources, links.destinations, hashed_count});
      }
    });
    stream_distinct_links(buffer, finder, consume);
    if (finish_range) {
      finish_range();
    }
  }
}

bool stream_link_changes(const LayerChanges& layers,
                         const std::function<void(const LinkChanges&)>& consume) {
  std::vector<LayerPtr> changed_layers = layers.added;
  changed_layers.insert(changed_layers.end(), layers.removed.begin(), layers.removed.end());
  const std::vector<LinkKey> range_ends = choose_range_ends(
      changed_layers, std::clamp(changed_layers.size() * kRangeLinksPerLayer,
                                 LinkBloomFilter::kCapacity / 2, LinkBloomFilter::kCapacity));
  std::vector<LayerReader> added = open_readers(layers.added, range_ends.size());
  std::vector<LayerReader> removed = open_readers(layers.removed, range_ends.size());
  std::vector<LayerReader> retained = open_readers(layers.retained, range_ends.size());
  ColumnBuffer links;
  ColumnBuffer retained_links;
  LinkBloomFilter changed_keys;
  ChangeFinder finder;
  for (const LinkKey last_key : range_ends) {
    links.set_size(0);
    read_key_range(added, last_key, links, [] {});
    const std::size_t added_end = links.size();
    read_key_range(removed, last_key, links, [] {});
    const std::size_t removed_end = links.size();
    changed_keys.assign_keys(links.get_links());
    read_key_range(retained, last_key, retained_links, [&] {
      changed_keys.append_matching_links(retained_links.get_links(), links);
      retained_links.set_size(0);
    });
    if (compute_link_totals(links.get_links()).packet_count > UINT32_MAX) {
      return false;
    }
    if (removed_end > 0) {
      consume(finder.find_changes(links, added_end, removed_end));
    }
  }
  return true;
}

void stream_matching_links(std::span<const LayerPtr> layers,
                           const PerAxis<BlockBloomFilter>& filters,
                           const ColumnConsumer& consume) {
  ColumnBuffer links;
  for (const LayerPtr& layer : layers) {
    for (LayerReader reader(*layer);
         reader.read_matching_links(kFilteredStepLinkCount, links, filters) > 0;
         links.set_size(0)) {
      if (links.size() > 0) {
        consume(links.get_links());
      }
    }
  }
}

void stream_each_layer(std::span<const LayerPtr> layers, const ColumnConsumer& consume) {
  ColumnBuffer links;
  for (const LayerPtr& layer : layers) {
    for (LayerReader reader(*layer); reader.read_links(kStepLinkCount, links) > 0;
         links.set_size(0)) {
      consume(links.get_links());
    }
  }
}

std::uint64_t count_layer_packets(std::span<const LayerPtr> layers) {
  std::uint64_t packet_count = 0;
  for (const LayerPtr& layer : layers) {
    if (!layer->is_packed()) {
      packet_count += layer->count_packets();
      continue;
    }
    stream_each_layer({&layer, 1}, [&](const LinkColumns& links) {
      packet_count += compute_link_totals(links).packet_count;
    });
  }
  return packet_count;
}

}  // namespace trafmat
