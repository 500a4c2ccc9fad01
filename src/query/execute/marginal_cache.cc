#include "query/execute/marginal_cache.h"

#include <algorithm>
#include <utility>

#include "matrix/packed_links.h"

namespace trafmat {
namespace {

constexpr std::size_t kMemoryLimitDivisor = 6;
constexpr std::size_t kTypicalBytesPerLink = 5;
// A segment ends with the chunk that reaches this.
constexpr std::size_t kSegmentLinkCount = std::size_t{1} << 20;

std::vector<LayerMarginalCache::SegmentPtr> create_segments(const LayerPtr& layer) {
  std::vector<LayerMarginalCache::SegmentPtr> segments;
  for (std::span<const LayerChunk> chunks = layer->get_chunks(); !chunks.empty();) {
    std::size_t chunk_count = 0;
    for (std::size_t link_count = 0;
         chunk_count < chunks.size() && link_count < kSegmentLinkCount;) {
      link_count += chunks[chunk_count++].links.size;
    }
    segments.push_back(
        std::make_shared<LayerMarginalCache::Segment>(layer, chunks.first(chunk_count)));
    chunks = chunks.subspan(chunk_count);
  }
  return segments;
}

}  // namespace

LayerMarginalCache::LayerMarginalCache(ServiceContext& context, std::size_t min_link_count)
    : memory_(context.memory),
      min_link_count_(min_link_count),
      link_counter_(context.metrics.get_counter("evaluation_marginal_links_total",
                                                "Links whose row and column totals were cached.")) {
  memory_.add_reclaimer([weak_entries = std::weak_ptr(entries_)](std::size_t byte_count) {
    if (const std::shared_ptr<Entries> entries = weak_entries.lock()) {
      const std::lock_guard lock(entries->mutex);
      entries->evict_entries(entries->byte_count - std::min(entries->byte_count, byte_count));
    }
  });
}

bool LayerMarginalCache::accepts_layer(const LayerPtr& layer) const {
  // A chunk of a single row of consecutive destinations can be this large.
  const auto is_small = [](const LayerChunk& chunk) {
    return kSegmentLinkCount + chunk.links.size <= kMaxPackedTotals.degree;
  };
  return layer->is_packed() && !is_spilled(layer) && layer->get_link_count() >= min_link_count_ &&
         std::ranges::all_of(layer->get_chunks(), is_small);
}

bool LayerMarginalCache::has_capacity(std::size_t link_count) const {
  return link_count * kTypicalBytesPerLink <= get_capacity_bytes() && !memory_.is_exceeded();
}

auto LayerMarginalCache::get_segments(std::span<const LayerPtr> layers) -> std::vector<SegmentPtr> {
  std::vector<SegmentPtr> segments;
  const std::lock_guard lock(entries_->mutex);
  for (const LayerPtr& layer : layers) {
    Entry& entry = entries_->by_layer[layer];
    if (entry.segments.empty()) {
      entry.segments = create_segments(layer);
    }
    entry.use_index = ++entries_->use_count;
    segments.insert(segments.end(), entry.segments.begin(), entry.segments.end());
  }
  return segments;
}

void LayerMarginalCache::compute_marginals(const SegmentPtr& segment) {
  const std::lock_guard segment_lock(segment->mutex_);
  if (segment->marginals_) {
    return;
  }
  const Marginals& marginals = segment->marginals_.emplace(
      std::make_shared<const Layer>(std::vector(segment->chunks_.begin(), segment->chunks_.end())));
  segment->reservation_ = memory_.force_reserve(marginals.get_memory_bytes());
  segment->ready_marginals_ = &marginals;
  link_counter_.Increment(static_cast<double>(marginals.links.link_count));

  const std::lock_guard lock(entries_->mutex);
  const auto entry = entries_->by_layer.find(segment->layer_);
  if (entry != entries_->by_layer.end() &&
      std::ranges::count(entry->second.segments, segment) > 0) {
    entry->second.byte_count += marginals.get_memory_bytes();
    entries_->byte_count += marginals.get_memory_bytes();
    entries_->evict_entries(get_capacity_bytes());
  }
}

std::size_t LayerMarginalCache::get_capacity_bytes() const {
  return memory_.get_limit_bytes() / kMemoryLimitDivisor;
}

void LayerMarginalCache::Entries::evict_entries(std::size_t max_bytes) {
  std::erase_if(by_layer, [this](const auto& entry) {
    const bool is_freed = entry.first.expired();
    byte_count -= is_freed ? entry.second.byte_count : 0;
    return is_freed;
  });
  while (byte_count > max_bytes) {
    const auto oldest = std::ranges::min_element(
        by_layer, {}, [](const auto& entry) { return entry.second.use_index; });
    byte_count -= oldest->second.byte_count;
    by_layer.erase(oldest);
  }
}

}  // namespace trafmat
