#include "block/volume/volume_columns.h"

#include <algorithm>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/volume_columns.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/tile_hash-inl.h"
#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using enum VolumeColumns::ColumnIndex;
using HalfTag = hn::Rebind<std::uint32_t, KeyTag>;

constexpr WordTag kWords;
constexpr KeyTag kKeys;
constexpr std::uint32_t kWordLaneCount = hn::MaxLanes(kWords);
constexpr std::size_t kKeyLaneCount = hn::MaxLanes(kKeys);
constexpr int kSliceBits = VolumeEntry::kSliceBits;

// A service is stored as a code in which TCP, kHighPort, kNoPort and the well-known ports are small
// numbers: each port plus 3, modulo 2^16, and the protocol XOR 6.
constexpr std::uint32_t kPortOffset = 3;
constexpr std::uint32_t kProtocolMask = 6;

HWY_INLINE Words load_words(const std::uint32_t* words) { return hn::LoadU(kWords, words); }
HWY_INLINE void store_words(Words values, std::uint32_t* words) {
  hn::StoreU(values, kWords, words);
}
HWY_INLINE Words broadcast_word(std::uint32_t value) { return hn::Set(kWords, value); }
HWY_INLINE bool is_zero(Words values) {
  return hn::AllTrue(kWords, hn::Eq(values, hn::Zero(kWords)));
}

HWY_INLINE Keys load_pairs(const std::uint32_t* high, const std::uint32_t* low) {
  return hn::ShiftLeft<32>(hn::PromoteTo(kKeys, hn::LoadU(HalfTag(), high))) |
         hn::PromoteTo(kKeys, hn::LoadU(HalfTag(), low));
}
HWY_INLINE void store_low_halves(Keys values, std::uint32_t* words) {
  hn::StoreU(hn::TruncateTo(HalfTag(), values), HalfTag(), words);
}

// Selects the entries from `index` whose link is that of the entry `distance` earlier.
HWY_INLINE WordMask has_earlier_link(const VolumeColumns& columns, std::size_t index,
                                     std::size_t distance) {
  const std::uint32_t* const sources = columns[kSources] + index;
  const std::uint32_t* const destinations = columns[kDestinations] + index;
  return hn::And(hn::Eq(load_words(sources), load_words(sources - distance)),
                 hn::Eq(load_words(destinations), load_words(destinations - distance)));
}

// Compares the pairs of `high` and `low` with those one index earlier.
HWY_INLINE WordMask exceeds_previous_pair(const std::uint32_t* high, const std::uint32_t* low) {
  return hn::Or(hn::Gt(load_words(high), load_words(high - 1)),
                hn::And(hn::Eq(load_words(high), load_words(high - 1)),
                        hn::Gt(load_words(low), load_words(low - 1))));
}

HWY_INLINE void store_fields(const VolumeEntry* entries, std::size_t index,
                             VolumeColumns& columns) {
  Keys links;
  Keys tags;
  Keys packet_counts;
  Keys byte_counts;
  hn::LoadInterleaved4(kKeys, &entries->link, links, tags, packet_counts, byte_counts);
  store_low_halves(hn::ShiftRight<32>(links), columns[kSources] + index);
  store_low_halves(links, columns[kDestinations] + index);
  store_low_halves(hn::ShiftRight<32 + kSliceBits>(tags), columns[kProtocols] + index);
  store_low_halves(hn::ShiftRight<kSliceBits>(tags), columns[kDestinationPorts] + index);
  store_low_halves(tags & hn::Set(kKeys, VolumeEntry::kSliceMask), columns[kSlices] + index);
  store_low_halves(packet_counts - hn::Set(kKeys, 1), columns[kPacketCounts] + index);
  store_low_halves(byte_counts, columns[kLowByteCounts] + index);
  store_low_halves(hn::ShiftRight<32>(byte_counts), columns[kHighByteCounts] + index);
}

// Adds `offset` to both halves of each lane, without a carry.
HWY_INLINE Words add_to_ports(Words ports, std::uint16_t offset) {
  return ((ports + broadcast_word(offset << 16)) & broadcast_word(0xFFFF0000)) |
         ((ports + broadcast_word(offset)) & broadcast_word(0xFFFF));
}

void store_entries_kernel(std::span<const VolumeEntry> entries, VolumeColumns& columns) {
  const std::size_t size = columns.size = entries.size();
  const std::size_t tail_begin = size - (size % kKeyLaneCount);
  for (std::size_t index = 0; index < tail_begin; index += kKeyLaneCount) {
    store_fields(&entries[index], index, columns);
  }
  std::array<VolumeEntry, kKeyLaneCount> tail{};
  std::ranges::copy(entries.subspan(tail_begin), tail.begin());
  store_fields(tail.data(), tail_begin, columns);

  // The first entry follows its own link with the code 0.
  columns[kSources][-1] = columns[kSources][0];
  columns[kDestinations][-1] = columns[kDestinations][0];
  columns[kProtocols][-1] = kProtocolMask;
  columns[kDestinationPorts][-1] = 0xFFFD'FFFD;
  // Backward, so that each step reads predecessors that are not yet replaced.
  for (std::size_t index = round_up(size, kWordLaneCount); index > 0;) {
    index -= kWordLaneCount;
    std::uint32_t* const sources = columns[kSources] + index;
    std::uint32_t* const destinations = columns[kDestinations] + index;
    std::uint32_t* const protocols = columns[kProtocols] + index;
    std::uint32_t* const ports = columns[kDestinationPorts] + index;
    const WordMask continues_link = has_earlier_link(columns, index, 1);
    const Words deltas = load_words(sources) - load_words(sources - 1);
    store_words(deltas, sources);
    store_words(load_words(destinations) - hn::IfThenElseZero(hn::Eq(deltas, hn::Zero(kWords)),
                                                              load_words(destinations - 1)),
                destinations);
    store_words(load_words(protocols) ^ hn::IfThenElse(continues_link, load_words(protocols - 1),
                                                       broadcast_word(kProtocolMask)),
                protocols);
    const Words changes =
        add_to_ports(load_words(ports), kPortOffset) ^
        hn::IfThenElseZero(continues_link, add_to_ports(load_words(ports - 1), kPortOffset));
    store_words(hn::ShiftRight<16>(changes), columns[kSourcePorts] + index);
    store_words(changes & broadcast_word(0xFFFF), ports);
  }
}

// A sum that overflows is smaller than its predecessor, which the last pass detects.
bool restore_links_kernel(VolumeColumns& columns, KeyRange range) {
  const std::size_t size = columns.size;
  std::uint32_t* const sources = columns[kSources];
  std::uint32_t* const destinations = columns[kDestinations];
  if ((sources[0] | destinations[0]) != 0) {
    return false;
  }
  Words last_source = broadcast_word(get_source(range.first));
  Words last_destination = broadcast_word(get_destination(range.first));
  for (std::size_t index = 0; index < size; index += kWordLaneCount) {
    const Words previous_source = last_source;
    const Words rows = continue_prefix_sums(load_words(sources + index), last_source);
    Words sums = load_words(destinations + index);
    HWY_UNROLL(4)
    for (std::uint32_t distance = 1; distance < kWordLaneCount; distance *= 2) {
      sums += hn::IfThenElseZero(hn::Eq(rows, shift_lanes_up(rows, distance)),
                                 shift_lanes_up(sums, distance));
    }
    store_words(rows, sources + index);
    store_words(sums + hn::IfThenElseZero(hn::Eq(rows, previous_source), last_destination),
                destinations + index);
    last_destination = broadcast_last_lane(sums) +
                       hn::IfThenElseZero(hn::Eq(last_source, previous_source), last_destination);
  }
  WordMask is_disordered = hn::FirstN(kWords, 0);
  visit_vectors(size - 1, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const WordMask is_ordered =
        hn::Or(exceeds_previous_pair(sources + index + 1, destinations + index + 1),
               has_earlier_link(columns, index + 1, 1));
    is_disordered = hn::Or(is_disordered, hn::AndNot(is_ordered, in_range));
  });
  return hn::AllFalse(kWords, is_disordered) &&
         make_link_key(sources[size - 1], destinations[size - 1]) == range.last;
}

bool restore_services_kernel(VolumeColumns& columns) {
  const std::size_t size = columns.size;
  Words excess_bits = hn::Zero(kWords);
  Words last_protocol = hn::Zero(kWords);
  Words last_ports = hn::Zero(kWords);
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    Words protocols = load_words(columns[kProtocols] + index);
    const Words source_ports = load_words(columns[kSourcePorts] + index);
    const Words destination_ports = load_words(columns[kDestinationPorts] + index);
    const Words slices = load_words(columns[kSlices] + index);
    excess_bits |= hn::IfThenElseZero(
        in_range, hn::ShiftRight<8>(protocols) | hn::ShiftRight<kSliceBits>(slices) |
                      hn::ShiftRight<16>(source_ports | destination_ports));
    Words ports = hn::ShiftLeft<16>(source_ports) | destination_ports;
    HWY_UNROLL(4)
    for (std::uint32_t distance = 1; distance < kWordLaneCount; distance *= 2) {
      const WordMask has_same_link = has_earlier_link(columns, index, distance);
      protocols ^= hn::IfThenElseZero(has_same_link, shift_lanes_up(protocols, distance));
      ports ^= hn::IfThenElseZero(has_same_link, shift_lanes_up(ports, distance));
    }
    const auto equals_preceding = [&](const std::uint32_t* addresses) HWY_ATTR {
      return hn::Eq(load_words(addresses), broadcast_word(addresses[index == 0 ? 0 : -1]));
    };
    const WordMask continues_link = hn::And(equals_preceding(columns[kSources] + index),
                                            equals_preceding(columns[kDestinations] + index));
    protocols ^= hn::IfThenElseZero(continues_link, last_protocol);
    ports ^= hn::IfThenElseZero(continues_link, last_ports);
    last_protocol = broadcast_last_lane(protocols);
    last_ports = broadcast_last_lane(ports);
    ports = add_to_ports(ports, -kPortOffset & 0xFFFF);
    store_words(hn::ShiftLeft<kSliceBits>(protocols ^ broadcast_word(kProtocolMask)) |
                    hn::ShiftRight<32 - kSliceBits>(ports),
                columns[kHighTags] + index);
    store_words(hn::ShiftLeft<kSliceBits>(ports) | slices, columns[kLowTags] + index);
  });
  WordMask is_disordered = hn::FirstN(kWords, 0);
  visit_vectors(size - 1, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const WordMask increases =
        exceeds_previous_pair(columns[kHighTags] + index + 1, columns[kLowTags] + index + 1);
    is_disordered =
        hn::Or(is_disordered,
               hn::AndNot(increases, hn::And(in_range, has_earlier_link(columns, index + 1, 1))));
  });
  return is_zero(excess_bits) && hn::AllFalse(kWords, is_disordered);
}

bool select_links_kernel(const VolumeColumns& columns, AddressPrefix prefix, const TileSet* tiles,
                         EntrySelection& selection) {
  const std::size_t size = columns.size;
  std::uint32_t* const flags = selection.flags.data();
  if (tiles != nullptr) {
    for (std::size_t index = 0; index < size; index += kWordLaneCount) {
      store_words(get_tiles(load_words(columns[kSources] + index),
                            load_words(columns[kDestinations] + index)),
                  flags + index);
    }
    visit_indexes(size, [=](std::size_t index) { flags[index] = (*tiles)[flags[index]] ? 1 : 0; });
  }
  const Words mask = broadcast_word(get_prefix_mask(prefix.length));
  const Words first_address = broadcast_word(prefix.get_first_address());
  Words counts = hn::Zero(kWords);
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const WordMask matches =
        hn::Eq(load_words(columns[kDestinations] + index) & mask, first_address);
    const Words values =
        hn::IfThenElseZero(hn::And(in_range, matches),
                           tiles != nullptr ? load_words(flags + index) : broadcast_word(1));
    store_words(values, flags + index);
    counts += values;
  });
  const std::size_t count = hn::GetLane(hn::SumOfLanes(kWords, counts));
  selection.has_all_entries = count == size;
  return count != 0;
}

void remove_entries_kernel(const EntrySelection& selection, OffsetRange indexes,
                           std::uint8_t slice_mask, bool keeps_tags, VolumeColumns& columns) {
  std::size_t kept_count = 0;
  const Words begin = broadcast_word(indexes.begin);
  const Words range_size = broadcast_word(indexes.size());
  for (std::size_t index = 0; index < indexes.end; index += kWordLaneCount) {
    Words flags =
        selection.has_all_entries ? broadcast_word(1) : load_words(&selection.flags[index]);
    if (slice_mask != VolumeRun::kAllSlices) {
      flags &= broadcast_word(slice_mask) >>
               (load_words(columns[kSlices] + index) & broadcast_word(VolumeEntry::kSliceMask));
    }
    const WordMask is_kept = hn::And(hn::Eq(flags, broadcast_word(1)),
                                     hn::Lt(hn::Iota(kWords, index) - begin, range_size));
    const auto compress_column = [&](int column) HWY_ATTR {
      store_words(compress_lanes(load_words(columns[column] + index), is_kept),
                  columns[column] + kept_count);
    };
    compress_column(kSources);
    compress_column(kDestinations);
    compress_column(kPacketCounts);
    compress_column(kLowByteCounts);
    compress_column(kHighByteCounts);
    if (keeps_tags) {
      compress_column(kHighTags);
      compress_column(kLowTags);
    }
    kept_count += hn::CountTrue(kWords, is_kept);
  }
  columns.size = kept_count;
}

HWY_INLINE Keys load_packet_counts(const VolumeColumns& columns, std::size_t index) {
  return hn::PromoteTo(kKeys, hn::LoadU(HalfTag(), columns[kPacketCounts] + index)) +
         hn::Set(kKeys, 1);
}

// Returns the index of the last entry of each sum.
HWY_INLINE std::span<std::uint32_t> find_last_entries(const VolumeColumns& columns,
                                                      std::uint64_t tag_mask,
                                                      std::uint32_t* output) {
  const Words low_mask = broadcast_word(tag_mask);
  const std::size_t count =
      select_words(columns.size - 1, output, [&](std::size_t index, WordMask in_range) HWY_ATTR {
        const auto get_changes = [&](int column) HWY_ATTR {
          return load_words(columns[column] + index) ^ load_words(columns[column] + index + 1);
        };
        Words changes = get_changes(kSources) | get_changes(kDestinations);
        if (tag_mask != 0) {
          changes |= get_changes(kHighTags) | (get_changes(kLowTags) & low_mask);
        }
        return MaskedWords{hn::Iota(kWords, index),
                           hn::And(in_range, hn::Ne(changes, hn::Zero(kWords)))};
      }).size();
  output[count] = columns.size - 1;
  return {output, count + 1};
}

std::size_t load_entries_kernel(const VolumeColumns& columns, std::uint64_t tag_mask,
                                VolumeEntry* HWY_RESTRICT output) {
  const std::size_t size = columns.size;
  ColumnArray<kMaxVolumeBlockSize> storage;
  const std::span<std::uint32_t> last_indexes =
      tag_mask == UINT64_MAX ? storage.first(size)
                             : find_last_entries(columns, tag_mask, storage.data());
  if (last_indexes.size() == size) {
    for (std::size_t index = 0; index < size; index += kKeyLaneCount) {
      hn::StoreInterleaved4(
          load_pairs(columns[kSources] + index, columns[kDestinations] + index),
          load_pairs(columns[kHighTags] + index, columns[kLowTags] + index) &
              hn::Set(kKeys, tag_mask),
          load_packet_counts(columns, index),
          load_pairs(columns[kHighByteCounts] + index, columns[kLowByteCounts] + index), kKeys,
          &output[index].link);
    }
    return size;
  }
  // The sum of some entries is a difference of prefix sums.
  alignas(64) std::array<std::uint64_t, kMaxVolumeBlockSize + kLinkPadding> packet_sums;
  alignas(64) std::array<std::uint64_t, kMaxVolumeBlockSize + kLinkPadding> byte_sums;
  Keys packet_total = hn::Zero(kKeys);
  Keys byte_total = hn::Zero(kKeys);
  for (std::size_t index = 0; index < size; index += kKeyLaneCount) {
    const Keys byte_counts =
        load_pairs(columns[kHighByteCounts] + index, columns[kLowByteCounts] + index);
    hn::Store(continue_prefix_sums(load_packet_counts(columns, index), packet_total), kKeys,
              &packet_sums[index]);
    hn::Store(continue_prefix_sums(byte_counts, byte_total), kKeys, &byte_sums[index]);
  }
  std::uint64_t packet_sum = 0;
  std::uint64_t byte_sum = 0;
  const auto write_sums = [&](auto get_tag) HWY_ATTR {
    visit_indexes(last_indexes.size(), [&](std::size_t position) {
      const std::size_t index = last_indexes[position];
      output[position] = {make_link_key(columns[kSources][index], columns[kDestinations][index]),
                          get_tag(index), packet_sums[index] - packet_sum,
                          byte_sums[index] - byte_sum};
      packet_sum = packet_sums[index];
      byte_sum = byte_sums[index];
    });
  };
  if (tag_mask == 0) {
    write_sums([](std::size_t) { return std::uint64_t{0}; });
  } else {
    write_sums([&](std::size_t index) {
      return (std::uint64_t{columns[kHighTags][index]} << 32 | columns[kLowTags][index]) & tag_mask;
    });
  }
  return last_indexes.size();
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(store_entries_kernel);
HWY_EXPORT(restore_links_kernel);
HWY_EXPORT(restore_services_kernel);
HWY_EXPORT(select_links_kernel);
HWY_EXPORT(remove_entries_kernel);
HWY_EXPORT(load_entries_kernel);

void store_entries(std::span<const VolumeEntry> entries, VolumeColumns& columns) {
  HWY_DYNAMIC_DISPATCH(store_entries_kernel)(entries, columns);
}

bool restore_links(VolumeColumns& columns, KeyRange range) {
  return HWY_DYNAMIC_DISPATCH(restore_links_kernel)(columns, range);
}

bool restore_services(VolumeColumns& columns) {
  return HWY_DYNAMIC_DISPATCH(restore_services_kernel)(columns);
}

bool select_links(const VolumeColumns& columns, AddressPrefix destinations, const TileSet* tiles,
                  EntrySelection& selection) {
  selection.has_all_entries = destinations.length == 0 && tiles == nullptr;
  return selection.has_all_entries ||
         HWY_DYNAMIC_DISPATCH(select_links_kernel)(columns, destinations, tiles, selection);
}

void remove_entries(const EntrySelection& selection, OffsetRange indexes, std::uint8_t slice_mask,
                    bool keeps_tags, VolumeColumns& columns) {
  if (!selection.has_all_entries || indexes.size() < columns.size ||
      slice_mask != VolumeRun::kAllSlices) {
    HWY_DYNAMIC_DISPATCH(remove_entries_kernel)(selection, indexes, slice_mask, keeps_tags,
                                                columns);
  }
}

std::size_t load_entries(const VolumeColumns& columns, std::uint64_t tag_mask,
                         VolumeEntry* output) {
  return columns.size == 0 ? 0
                           : HWY_DYNAMIC_DISPATCH(load_entries_kernel)(columns, tag_mask, output);
}

}  // namespace trafmat
#endif
