#include "matrix/layer_reader.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "matrix/volume.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/layer_reader.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/block_bloom_filter-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);

HWY_INLINE Words load_bytes(const void* bytes) {
  constexpr hn::Repartition<std::uint8_t, WordTag> kByteTag;
  return hn::BitCast(kTag, hn::LoadU(kByteTag, static_cast<const std::uint8_t*>(bytes)));
}

// Unpacks consecutive vectors of a column.
class ColumnUnpacker {
 public:
  HWY_INLINE ColumnUnpacker(PackedColumn column, std::size_t index)
      : column_(column), bit_offset_(index * column.bits % 8) {
    column_.bytes += index * column.bits / 8;
  }

  HWY_INLINE Words unpack_vector() {
    const Words lane_bits = hn::Add(hn::Mul(hn::Iota(kTag, 0), hn::Set(kTag, column_.bits)),
                                    hn::Set(kTag, bit_offset_));
    const auto word_indexes = hn::IndicesFromVec(kTag, hn::ShiftRight<5>(lane_bits));
    const Words shifts = hn::And(lane_bits, hn::Set(kTag, 31));
    const Words low = hn::TableLookupLanes(load_bytes(column_.bytes), word_indexes);
    const Words high = hn::TableLookupLanes(load_bytes(column_.bytes + 4), word_indexes);
    // Eight values fill whole bytes, so wide vectors reuse the indexes and shifts.
    if constexpr (kLaneCount % 8 == 0) {
      column_.bytes += kLaneCount / 8 * column_.bits;
    } else {
      bit_offset_ += kLaneCount * column_.bits;
      column_.bytes += bit_offset_ / 8;
      bit_offset_ %= 8;
    }
    const Words fields = hn::Or(hn::Shr(low, shifts),
                                hn::Shl(hn::Add(high, high), hn::Xor(shifts, hn::Set(kTag, 31))));
    return hn::Add(hn::And(fields, hn::Set(kTag, column_.get_mask())), hn::Set(kTag, column_.base));
  }

 private:
  PackedColumn column_;
  std::uint32_t bit_offset_;
};

// As ColumnUnpacker, for a column of 32 bits.
class WordReader {
 public:
  HWY_INLINE WordReader(PackedColumn column, std::size_t index)
      : bytes_(column.bytes + index * sizeof(std::uint32_t)), base_(column.base) {}

  HWY_INLINE Words unpack_vector() {
    return hn::Add(load_bytes(std::exchange(bytes_, bytes_ + sizeof(Words))), hn::Set(kTag, base_));
  }

 private:
  const std::uint8_t* bytes_;
  std::uint32_t base_;
};

// The next three functions call visit(sources, destinations, load_counts, index, remaining_count)
// for each vector of `size` links, until it returns false. Lanes from `remaining_count` on hold no
// links. A visitor calls load_counts() once for every vector, or never.

template <typename Visitor>
HWY_INLINE void visit_plain_links(LinkSpan links, std::size_t prefetch_distance, Visitor visit) {
  for (std::size_t index = 0; index < links.size; index += kLaneCount) {
    for (std::size_t lane = 0; lane < kLaneCount; lane += 8) {
      prefetch_to_l2(links.keys + index + lane + prefetch_distance);
    }
    const Words first = load_bytes(links.keys + index);
    const Words second = load_bytes(links.keys + index + kLaneCount / 2);
    const auto load_counts = [&]() HWY_ATTR { return hn::LoadU(kTag, links.counts + index); };
    if (!visit(hn::ConcatOdd(kTag, second, first), hn::ConcatEven(kTag, second, first), load_counts,
               index, links.size - index)) {
      return;
    }
  }
}

template <typename Visitor>
HWY_INLINE void visit_packed_links(PackedLinks::View packed, std::size_t position, std::size_t size,
                                   std::size_t prefetch_distance, Visitor visit) {
  constexpr std::size_t kBlockSize = PackedLinks::kBlockLinkCount;
  constexpr std::size_t kTypicalLinkBytes = 8;
  const std::size_t prefetch_bytes = prefetch_distance * kTypicalLinkBytes;
  for (std::size_t begin = 0; begin < size;) {
    const std::size_t block_index = (position + begin) / kBlockSize;
    const std::size_t block_offset = (position + begin) % kBlockSize;
    const std::size_t end = std::min(size, begin + kBlockSize - block_offset);
    const PackedLinks::BlockColumns block = packed.get_columns(block_index);
    __builtin_prefetch(packed.blocks + block_index + 8);
    ColumnUnpacker sources(block.sources, block_offset);
    ColumnUnpacker counts(block.counts, block_offset);
    const auto load_counts = [&]() HWY_ATTR { return counts.unpack_vector(); };
    // The prefetches advance as if the columns were interleaved, so they skip no cache line.
    const std::size_t link_bits = block.sources.bits + block.destinations.bits + block.counts.bits;
    const std::uint8_t* prefetched =
        block.sources.bytes + prefetch_bytes + block_offset * link_bits / 8;
    const auto visit_block = [&](auto destinations) HWY_ATTR {
      for (std::size_t index = begin; index < end; index += kLaneCount) {
        for (std::size_t offset = 0; offset < kLaneCount * kTypicalLinkBytes; offset += 64) {
          prefetch_to_l2(prefetched + offset);
        }
        prefetched += kLaneCount * link_bits / 8;
        if (!visit(sources.unpack_vector(), destinations.unpack_vector(), load_counts, index,
                   end - index)) {
          return false;
        }
      }
      return true;
    };
    // The destinations of a block with several rows usually span most of the address space.
    if (!(block.destinations.bits == 32
              ? visit_block(WordReader(block.destinations, block_offset))
              : visit_block(ColumnUnpacker(block.destinations, block_offset)))) {
      return;
    }
    begin = end;
  }
}

template <typename Visitor>
HWY_INLINE void visit_links(const ChunkCursor& cursor, std::size_t size,
                            std::size_t prefetch_distance, Visitor visit) {
  if (cursor.links.keys == nullptr) {
    visit_packed_links(cursor.packed, cursor.position, size, prefetch_distance, visit);
  } else {
    visit_plain_links(cursor.links.subspan(0, size), prefetch_distance, visit);
  }
}

HWY_INLINE std::pair<LinkKey, std::uint32_t> get_link(const ChunkCursor& cursor,
                                                      std::size_t index) {
  if (cursor.links.keys != nullptr) {
    return {cursor.links.keys[index], cursor.links.counts[index]};
  }
  const std::size_t position = cursor.position + index;
  return {cursor.packed.get_key(position), cursor.packed.get_count(position)};
}

// Stores first_indexes[i] + j for each set bit j of masks[i]. Overwrites both inputs.
HWY_INLINE std::span<std::uint32_t> list_matches(std::span<std::uint32_t> first_indexes,
                                                 std::uint32_t* masks, std::uint32_t* output) {
  std::uint32_t* first_indexes_end = first_indexes.data();
  std::uint32_t* masks_end = masks;
  visit_vectors(first_indexes.size(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words mask = hn::LoadU(kTag, masks + index);
    const WordMask has_match = hn::AndNot(hn::Eq(mask, hn::Zero(kTag)), in_range);
    append_selected(hn::LoadU(kTag, &first_indexes[index]), has_match, first_indexes_end);
    append_selected(mask, has_match, masks_end);
  });
  std::uint32_t* output_end = output;
  for (std::size_t index = 0; masks + index < masks_end; ++index) {
    const Words lanes = hn::Iota(kTag, 0);
    append_selected(hn::Add(lanes, hn::Set(kTag, first_indexes[index])),
                    hn::TestBit(hn::Set(kTag, masks[index]), hn::Shl(hn::Set(kTag, 1), lanes)),
                    output_end);
  }
  return {output, output_end};
}

// The kernels read up to `size` links at `cursor`, and return the number of copies.

HWY_FLATTEN std::size_t copy_links_through(const ChunkCursor& cursor, std::size_t size,
                                           std::size_t prefetch_distance, LinkKey last_key,
                                           const MutableLinkColumns& columns) {
  const MutableLinkColumns output = columns;
  const Words last_source = hn::Set(kTag, get_source(last_key));
  const Words last_destination = hn::Set(kTag, get_destination(last_key));
  const std::uint32_t* const prefetched_counts =
      cursor.links.keys == nullptr ? output.counts : cursor.links.counts + prefetch_distance;
  std::size_t link_count = size;
  const auto copy_vector = [&](Words sources, Words destinations, auto load_counts,
                               std::size_t index, std::size_t remaining_count) HWY_ATTR {
    prefetch_to_l2(prefetched_counts + index);
    hn::StoreU(sources, kTag, output.sources + index);
    hn::StoreU(destinations, kTag, output.destinations + index);
    hn::StoreU(load_counts(), kTag, output.counts + index);
    const WordMask is_after =
        hn::Or(hn::Gt(sources, last_source),
               hn::And(hn::Eq(sources, last_source), hn::Gt(destinations, last_destination)));
    if (hn::AllFalse(kTag, is_after)) [[likely]] {
      return true;
    }
    const std::size_t lane = hn::FindKnownFirstTrue(kTag, is_after);
    link_count = lane < remaining_count ? index + lane : size;
    return link_count == size;
  };
  visit_links(cursor, size, prefetch_distance, copy_vector);
  return link_count;
}

template <typename SourceProbe, typename DestinationProbe>
HWY_NOINLINE HWY_FLATTEN std::size_t copy_probed_links(const ChunkCursor& cursor, std::size_t size,
                                                       std::size_t prefetch_distance,
                                                       const SourceProbe source_probe,
                                                       const DestinationProbe destination_probe,
                                                       const MutableLinkColumns output) {
  // A store whose address depended on the matches would keep later loads from overlapping, so the
  // first loop only records them.
  std::uint32_t* const vector_indexes = output.counts;
  std::uint32_t* const vector_masks = output.destinations;
  std::size_t vector_count = 0;
  const auto filter_vector = [&](Words sources, Words destinations, auto /*load_counts*/,
                                 std::size_t index, std::size_t remaining_count) HWY_ATTR {
    WordMask is_match = hn::Or(source_probe.match_addresses(sources),
                               destination_probe.match_addresses(destinations));
    if (remaining_count < kLaneCount) [[unlikely]] {
      is_match = hn::And(is_match, hn::FirstN(kTag, remaining_count));
    }
    std::uint64_t bits = 0;
    hn::StoreMaskBits(kTag, is_match, reinterpret_cast<std::uint8_t*>(&bits));
    vector_indexes[vector_count] = index;
    vector_masks[vector_count++] = bits;
    return true;
  };
  visit_links(cursor, size, prefetch_distance, filter_vector);

  // The indexes of the matches take the place of their sources at first.
  const std::span match_indexes =
      list_matches({vector_indexes, vector_count}, vector_masks, output.sources);
  for (std::size_t match = 0; match < match_indexes.size(); ++match) {
    const auto [key, count] = get_link(cursor, match_indexes[match]);
    output.sources[match] = get_source(key);
    output.destinations[match] = get_destination(key);
    output.counts[match] = count;
  }
  return match_indexes.size();
}

std::size_t copy_matching_links(const ChunkCursor& cursor, std::size_t size,
                                std::size_t prefetch_distance,
                                const PerAxis<BlockBloomFilter>& filters,
                                const MutableLinkColumns& output) {
  return visit_probe(filters[kSourceAxis], [&](auto source_probe) HWY_ATTR {
    return visit_probe(filters[kDestinationAxis], [&](auto destination_probe) HWY_ATTR {
      return copy_probed_links(cursor, size, prefetch_distance, source_probe, destination_probe,
                               output);
    });
  });
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(copy_links_through);
HWY_EXPORT(copy_matching_links);

ChunkCursor open_chunk(const LayerChunk& chunk) {
  if (!chunk.is_packed()) {
    return {.links = chunk.links};
  }
  const PackedLinks& packed = chunk.get_packed_links();
  TRAFMAT_CHECK(packed.is_in_memory());
  return {chunk.links, packed.get_view(), packed.get_first_position()};
}

void skip_links(ChunkCursor& cursor, std::size_t link_count) {
  if (LinkSpan& links = cursor.links; links.keys != nullptr) {
    links = links.subspan(link_count);
    cursor.next_addresses = {links.keys, links.keys + 24, links.counts + 48, links.counts};
    return;
  }
  cursor.position += link_count;
  cursor.links.size -= link_count;
  if (cursor.links.size > 0) {
    const std::size_t block_index = cursor.position / PackedLinks::kBlockLinkCount;
    const PackedLinks::BlockColumns block = cursor.packed.get_columns(block_index);
    const auto get_address = [&](const PackedColumn& column) {
      return column.bytes + cursor.position % PackedLinks::kBlockLinkCount * column.bits / 8;
    };
    cursor.next_addresses = {get_address(block.sources), get_address(block.destinations),
                             get_address(block.counts), cursor.packed.blocks + block_index};
  }
}

}  // namespace

template <typename ChunkReader>
std::size_t LayerReader::read_chunks(std::size_t max_link_count, ChunkReader read_chunk) {
  std::size_t total_count = 0;
  while (total_count < max_link_count && (cursor_.links.size > 0 || !later_chunks_.empty())) {
    if (cursor_.links.size == 0) {
      cursor_ = open_chunk(later_chunks_.front());
      later_chunks_ = later_chunks_.subspan(1);
    }
    const std::size_t link_count =
        read_chunk(std::min(max_link_count - total_count, cursor_.links.size));
    total_count += link_count;
    skip_links(cursor_, link_count);
    if (cursor_.links.size > 0) {
      break;
    }
  }
  return total_count;
}

std::size_t LayerReader::read_links(std::size_t max_link_count, ColumnBuffer& output,
                                    LinkKey last_key) {
  return read_chunks(max_link_count, [&](std::size_t size) {
    const std::size_t link_count = HWY_DYNAMIC_DISPATCH(copy_links_through)(
        cursor_, size, prefetch_distance_, last_key, output.reserve_links(size));
    output.set_size(output.size() + link_count);
    return link_count;
  });
}

std::size_t LayerReader::read_matching_links(std::size_t max_link_count, ColumnBuffer& output,
                                             const PerAxis<BlockBloomFilter>& filters) {
  return read_chunks(max_link_count, [&](std::size_t size) {
    const std::size_t match_count = HWY_DYNAMIC_DISPATCH(copy_matching_links)(
        cursor_, size, prefetch_distance_, filters, output.reserve_links(size));
    output.set_size(output.size() + match_count);
    return size;
  });
}

LayerPtr unpack_layer(const LayerPtr& layer) {
  constexpr std::size_t kStepLinkCount = 1024;
  if (!layer->is_packed()) {
    return layer;
  }
  LayerBuilder builder(layer->get_link_count());
  ColumnBuffer links;
  for (LayerReader reader(*layer); reader.read_links(kStepLinkCount, links) > 0;
       links.set_size(0)) {
    append_columns(links.get_links(), builder);
  }
  return attach_volume(builder.finish_layer(), layer->get_volume());
}

}  // namespace trafmat
#endif
