#include "matrix/layer.h"

#include <algorithm>
#include <cstring>
#include <new>
#include <numeric>
#include <utility>

#include "common/bytes.h"
#include "common/check.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

constexpr std::align_val_t kChunkAlignment{64};

// A chunk is reallocated if more than 1/kMaxUnusedFraction of its capacity is unused.
constexpr std::size_t kMaxUnusedFraction = 8;

std::size_t get_padded_capacity(std::size_t capacity) {
  return round_up(capacity, kLinkPadding) + kLinkPadding;
}

std::size_t get_storage_bytes(std::size_t capacity) {
  return get_padded_capacity(capacity) * kBytesPerLink;
}

// Returns the number of `links` with keys below `key`. The probes of a round do not depend on each
// other, so their cache misses overlap.
std::size_t count_keys_below(LinkSpan links, LinkKey key) {
  constexpr std::size_t kFanOut = 8;
  std::size_t begin = 0;
  std::size_t size = links.size;
  while (size > 2 * kFanOut) {
    const std::size_t step = size / kFanOut;
    std::size_t part = 0;
    for (std::size_t probe = 1; probe < kFanOut; ++probe) {
      part += links.keys[begin + probe * step] < key ? 1 : 0;
    }
    begin += part * step;
    size = part == kFanOut - 1 ? size - part * step : step;
  }
  return begin + std::count_if(links.keys + begin, links.keys + begin + size,
                               [key](LinkKey other) { return other < key; });
}

}  // namespace

Layer::Layer(std::vector<LayerChunk> chunks, std::vector<std::weak_ptr<const Layer>> terms)
    : chunks_(std::move(chunks)), terms_(std::move(terms)) {
  for (const LayerChunk& chunk : chunks_) {
    TRAFMAT_CHECK(chunk.links.size > 0);
    link_count_ += chunk.links.size;
    memory_bytes_ += chunk.storage_bytes;
  }
}

Layer::Layer(const Layer& layer, VolumePtr volume) : Layer(layer.chunks_, layer.terms_) {
  volume_ = std::move(volume);
  memory_bytes_ += volume_ ? volume_->get_memory_bytes() : 0;
}

std::uint64_t Layer::count_packets() const {
  TRAFMAT_CHECK(!is_packed());
  std::uint64_t packet_count = 0;
  for (const LayerChunk& chunk : chunks_) {
    packet_count =
        std::accumulate(chunk.links.counts, chunk.links.counts + chunk.links.size, packet_count);
  }
  return packet_count;
}

std::size_t count_stored_links(std::span<const LayerPtr> layers) {
  std::size_t link_count = 0;
  for (const LayerPtr& layer : layers) {
    link_count += layer->get_link_count();
  }
  return link_count;
}

MutableLinkSpan LayerBuilder::reserve_links(std::size_t link_count) {
  if (!storage_ || open_chunk_.size - open_link_count_ < link_count) {
    finish_chunk();
    const bool is_expected = link_count <= expected_link_count_;
    allocate_chunk(std::max(
        link_count, is_expected ? std::min(expected_link_count_, kChunkCapacity) : kChunkCapacity));
  }
  return open_chunk_.subspan(open_link_count_);
}

void LayerBuilder::commit_links(std::size_t link_count) {
  TRAFMAT_CHECK(link_count <= open_chunk_.size - open_link_count_);
  open_link_count_ += link_count;
}

void LayerBuilder::append_links(LinkSpan links) {
  while (links.size > 0) {
    const MutableLinkSpan output = reserve_links(1);
    const std::size_t link_count = std::min(links.size, output.size);
    copy_links(links.subspan(0, link_count), output);
    commit_links(link_count);
    links = links.subspan(link_count);
  }
}

LayerPtr LayerBuilder::finish_layer() {
  finish_chunk();
  return std::make_shared<const Layer>(std::exchange(chunks_, {}));
}

void LayerBuilder::allocate_chunk(std::size_t capacity) {
  storage_.reset(::operator new(get_storage_bytes(capacity), kChunkAlignment),
                 [](void* storage) { ::operator delete(storage, kChunkAlignment); });
  auto* const keys = static_cast<LinkKey*>(storage_.get());
  open_chunk_ = {keys, reinterpret_cast<std::uint32_t*>(keys + get_padded_capacity(capacity)),
                 capacity};
}

void LayerBuilder::finish_chunk() {
  const std::size_t link_count = std::exchange(open_link_count_, 0);
  if (link_count > 0) {
    if (open_chunk_.size - link_count > open_chunk_.size / kMaxUnusedFraction) {
      const LinkSpan links = open_chunk_.first(link_count);
      const std::shared_ptr<void> oversized_storage = storage_;
      allocate_chunk(link_count);
      copy_links(links, open_chunk_);
    }
    chunks_.push_back(
        {open_chunk_.first(link_count), storage_, get_storage_bytes(open_chunk_.size)});
    expected_link_count_ -= std::min(expected_link_count_, link_count);
  }
  storage_.reset();
  open_chunk_ = {};
}

LayerPtr make_layer(LinkSpan links) {
  LayerBuilder builder(links.size);
  builder.append_links(links);
  return builder.finish_layer();
}

LayerPtr concatenate_layers(std::span<const LayerPtr> parts) {
  std::vector<LayerChunk> chunks;
  for (const LayerPtr& part : parts) {
    chunks.insert(chunks.end(), part->get_chunks().begin(), part->get_chunks().end());
  }
  return attach_volume(std::make_shared<const Layer>(std::move(chunks)), sum_volumes(parts));
}

LayerPtr record_terms(const Layer& sum, std::span<const LayerPtr> terms) {
  return attach_volume(std::make_shared<const Layer>(
                           std::vector(sum.get_chunks().begin(), sum.get_chunks().end()),
                           std::vector<std::weak_ptr<const Layer>>(terms.begin(), terms.end())),
                       sum.get_volume());
}

LinkSpan restrict_links(LinkSpan links, LinkKey first_key, LinkKey last_key) {
  if (links.size > 0 && links.keys[0] < first_key) {
    links = links.subspan(count_keys_below(links, first_key));
  }
  if (links.size > 0 && links.keys[links.size - 1] > last_key) {
    links.size = count_keys_below(links, last_key + 1);
  }
  return links;
}

void copy_links(LinkSpan links, MutableLinkSpan output) {
  TRAFMAT_CHECK(links.size <= output.size);
  if (links.size > 0) {
    std::memmove(output.keys, links.keys, links.size * sizeof(LinkKey));
    std::memmove(output.counts, links.counts, links.size * sizeof(std::uint32_t));
  }
}

}  // namespace trafmat
