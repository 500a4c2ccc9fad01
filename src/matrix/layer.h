#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace trafmat {

// Source in bits 63..32, destination in bits 31..0. Every value can occur; none is a sentinel.
using LinkKey = std::uint64_t;

[[nodiscard]] constexpr LinkKey make_link_key(std::uint32_t source, std::uint32_t destination) {
  return LinkKey{source} << 32 | destination;
}
[[nodiscard]] constexpr std::uint32_t get_source(LinkKey key) {
  return static_cast<std::uint32_t>(key >> 32);
}
[[nodiscard]] constexpr std::uint32_t get_destination(LinkKey key) {
  return static_cast<std::uint32_t>(key);
}

// Entries past the end of a chunk's arrays that SIMD code may read (or, in a span returned by
// LayerBuilder::reserve_links, overwrite). Their values are unspecified.
inline constexpr std::size_t kLinkPadding = 16;

inline constexpr std::size_t kBytesPerLink = sizeof(LinkKey) + sizeof(std::uint32_t);

// Parallel arrays: link keys[i] has counts[i] packets.
struct LinkSpan {
  const LinkKey* keys = nullptr;
  const std::uint32_t* counts = nullptr;
  std::size_t size = 0;

  [[nodiscard]] LinkSpan subspan(std::size_t offset, std::size_t length) const {
    return {keys + offset, counts + offset, length};
  }
  [[nodiscard]] LinkSpan subspan(std::size_t offset) const {
    return subspan(offset, size - offset);
  }
};

struct MutableLinkSpan {
  LinkKey* keys = nullptr;
  std::uint32_t* counts = nullptr;
  std::size_t size = 0;

  [[nodiscard]] MutableLinkSpan subspan(std::size_t offset) const {
    return {keys + offset, counts + offset, size - offset};
  }
  [[nodiscard]] LinkSpan first(std::size_t length) const { return {keys, counts, length}; }
};

class PackedLinks;
class Volume;
using VolumePtr = std::shared_ptr<const Volume>;

// A non-empty run of a layer's links. Copies share the storage. A packed chunk has only
// links.size; load_key_range() in matrix/key_range.h decodes it. Functions accept packed layers
// only where they say so.
struct LayerChunk {
  LinkSpan links;
  std::shared_ptr<const void> storage;
  std::size_t storage_bytes = 0;

  [[nodiscard]] bool is_packed() const { return links.keys == nullptr; }
  [[nodiscard]] const PackedLinks& get_packed_links() const {
    return *static_cast<const PackedLinks*>(storage.get());
  }
};

// An immutable hypersparse matrix: keys strictly increase across all chunks, every count is
// positive, and the counts sum to less than 2^32. A row may span chunks. Thread-safe.
class Layer {
 public:
  Layer() = default;
  explicit Layer(std::vector<LayerChunk> chunks,
                 std::vector<std::weak_ptr<const Layer>> terms = {});
  // Has the links and the terms of `layer`.
  Layer(const Layer& layer, VolumePtr volume);

  [[nodiscard]] std::span<const LayerChunk> get_chunks() const { return chunks_; }
  [[nodiscard]] std::size_t get_link_count() const { return link_count_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  [[nodiscard]] bool empty() const { return link_count_ == 0; }
  // Either all chunks are packed or none is.
  [[nodiscard]] bool is_packed() const { return !empty() && chunks_.front().is_packed(); }

  // The layers whose sum this one is, if record_terms() has made it.
  [[nodiscard]] std::span<const std::weak_ptr<const Layer>> get_terms() const { return terms_; }

  // The bytes and services of the links, or null; see matrix/volume.h. It counts as the layer's
  // memory. The functions that sum, slice, filter, pack or encode layers carry it along.
  [[nodiscard]] const VolumePtr& get_volume() const { return volume_; }

  // Takes O(get_link_count()) time.
  [[nodiscard]] std::uint64_t count_packets() const;

 private:
  std::vector<LayerChunk> chunks_;
  std::vector<std::weak_ptr<const Layer>> terms_;
  VolumePtr volume_;
  std::size_t link_count_ = 0;
  std::size_t memory_bytes_ = 0;
};

// Never null. A std::vector<LayerPtr> denotes the sum of its layers.
using LayerPtr = std::shared_ptr<const Layer>;

// A link counts once per layer that holds it.
[[nodiscard]] std::size_t count_stored_links(std::span<const LayerPtr> layers);

// Builds a Layer from links supplied in increasing key order, which it does not verify.
class LayerBuilder {
 public:
  // With its padding, a chunk of this capacity fills a 384 KiB allocation.
  static constexpr std::size_t kChunkCapacity = (std::size_t{1} << 15) - kLinkPadding;

  // `expected_link_count` only sizes allocations. An exact value avoids a copy of the last chunk.
  explicit LayerBuilder(std::size_t expected_link_count = SIZE_MAX)
      : expected_link_count_(expected_link_count) {}

  // Returns uninitialized space for at least `link_count` links, valid until the next call.
  // Requests of up to a few thousand links pack chunks best; any size is allowed.
  [[nodiscard]] MutableLinkSpan reserve_links(std::size_t link_count);

  // Appends the first `link_count` entries of the span that reserve_links() returned.
  void commit_links(std::size_t link_count);

  void append_links(LinkSpan links);
  void append_link(LinkKey key, std::uint32_t count) { append_links({&key, &count, 1}); }

  // Returns the layer and leaves the builder empty.
  [[nodiscard]] LayerPtr finish_layer();

 private:
  void allocate_chunk(std::size_t capacity);
  void finish_chunk();

  std::size_t expected_link_count_;  // Excludes finished chunks.
  std::vector<LayerChunk> chunks_;
  std::shared_ptr<void> storage_;  // Of the open chunk.
  MutableLinkSpan open_chunk_;
  std::size_t open_link_count_ = 0;
};

// Copies `links`, which must satisfy the Layer invariants.
[[nodiscard]] LayerPtr make_layer(LinkSpan links);

// Shares the chunks of `parts`, whose keys must increase from each part to the next.
[[nodiscard]] LayerPtr concatenate_layers(std::span<const LayerPtr> parts);

// Returns a layer that shares the chunks of `sum`, which must be the sum of `terms`. It refers to
// them without keeping them alive.
[[nodiscard]] LayerPtr record_terms(const Layer& sum, std::span<const LayerPtr> terms);

// Returns the part of the sorted `links` with keys in [first_key, last_key].
[[nodiscard]] LinkSpan restrict_links(LinkSpan links, LinkKey first_key, LinkKey last_key);

// Copies `links` to the start of `output`. The two may overlap.
void copy_links(LinkSpan links, MutableLinkSpan output);

}  // namespace trafmat
