#include "block/codec/slice_codec.h"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/codec/slice_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// The compiler vectorizes the plain loops of this namespace for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using CountSpan = std::span<const std::uint32_t>;

// The links whose packet count is in [min_count, max_count].
struct CountClass {
  std::uint32_t min_count;
  std::uint32_t max_count;
};

// This class stores the slice index of each link.
constexpr CountClass kSinglePacketClass = {1, 1};
// Each of these stores a matrix with a column per link and a row per slice but the last. Separate
// classes let the digit widths fit the counts.
constexpr std::array<CountClass, 3> kMatrixClasses = {{{2, 15}, {16, 255}, {256, UINT32_MAX}}};
// The slice counts of its links fit nibbles.
constexpr CountClass kNibbleClass = kMatrixClasses[0];

using CountMatrix = ColumnArray<kMaxSliceCount * kMaxGroupSize>;

HWY_INLINE WordMask match_class(Words counts, CountClass count_class) {
  const WordTag d;
  return hn::Lt(hn::Sub(counts, hn::Set(d, count_class.min_count)),
                hn::Set(d, count_class.max_count - count_class.min_count + 1));
}

// Stores get_values(index) for each link of the class in `output`.
template <typename Function>
HWY_INLINE std::span<std::uint32_t> select_class(CountSpan counts, CountClass count_class,
                                                 GroupColumn& output, Function get_values) {
  return select_words(counts.size(), output.data(), [=](std::size_t i, WordMask in_range) HWY_ATTR {
    const WordMask is_member = match_class(hn::LoadU(WordTag(), &counts[i]), count_class);
    return MaskedWords{get_values(i), hn::And(in_range, is_member)};
  });
}

std::span<std::uint32_t> select_counts(CountSpan counts, CountClass count_class,
                                       GroupColumn& output) {
  return select_class(counts, count_class, output,
                      [=](std::size_t i) HWY_ATTR { return hn::LoadU(WordTag(), &counts[i]); });
}

// One fragment's packets in the links of a group.
struct FragmentColumns {
  GroupColumn counts;
  GroupColumn nibbles;  // By slice. Unspecified for the links above kNibbleClass.
  // The FragmentCounts of the links in each of the other kMatrixClasses.
  std::array<GroupColumn, 2> large_links;
  std::array<std::size_t, 2> large_link_counts;
};

void fill_columns(std::span<const BlockCounts> block_counts, const WideCountTable& wide_counts,
                  std::size_t fragment_index, FragmentColumns& columns) {
  const WordTag d;
  GroupColumn indexes;
  const auto load_narrow_counts = [&](std::size_t i, WordMask in_range) HWY_ATTR {
    Words first;
    Words second;
    load_halves(&block_counts[i], first, second);
    const Words nibbles = fragment_index == 0 ? first : second;
    const Words bytes = (nibbles + hn::ShiftRight<kNibbleBits>(nibbles)) & hn::Set(d, 0x0F0F0F0F);
    const Words counts = hn::ShiftRight<24>(bytes * hn::Set(d, 0x01010101));
    hn::Store(nibbles, d, &columns.nibbles[i]);
    hn::Store(counts, d, &columns.counts[i]);
    const WordMask is_wide_or_large =
        hn::Gt(counts | (nibbles & hn::Set(d, kWideFlag)), hn::Set(d, kNibbleClass.max_count));
    return MaskedWords{hn::Iota(d, 0) + hn::Set(d, i), hn::And(in_range, is_wide_or_large)};
  };
  const CountSpan large_indexes =
      select_words(block_counts.size(), indexes.data(), load_narrow_counts);
  std::size_t medium_count = 0;
  std::size_t largest_count = 0;
  for (std::size_t position = 0; position < large_indexes.size(); ++position) {
    constexpr std::size_t kPrefetchDistance = 16;
    wide_counts.prefetch_counts(columns.nibbles[large_indexes[std::min(position + kPrefetchDistance,
                                                                       large_indexes.size() - 1)]]);
    const std::size_t i = large_indexes[position];
    const FragmentCounts link = columns.nibbles[i];
    SliceVector slice_counts;
    wide_counts.load_counts(link, slice_counts);
    const std::uint32_t count = columns.counts[i] = __builtin_reduce_add(slice_counts);
    columns.nibbles[i] = pack_nibbles(slice_counts);
    columns.large_links[0][medium_count] = columns.large_links[1][largest_count] = link;
    const bool is_largest = count >= kMatrixClasses[2].min_count;
    medium_count += (count > kNibbleClass.max_count) != is_largest ? 1 : 0;
    largest_count += is_largest ? 1 : 0;
  }
  columns.large_link_counts = {medium_count, largest_count};
}

void write_slice_section(const FragmentColumns& columns, std::size_t link_count,
                         const WideCountTable& wide_counts, std::size_t slice_count,
                         ByteWriter& writer) {
  const WordTag d;
  const CountSpan counts(columns.counts.data(), link_count);
  GroupColumn column;
  const auto load_nibbles = [&](std::size_t i)
                                HWY_ATTR { return hn::Load(d, &columns.nibbles[i]); };
  const auto get_slice_indexes = [&](std::size_t i) HWY_ATTR {
    // Multiplying by 2^(4 * i) moves nibble 7 - i of the constant to the top.
    return hn::ShiftRight<28>(load_nibbles(i) * hn::Set(d, 0x01234567));
  };
  encode_column(select_class(counts, kSinglePacketClass, column, get_slice_indexes), writer);

  const std::size_t row_count = slice_count - 1;
  CountMatrix matrix;
  const std::size_t size = select_class(counts, kNibbleClass, column, load_nibbles).size();
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
      const Words shifted = hn::ShiftRightSame(hn::Load(d, &column[i]), kNibbleBits * row);
      hn::StoreU(shifted & hn::Set(d, 0xF), d, &matrix[row * size + i]);
    }
  }
  encode_column(matrix.first(row_count * size), writer);

  for (std::size_t index = 0; index < columns.large_links.size(); ++index) {
    const std::size_t large_count = columns.large_link_counts[index];
    for (std::size_t i = 0; i < large_count; ++i) {
      SliceVector slice_counts;
      wide_counts.load_counts(columns.large_links[index][i], slice_counts);
      HWY_UNROLL(7)
      for (std::size_t row = 0; row + 1 < kMaxSliceCount; ++row) {
        matrix[row * large_count + i] = slice_counts[row];
      }
    }
    encode_column(matrix.first(row_count * large_count), writer);
  }
}

void write_fragment(std::span<const BlockCounts> block_counts, const WideCountTable& wide_counts,
                    OffsetRange valid, std::size_t fragment_index, ByteWriter& writer) {
  FragmentColumns columns;
  fill_columns(block_counts, wide_counts, fragment_index, columns);
  encode_group_counts(columns.counts.first(block_counts.size()), get_min_packet_count(valid),
                      writer);
  if (const std::size_t slice_count = get_slice_count(get_fragment_range(valid, fragment_index));
      slice_count > 1) {
    write_slice_section(columns, block_counts.size(), wide_counts, slice_count, writer);
  }
}

// Stores `values`, one per link of the class, at the indexes of those links in `output`.
void scatter_class(const std::uint32_t* values, CountSpan counts, CountClass count_class,
                   GroupColumn& output) {
  const WordTag d;
  for (std::size_t i = 0; i < counts.size(); i += hn::Lanes(d)) {
    const WordMask is_member = match_class(hn::LoadU(d, &counts[i]), count_class);
    hn::Store(
        hn::IfThenElse(is_member, expand_selected(is_member, values), hn::Load(d, &output[i])), d,
        &output[i]);
  }
}

// Counts each of `indexes` that is below `slice_count` in `slice_totals`. Returns their number.
std::size_t add_slice_indexes(CountSpan indexes, std::size_t slice_count,
                              SliceCounts& slice_totals) {
  const WordTag d;
  const hn::Rebind<std::uint8_t, WordTag> narrow_tag;
  const hn::CappedTag<std::uint8_t, 64> byte_tag;
  alignas(64) std::array<std::uint8_t, kMaxGroupSize + kColumnPadding> bytes;
  for (std::size_t i = 0; i < indexes.size(); i += hn::Lanes(d)) {
    const Words limited = hn::Min(hn::Load(d, &indexes[i]), hn::Set(d, kMaxSliceCount));
    hn::StoreU(hn::TruncateTo(narrow_tag, limited), narrow_tag, &bytes[i]);
  }
  std::fill_n(&bytes[indexes.size()], kColumnPadding, kMaxSliceCount);
  std::size_t total_count = 0;
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < indexes.size(); i += hn::Lanes(byte_tag)) {
      count +=
          hn::CountTrue(byte_tag, hn::Eq(hn::Load(byte_tag, &bytes[i]), hn::Set(byte_tag, slice)));
    }
    slice_totals[slice] += count;
    total_count += count;
  }
  return total_count;
}

Status read_single_packet_class(ByteReader& reader, CountSpan counts, std::size_t slice_count,
                                SliceCounts& slice_totals, SliceSelection* selection) {
  const WordTag d;
  std::size_t link_count = 0;
  visit_vectors(counts.size(), [&](std::size_t i, WordMask in_range) HWY_ATTR {
    link_count +=
        hn::CountTrue(d, hn::And(in_range, hn::Eq(hn::LoadU(d, &counts[i]), hn::Set(d, 1))));
  });
  GroupColumn column;
  const std::span<std::uint32_t> slice_indexes = column.first(link_count);
  TRAFMAT_TRY(decode_column(reader, slice_indexes));
  if (add_slice_indexes(slice_indexes, slice_count, slice_totals) != link_count) {
    return make_error(ErrorCode::kInvalidArgument, "slice indexes must be below slice_count={}",
                      slice_count);
  }
  if (selection != nullptr) {
    const std::uint32_t begin = selection->begin;
    const std::uint32_t end = selection->end;
    for (std::uint32_t& value : slice_indexes) {
      value = begin <= value && value < end ? 1 : 0;
    }
    scatter_class(column.data(), counts, kSinglePacketClass, selection->counts);
  }
  return {};
}

Status read_matrix_class(ByteReader& reader, CountSpan counts, CountClass count_class,
                         std::size_t slice_count, SliceCounts& slice_totals,
                         SliceSelection* selection) {
  GroupColumn remaining;
  const std::size_t size = select_counts(counts, count_class, remaining).size();
  CountMatrix matrix;
  TRAFMAT_TRY(decode_column(reader, matrix.first((slice_count - 1) * size)));

  const WordTag d;
  GroupColumn selected;
  std::fill_n(selected.data(), selection != nullptr ? size + hn::Lanes(d) : 0, 0);
  Words excess = hn::Zero(d);
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const std::uint32_t* const row =
        slice + 1 < slice_count ? &matrix[slice * size] : remaining.data();
    const bool is_selected =
        selection != nullptr && selection->begin <= slice && slice < selection->end;
    Words sums = hn::Zero(d);
    visit_vectors(size, [&](std::size_t i, WordMask in_range) HWY_ATTR {
      const Words values = hn::IfThenElseZero(in_range, hn::LoadU(d, row + i));
      const Words limits = hn::Load(d, &remaining[i]);
      excess = hn::Or(excess, hn::Xor(hn::Min(values, limits), values));
      sums = hn::Add(sums, values);
      hn::Store(hn::Sub(limits, values), d, &remaining[i]);
      if (is_selected) {
        hn::Store(hn::Add(hn::Load(d, &selected[i]), values), d, &selected[i]);
      }
    });
    slice_totals[slice] += hn::GetLane(hn::SumOfLanes(d, sums));
  }
  if (!hn::AllTrue(d, hn::Eq(excess, hn::Zero(d)))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the slice counts of a link exceed its packet count");
  }
  if (selection != nullptr) {
    scatter_class(selected.data(), counts, count_class, selection->counts);
  }
  return {};
}

Status read_section(ByteReader& reader, CountSpan counts, std::size_t slice_count,
                    SliceCounts& slice_totals, SliceSelection* selection) {
  TRAFMAT_TRY(read_single_packet_class(reader, counts, slice_count, slice_totals, selection));
  for (const CountClass count_class : kMatrixClasses) {
    TRAFMAT_TRY(
        read_matrix_class(reader, counts, count_class, slice_count, slice_totals, selection));
  }
  return reader.expect_end();
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(write_fragment);
HWY_EXPORT(read_section);

void encode_fragment_counts(std::span<const BlockCounts> counts, const WideCountTable& wide_counts,
                            OffsetRange valid, std::size_t fragment_index, ByteWriter& writer) {
  HWY_DYNAMIC_DISPATCH(write_fragment)(counts, wide_counts, valid, fragment_index, writer);
}

Status decode_slice_section(ByteReader& reader, std::span<const std::uint32_t> counts,
                            std::size_t slice_count, SliceCounts& slice_totals,
                            SliceSelection* selection) {
  return HWY_DYNAMIC_DISPATCH(read_section)(reader, counts, slice_count, slice_totals, selection);
}

}  // namespace trafmat
#endif
