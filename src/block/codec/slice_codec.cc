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
constexpr std::array<CountClass, 3> kMatrixClasses = {
    {{2, 15}, {16, kMaxPackedCount}, {kMaxPackedCount + 1, UINT32_MAX}}};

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

std::span<std::uint32_t> select_indexes(CountSpan counts, CountClass count_class,
                                        GroupColumn& output) {
  return select_class(counts, count_class, output, [](std::size_t i) HWY_ATTR {
    return hn::Add(hn::Iota(WordTag(), 0), hn::Set(WordTag(), i));
  });
}

std::span<std::uint32_t> select_counts(CountSpan counts, CountClass count_class,
                                       GroupColumn& output) {
  return select_class(counts, count_class, output,
                      [=](std::size_t i) HWY_ATTR { return hn::LoadU(WordTag(), &counts[i]); });
}

// Returns the slice index of each link that has one packet.
HWY_INLINE Words find_slice_indexes(const PackedSliceCounts* packed) {
  const WordTag d;
  Words low;
  Words high;
  prefetch_halves(packed);
  load_halves(packed, low, high);
  // Multiplying by 2^(8 * i) moves byte 3 - i of a constant to the top.
  return hn::ShiftRight<24>(low * hn::Set(d, 0x00010203) + high * hn::Set(d, 0x04050607));
}

void unpack_matrix(const PackedSliceCounts* packed, CountSpan indexes, std::size_t row_count,
                   std::uint32_t* HWY_RESTRICT matrix) {
  // The low and high halves of the packed counts.
  std::array<GroupColumn, 2> halves;
#pragma clang loop vectorize(disable) unroll_count(4)  // Gather instructions are slower.
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    halves[0][i] = packed[indexes[i]];
    halves[1][i] = packed[indexes[i]] >> 32;
  }
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t i = 0; i < indexes.size(); i += hn::Lanes(WordTag())) {
      const Words shifted =
          hn::ShiftRightSame(hn::Load(WordTag(), &halves[row / 4][i]), row % 4 * 8);
      hn::StoreU(hn::And(shifted, hn::Set(WordTag(), 0xFF)), WordTag(),
                 matrix + row * indexes.size() + i);
    }
  }
}

void write_section(CountSpan counts, std::size_t slice_count, SliceCountCursor& cursor,
                   ByteWriter& writer) {
  GroupColumn column;
  const auto get_slice_indexes = [&, packed = cursor.packed](std::size_t i)
                                     HWY_ATTR { return find_slice_indexes(packed + i); };
  encode_column(select_class(counts, kSinglePacketClass, column, get_slice_indexes), writer);

  const std::size_t row_count = slice_count - 1;
  CountMatrix matrix;
  for (const CountClass count_class : kMatrixClasses) {
    const CountSpan indexes = select_indexes(counts, count_class, column);
    if (count_class.max_count <= kMaxPackedCount) {
      unpack_matrix(cursor.packed, indexes, row_count, matrix.data());
    } else {
      for (std::size_t i = 0; i < indexes.size(); ++i, ++cursor.wide) {
        for (std::size_t row = 0; row < row_count; ++row) {
          matrix[row * indexes.size() + i] = (*cursor.wide)[row];
        }
      }
    }
    encode_column(matrix.first(row_count * indexes.size()), writer);
  }
  cursor.packed += counts.size();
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

Status read_single_packet_class(ByteReader& reader, CountSpan counts, std::size_t slice_count,
                                SliceCounts& slice_totals, SliceSelection* selection) {
  const auto count_equal = [](CountSpan values, std::uint32_t expected) HWY_ATTR {
    std::uint32_t equal_count = 0;
    for (const std::uint32_t value : values) {
      equal_count += value == expected ? 1 : 0;
    }
    return equal_count;
  };
  GroupColumn column;
  const std::span<std::uint32_t> slice_indexes = column.first(count_equal(counts, 1));
  TRAFMAT_TRY(decode_column(reader, slice_indexes));
  std::size_t unassigned_count = slice_indexes.size();
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const std::uint32_t packet_count = count_equal(slice_indexes, slice);
    slice_totals[slice] += packet_count;
    unassigned_count -= packet_count;
  }
  if (unassigned_count != 0) {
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

HWY_EXPORT(write_section);
HWY_EXPORT(read_section);

void encode_slice_section(std::span<const std::uint32_t> counts, std::size_t slice_count,
                          SliceCountCursor& cursor, ByteWriter& writer) {
  HWY_DYNAMIC_DISPATCH(write_section)(counts, slice_count, cursor, writer);
}

Status decode_slice_section(ByteReader& reader, std::span<const std::uint32_t> counts,
                            std::size_t slice_count, SliceCounts& slice_totals,
                            SliceSelection* selection) {
  return HWY_DYNAMIC_DISPATCH(read_section)(reader, counts, slice_count, slice_totals, selection);
}

}  // namespace trafmat
#endif
