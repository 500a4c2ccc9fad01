#include "block/codec/group_codec.h"

#include <algorithm>
#include <bit>

#include "block/codec/scalar_loop.h"
#include "matrix/compress_links.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/codec/group_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/tile_hash-inl.h"

// The compiler vectorizes the plain loops of this namespace for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Every link has a source delta and a reference. A link whose reference is 0 also has a literal if
// its source delta is nonzero, and otherwise a gap. In a ranked group, those two have the prefix of
// the destination or the difference of the prefixes, followed by the rank of the link's tile.
struct KeyColumns {
  GroupColumn source_deltas;
  GroupColumn references;  // 1 plus the destination's dictionary index, or 0.
  GroupColumn literals;    // The destination.
  GroupColumn gaps;        // The destination minus the previous link's, minus 1.
};

// Subtracts from each lane its predecessor, which for lane 0 is the last lane of `previous`. Then
// sets `previous` to `values`.
HWY_INLINE Words compute_deltas(Words values, Words& previous) {
  const Words predecessors = hn::IfThenElse(hn::FirstN(WordTag(), 1), broadcast_last_lane(previous),
                                            shift_lanes_up(values, 1));
  previous = values;
  return hn::Sub(values, predecessors);
}

// Estimates from a sample whether ranks shorten the group. They lengthen the gaps of dense rows.
bool is_ranking_shorter(std::span<const LinkKey> keys, const std::uint32_t* references,
                        int rank_bits) {
  constexpr std::size_t kSampleSize = 32;
  int saved_bits = 0;
  for (std::size_t i = 1; i < keys.size(); i += keys.size() / kSampleSize + 1) {
    const auto gap =
        static_cast<std::uint32_t>(std::min<LinkKey>(keys[i] - keys[i - 1], kTileCount));
    const int gap_bits = std::bit_width(gap - 1);
    saved_bits += references[i] == 0 || gap <= references[i] ? gap_bits - rank_bits : 0;
  }
  return saved_bits > 0;
}

// Replaces the low `from_bits` bits of each of `values` with `to_bits` bits: their element of
// `table` or, if that is empty, the minimum of `max_suffix` and their sum with `offset`.
template <typename Element>
void replace_suffixes(std::span<std::uint32_t> values, int from_bits, int to_bits,
                      std::span<const Element> table, std::uint32_t offset,
                      std::uint32_t max_suffix) {
  const WordTag d;
  GroupColumn elements;
  const std::uint32_t mask = (1U << from_bits) - 1;
  visit_indexes(table.empty() ? 0 : values.size(),
                [&](std::size_t i) { elements[i] = table[values[i] & mask]; });
  for (std::size_t i = 0; i < values.size(); i += hn::Lanes(d)) {
    const Words vector = hn::Load(d, &values[i]);
    const Words suffixes = table.empty() ? hn::Min((vector & hn::Set(d, mask)) + hn::Set(d, offset),
                                                   hn::Set(d, max_suffix))
                                         : hn::Load(d, &elements[i]);
    hn::Store(hn::ShiftLeftSame(hn::ShiftRightSame(vector, from_bits), to_bits) | suffixes, d,
              &values[i]);
  }
}

void replace_tiles_with_ranks(std::span<std::uint32_t> values, const RankTable& table) {
  replace_suffixes(values, kTileBits, table.tiles.get_rank_bits(), std::span(table.ranks),
                   -table.tiles.get_tiles().front(), UINT32_MAX);
}

void replace_ranks_with_tiles(std::span<std::uint32_t> values, const TileRanks& ranks) {
  const std::span tiles = ranks.get_tiles();
  replace_suffixes(values, ranks.get_rank_bits(), kTileBits,
                   ranks.is_consecutive() ? tiles.first(0) : tiles, tiles.front(), tiles.back());
}

// Returns the literals and the gaps. If kIsRanked is set, they end with tiles instead of ranks.
template <bool kIsRanked>
HWY_INLINE std::array<std::span<std::uint32_t>, 2> fill_key_columns(std::span<const LinkKey> keys,
                                                                    LinkKey previous_key,
                                                                    KeyColumns& columns) {
  std::uint32_t* literals_end = columns.literals.data();
  std::uint32_t* gaps_end = columns.gaps.data();
  const WordTag d;
  Words previous_sources = hn::Set(d, get_source(previous_key));
  Words previous_destinations = hn::Set(d, get_destination(previous_key));
  visit_vectors(keys.size(), [&](std::size_t i, WordMask in_range) HWY_ATTR {
    Words source;
    Words destination;
    prefetch_halves(&keys[i]);
    load_halves(&keys[i], destination, source);
    const Words source_delta = compute_deltas(source, previous_sources);
    const Words destination_delta = compute_deltas(destination, previous_destinations);
    Words gap = hn::Sub(destination_delta, hn::Set(d, 1));
    const WordMask in_row = hn::Eq(source_delta, hn::Zero(d));
    // In a dense row, a gap is shorter than a reference.
    const Words found = hn::Load(d, &columns.references[i]);
    const Words reference = hn::IfThenZeroElse(hn::And(in_row, hn::Lt(gap, found)), found);
    const WordMask is_unreferenced = hn::And(in_range, hn::Eq(reference, hn::Zero(d)));
    hn::Store(source_delta, d, &columns.source_deltas[i]);
    hn::Store(reference, d, &columns.references[i]);
    Words literal = destination;
    if constexpr (kIsRanked) {
      const Words suffix_mask = hn::Set(d, kTileCount - 1);
      literal = hn::AndNot(suffix_mask, destination) | get_tiles(source, destination);
      gap = literal - hn::AndNot(suffix_mask, destination - destination_delta);
    }
    append_selected(literal, hn::AndNot(in_row, is_unreferenced), literals_end);
    append_selected(gap, hn::And(in_row, is_unreferenced), gaps_end);
  });
  return {std::span(columns.literals.data(), literals_end),
          std::span(columns.gaps.data(), gaps_end)};
}

void write_keys(std::span<const LinkKey> keys, LinkKey previous_key,
                const DestinationDictionary& dictionary, const RankTable* tiles,
                ByteWriter& writer) {
  KeyColumns columns;
  dictionary.find_references(keys, columns.references.data());
  const bool is_ranked = tiles != nullptr && is_ranking_shorter(keys, columns.references.data(),
                                                                tiles->tiles.get_rank_bits());
  const auto destination_columns = is_ranked ? fill_key_columns<true>(keys, previous_key, columns)
                                             : fill_key_columns<false>(keys, previous_key, columns);
  writer.write_value<std::uint16_t>(keys.size() | (is_ranked ? kRankedGroupFlag : 0));
  encode_column(columns.source_deltas.first(keys.size()), writer);
  encode_column(columns.references.first(keys.size()), writer);
  for (const std::span<std::uint32_t> values : destination_columns) {
    if (is_ranked) {
      replace_tiles_with_ranks(values, *tiles);
    }
    encode_column(values, writer);
  }
}

// Fills `columns`, and `referenced` with the destination of each nonzero reference. Replaces
// the ranks of a ranked group with tiles.
Status read_key_columns(ByteReader& reader, std::size_t size,
                        std::span<const std::uint32_t> dictionary, const TileRanks* tiles,
                        KeyColumns& columns, GroupColumn& referenced) {
  TRAFMAT_TRY(decode_column(reader, columns.source_deltas.first(size)));
  TRAFMAT_TRY(decode_column(reader, columns.references.first(size)));

  const WordTag d;
  std::uint32_t* referenced_end = referenced.data();
  std::size_t gap_count = 0;
  Words max_references = hn::Zero(d);
  visit_vectors(size, [&](std::size_t i, WordMask in_range) HWY_ATTR {
    const Words reference = hn::IfThenElseZero(in_range, hn::Load(d, &columns.references[i]));
    const Words source_delta = hn::Load(d, &columns.source_deltas[i]);
    max_references = hn::Max(max_references, reference);
    append_selected(reference, hn::Ne(reference, hn::Zero(d)), referenced_end);
    gap_count +=
        hn::CountTrue(d, hn::And(in_range, hn::Eq(hn::Or(reference, source_delta), hn::Zero(d))));
  });
  const std::uint32_t max_reference = hn::GetLane(hn::MaxOfLanes(d, max_references));
  if (max_reference > dictionary.size()) {
    return make_error(ErrorCode::kInvalidArgument, "a reference exceeds dictionary_size={}",
                      dictionary.size());
  }
  const std::size_t referenced_count = referenced_end - referenced.data();
  visit_indexes(referenced_count,
                [&](std::size_t i) { referenced[i] = dictionary[std::size_t{referenced[i]} - 1]; });

  for (const std::span<std::uint32_t> values :
       {columns.literals.first(size - referenced_count - gap_count),
        columns.gaps.first(gap_count)}) {
    TRAFMAT_TRY(decode_column(reader, values));
    if (tiles != nullptr) {
      replace_ranks_with_tiles(values, *tiles);
    }
  }
  return {};
}

// Returns prefix sums that restart in each lane where `is_relative` is 0 rather than all ones.
// `carry` is the sum before lane 0.
HWY_INLINE Words compute_segmented_sums(Words values, Words is_relative, Words carry) {
  Words is_absolute = hn::Not(is_relative);
  HWY_UNROLL(4)
  for (std::uint32_t distance = 1; distance < hn::Lanes(WordTag()); distance *= 2) {
    values = hn::Add(values, hn::AndNot(is_absolute, shift_lanes_up(values, distance)));
    is_absolute = hn::Or(is_absolute, shift_lanes_up(is_absolute, distance));
  }
  return hn::Add(values, hn::AndNot(is_absolute, carry));
}

template <bool kIsRanked>
HWY_INLINE void combine_key_columns(const KeyColumns& columns, const GroupColumn& referenced,
                                    LinkKey previous_key, std::span<LinkKey> keys) {
  const WordTag d;
  const std::uint32_t* next_referenced = referenced.data();
  const std::uint32_t* next_literal = columns.literals.data();
  const std::uint32_t* next_gap = columns.gaps.data();
  Words previous_source = hn::Set(d, get_source(previous_key));
  Words previous_destination = hn::Set(d, get_destination(previous_key));
  for (std::size_t i = 0; i < keys.size(); i += hn::Lanes(d)) {
    const Words source_delta = hn::Load(d, &columns.source_deltas[i]);
    const WordMask in_row = hn::Eq(source_delta, hn::Zero(d));
    const WordMask is_unreferenced = hn::Eq(hn::Load(d, &columns.references[i]), hn::Zero(d));
    const WordMask has_gap = hn::And(in_row, is_unreferenced);
    const Words is_relative = hn::VecFromMask(d, has_gap);
    const Words gap = expand_selected(has_gap, next_gap);
    const Words unreferenced =
        hn::IfThenElse(in_row, kIsRanked ? gap : hn::Sub(gap, is_relative),
                       expand_selected(hn::AndNot(in_row, is_unreferenced), next_literal));
    const Words values = hn::IfThenElse(is_unreferenced, unreferenced,
                                        expand_selected(hn::Not(is_unreferenced), next_referenced));
    const Words source = continue_prefix_sums(source_delta, previous_source);
    Words destination = compute_segmented_sums(
        kIsRanked ? values & hn::Set(d, ~std::uint32_t{kTileCount - 1}) : values, is_relative,
        previous_destination);
    previous_destination = broadcast_last_lane(destination);
    if constexpr (kIsRanked) {
      destination = hn::IfThenElse(
          is_unreferenced, get_destinations(source, hn::ShiftRight<kTileBits>(destination), values),
          values);
    }
    store_halves(destination, source, &keys[i]);
  }
}

Result<bool> read_keys(ByteReader& reader, LinkKey previous_key,
                       std::span<const std::uint32_t> dictionary, const TileRanks* tiles,
                       std::span<LinkKey> keys) {
  KeyColumns columns;
  GroupColumn referenced;
  TRAFMAT_TRY(read_key_columns(reader, keys.size(), dictionary, tiles, columns, referenced));
  if (tiles != nullptr) {
    combine_key_columns<true>(columns, referenced, previous_key, keys);
  } else {
    combine_key_columns<false>(columns, referenced, previous_key, keys);
  }
  bool is_increasing = true;
  for (std::size_t i = 1; i < keys.size(); ++i) {
    is_increasing &= keys[i - 1] < keys[i];
  }
  return is_increasing;
}

bool are_tiles_in_range(std::span<const LinkKey> keys, std::uint32_t first_tile,
                        std::uint32_t last_tile) {
  const WordTag d;
  Words max_offsets = hn::Zero(d);
  visit_vectors(keys.size(), [&](std::size_t i, WordMask in_range) HWY_ATTR {
    Words source;
    Words destination;
    load_halves(&keys[i], destination, source);
    const Words offsets = get_tiles(source, destination) - hn::Set(d, first_tile);
    max_offsets = hn::Max(max_offsets, hn::IfThenElseZero(in_range, offsets));
  });
  return hn::GetLane(hn::MaxOfLanes(d, max_offsets)) <= last_tile - first_tile;
}

void write_counts(std::span<const std::uint32_t> counts, std::uint32_t min_count,
                  ByteWriter& writer) {
  GroupColumn column;
  const WordTag d;
  for (std::size_t i = 0; i < counts.size(); i += hn::Lanes(d)) {
    prefetch_ahead(&counts[i]);
    hn::Store(hn::Sub(hn::LoadU(d, &counts[i]), hn::Set(d, min_count)), d, &column[i]);
  }
  encode_column(column.first(counts.size()), writer);
}

void mark_nonzero_counts(std::span<const std::uint32_t> counts, std::uint8_t* bitmap) {
  const WordTag d;
  for (std::size_t i = 0; i < counts.size(); i += hn::Lanes(d)) {
    store_bitmap_mask(hn::Ne(hn::LoadU(d, &counts[i]), hn::Zero(d)), bitmap, i);
  }
}

std::size_t count_marked_links(const std::uint64_t* bitmap, std::size_t link_count) {
  std::size_t count = 0;
  for (; link_count >= kBitmapWordBits; link_count -= kBitmapWordBits) {
    count += std::popcount(*bitmap++);
  }
  return count + std::popcount(*bitmap & ~(UINT64_MAX << link_count));
}

Result<std::uint64_t> read_counts(ByteReader& reader, std::uint32_t min_count,
                                  std::span<std::uint32_t> counts) {
  GroupColumn column;
  TRAFMAT_TRY(decode_column(reader, column.first(counts.size())));
  std::uint64_t packet_count = min_count * counts.size();
  for (std::size_t i = 0; i < counts.size(); ++i) {
    packet_count += column[i];
    counts[i] = column[i] + min_count;
  }
  return packet_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(write_keys);
HWY_EXPORT(read_keys);
HWY_EXPORT(are_tiles_in_range);
HWY_EXPORT(write_counts);
HWY_EXPORT(mark_nonzero_counts);
HWY_EXPORT(count_marked_links);
HWY_EXPORT(read_counts);

void encode_group_keys(std::span<const LinkKey> keys, LinkKey previous_key,
                       const DestinationDictionary& dictionary, const RankTable* tiles,
                       ByteWriter& writer) {
  HWY_DYNAMIC_DISPATCH(write_keys)(keys, previous_key, dictionary, tiles, writer);
}

Result<bool> decode_group_keys(ByteReader& reader, LinkKey previous_key,
                               std::span<const std::uint32_t> dictionary, const TileRanks* tiles,
                               std::span<LinkKey> keys) {
  return HWY_DYNAMIC_DISPATCH(read_keys)(reader, previous_key, dictionary, tiles, keys);
}

bool are_keys_in_tiles(std::span<const LinkKey> keys, const TileRanks& ranks) {
  return HWY_DYNAMIC_DISPATCH(are_tiles_in_range)(keys, ranks.get_tiles().front(),
                                                  ranks.get_tiles().back());
}

void encode_group_counts(std::span<const std::uint32_t> counts, std::uint32_t min_count,
                         ByteWriter& writer) {
  HWY_DYNAMIC_DISPATCH(write_counts)(counts, min_count, writer);
}

Result<std::uint64_t> decode_group_counts(ByteReader& reader, std::uint32_t min_count,
                                          std::span<std::uint32_t> counts) {
  return HWY_DYNAMIC_DISPATCH(read_counts)(reader, min_count, counts);
}

CountedLinks::CountedLinks(LinkSpan links) : links_(links) {
  HWY_DYNAMIC_DISPATCH(mark_nonzero_counts)({links.counts, links.size},
                                            reinterpret_cast<std::uint8_t*>(bitmap_.data()));
}

std::size_t CountedLinks::count_links() const {
  return HWY_DYNAMIC_DISPATCH(count_marked_links)(bitmap_.data(), links_.size);
}

LinkSpan CountedLinks::copy_to(MutableLinkSpan output) const {
  return output.first(compress_links(links_, bitmap_.data(), output));
}

}  // namespace trafmat
#endif
