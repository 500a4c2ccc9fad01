#include "matrix/packed_builder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "matrix/volume.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/packed_builder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);
constexpr std::size_t kBlockSize = PackedLinks::kBlockLinkCount;

struct alignas(64) BlockValues : std::array<std::uint32_t, kBlockSize> {};

// The next two functions write `bits` bits of each of `values`, minus `base`. They overwrite up to
// a vector of further bytes.

#if HWY_CAP_GE256
// With 16 bits or more, an output word has parts of at most three consecutive fields.
HWY_INLINE void write_wide_fields(std::span<const std::uint32_t> values, std::uint32_t base,
                                  std::uint32_t bits, std::uint8_t* HWY_RESTRICT output) {
  constexpr int kReciprocalBits = 16;
  const Words widths = hn::Set(kTag, bits);
  const Words word_offsets = hn::ShiftLeft<5>(hn::Iota(kTag, 0));
  const Words first_lanes = hn::ShiftRight<kReciprocalBits>(
      hn::Mul(word_offsets, hn::Set(kTag, (1U << kReciprocalBits) / bits + 1)));
  const Words skipped_bits = hn::Sub(word_offsets, hn::Mul(first_lanes, widths));
  const Words second_shifts = hn::Sub(widths, skipped_bits);
  const Words third_shifts = hn::Add(second_shifts, widths);
  const auto get_indexes = [&](std::uint32_t distance) HWY_ATTR {
    return hn::IndicesFromVec(kTag, hn::And(hn::Add(first_lanes, hn::Set(kTag, distance)),
                                            hn::Set(kTag, kLaneCount - 1)));
  };
  const auto shift_fields = [](Words fields, Words shifts) HWY_ATTR {
    const Words max_shifts = hn::Set(kTag, 31);
    return hn::IfThenZeroElse(hn::Gt(shifts, max_shifts),
                              hn::Shl(fields, hn::And(shifts, max_shifts)));
  };
  for (std::size_t index = 0; index < values.size(); index += kLaneCount) {
    const Words fields = hn::Sub(hn::Load(kTag, &values[index]), hn::Set(kTag, base));
    const Words words =
        hn::Or3(hn::Shr(hn::TableLookupLanes(fields, get_indexes(0)), skipped_bits),
                shift_fields(hn::TableLookupLanes(fields, get_indexes(1)), second_shifts),
                shift_fields(hn::TableLookupLanes(fields, get_indexes(2)), third_shifts));
    hwy::CopyBytes<sizeof(words)>(&words, output);
    output += kLaneCount / 8 * bits;
  }
}

// Joins narrow fields in pairs, in place, until they are wide or fill one vector.
HWY_INLINE void write_fields(std::span<std::uint32_t> values, std::uint32_t base,
                             std::uint32_t bits, std::uint8_t* HWY_RESTRICT output) {
  if (bits == 1) {
    for (std::size_t index = 0; index < values.size(); index += kLaneCount) {
      store_bitmap_mask(hn::Ne(hn::Load(kTag, &values[index]), hn::Set(kTag, base)), output, index);
    }
    return;
  }
  for (; bits < 16; bits *= 2, base = 0) {
    for (std::size_t index = 0; index < values.size(); index += 2 * kLaneCount) {
      const Words low = hn::Sub(hn::Load(kTag, &values[index]), hn::Set(kTag, base));
      const Words high = hn::Sub(hn::Load(kTag, &values[index + kLaneCount]), hn::Set(kTag, base));
      const Words odd_fields = hn::ShiftLeftSame(hn::ConcatOdd(kTag, high, low), bits);
      hn::Store(hn::Or(hn::ConcatEven(kTag, high, low), odd_fields), kTag, &values[index / 2]);
    }
    values = values.first(values.size() / 2);
  }
  write_wide_fields(values, base, bits, output);
}
#else
HWY_INLINE void write_fields(std::span<std::uint32_t> values, std::uint32_t base,
                             std::uint32_t bits, std::uint8_t* HWY_RESTRICT output) {
  std::uint64_t word = 0;
  std::uint32_t bit = 0;
  for (const std::uint32_t value : values) {
    word |= std::uint64_t{value - base} << bit % 8;
    store_unaligned(output + bit / 8, word);
    word >>= (bit % 8 + bits) & ~7U;
    bit += bits;
  }
}
#endif

// Returns the width of the column, and advances `output` past it. Overwrites `values`.
HWY_INLINE std::uint8_t write_column(BlockValues& values, std::uint32_t min_value,
                                     std::uint32_t max_value, std::uint8_t*& output) {
  const std::uint32_t bits = std::bit_width(max_value - min_value);
  if (bits > 0) {
    write_fields(values, min_value, bits, output);
  }
  output += bits * kBlockSize / 8;
  return bits;
}

// Writes the bytes of a block, adds its counts to `packet_count`, and returns its columns' widths.
std::array<std::uint8_t, 3> write_block(const LinkKey* keys, const std::uint32_t* link_counts,
                                        std::uint8_t* output, std::uint64_t& packet_count) {
  BlockValues sources;
  BlockValues destinations;
  BlockValues counts;
  Words min_destinations = hn::Set(kTag, UINT32_MAX);
  Words max_destinations = hn::Zero(kTag);
  Words max_counts = hn::Zero(kTag);
  Words count_sums = hn::Zero(kTag);
  for (std::size_t index = 0; index < kBlockSize; index += kLaneCount) {
    Words source;
    Words destination;
    load_halves(keys + index, destination, source);
    const Words count = hn::LoadU(kTag, link_counts + index);
    hn::Store(source, kTag, &sources[index]);
    hn::Store(destination, kTag, &destinations[index]);
    hn::Store(count, kTag, &counts[index]);
    min_destinations = hn::Min(min_destinations, destination);
    max_destinations = hn::Max(max_destinations, destination);
    max_counts = hn::Max(max_counts, count);
    count_sums = hn::Add(count_sums, count);
  }
  packet_count += hn::GetLane(hn::SumOfLanes(kTag, count_sums));
  const std::uint32_t min_destination = hn::GetLane(hn::MinOfLanes(kTag, min_destinations));
  store_unaligned(output, min_destination);
  output += sizeof(min_destination);
  return {write_column(sources, get_source(keys[0]), get_source(keys[kBlockSize - 1]), output),
          write_column(destinations, min_destination,
                       hn::GetLane(hn::MaxOfLanes(kTag, max_destinations)), output),
          write_column(counts, 1, hn::GetLane(hn::MaxOfLanes(kTag, max_counts)), output)};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(write_block);

constexpr std::size_t kMaxBlockBytes =
    sizeof(std::uint32_t) + PackedLinks::kBlockLinkCount * kBytesPerLink;
// A size class of the allocator, so that a full chunk wastes no memory.
constexpr std::size_t kChunkBytes = std::size_t{256} << 10;
// A chunk is reallocated if more than 1/kMaxUnusedFraction of its buffer is unused.
constexpr std::size_t kMaxUnusedFraction = 32;

std::size_t get_end_offset(std::span<const PackedLinks::Block> blocks) {
  return blocks.empty() ? 0 : blocks.back().get_end_offset();
}

}  // namespace

void PackedLayerBuilder::append_links(LinkSpan links) {
  while (links.size > 0) {
    const std::size_t size = std::min(links.size, kBlockSize - pending_count_);
    if (size == kBlockSize) {
      append_block(links.keys, links.counts, kBlockSize);
    } else {
      copy_links(links.subspan(0, size),
                 {&pending_keys_[pending_count_], &pending_counts_[pending_count_], size});
      pending_count_ += size;
      if (pending_count_ == kBlockSize) {
        append_block(pending_keys_.data(), pending_counts_.data(),
                     std::exchange(pending_count_, 0));
      }
    }
    links = links.subspan(size);
  }
}

LayerPtr PackedLayerBuilder::finish_layer() && {
  if (pending_count_ > 0) {
    std::ranges::fill(std::span(pending_keys_).subspan(pending_count_),
                      pending_keys_[pending_count_ - 1]);
    std::ranges::fill(std::span(pending_counts_).subspan(pending_count_), 1);
    append_block(pending_keys_.data(), pending_counts_.data(), pending_count_);
  }
  finish_chunk();
  return std::make_shared<const Layer>(std::move(chunks_));
}

void PackedLayerBuilder::append_block(const LinkKey* keys, const std::uint32_t* counts,
                                      std::size_t link_count) {
  constexpr std::size_t kPaddingBytes = PackedColumn::kPaddingBytes;
  if (get_end_offset(blocks_) + kMaxBlockBytes + kPaddingBytes > buffer_.size()) {
    finish_chunk();
    const std::size_t max_block_count = max_link_count_ / kBlockSize + 1;
    buffer_ = ByteBuffer(std::min(max_block_count * kMaxBlockBytes + kPaddingBytes, kChunkBytes));
  }
  const auto byte_offset = static_cast<std::uint32_t>(get_end_offset(blocks_));
  blocks_.push_back({keys[0], byte_offset,
                     HWY_DYNAMIC_DISPATCH(write_block)(keys, counts, buffer_.data() + byte_offset,
                                                       packet_count_)});
  link_count_ += link_count;
  packet_count_ -= kBlockSize - link_count;
}

void PackedLayerBuilder::finish_chunk() {
  if (blocks_.empty()) {
    return;
  }
  TRAFMAT_CHECK(link_count_ <= max_link_count_);
  max_link_count_ -= link_count_;
  std::memset(buffer_.data() + get_end_offset(blocks_), 0, PackedColumn::kPaddingBytes);
  const std::size_t byte_count = get_end_offset(blocks_) + PackedColumn::kPaddingBytes;
  const bool is_full = buffer_.size() - byte_count <= buffer_.size() / kMaxUnusedFraction;
  ByteBuffer buffer = std::exchange(buffer_, {});
  buffer.truncate(byte_count);
  chunks_.push_back(PackedLinks::make_chunk(
      blocks_, is_full ? std::move(buffer).share() : SharedBytes::copy_from(buffer.span()),
      std::exchange(link_count_, 0), std::exchange(packet_count_, 0)));
  blocks_.clear();
}

LayerPtr pack_layer(const LayerPtr& layer) {
  if (layer->is_packed()) {
    return layer;
  }
  PackedLayerBuilder builder(layer->get_link_count());
  for (const LayerChunk& chunk : layer->get_chunks()) {
    builder.append_links(chunk.links);
  }
  return attach_volume(std::move(builder).finish_layer(), layer->get_volume());
}

}  // namespace trafmat
#endif
