#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "block/codec/column_codec.h"
#include "block/volume/volume_codec.h"
#include "common/cut.h"

// The SIMD conversions between the entries of a volume block and its stored columns, which
// volume_section.h describes. Each function takes O(entries) time.
namespace trafmat {

struct VolumeColumns {
  enum ColumnIndex : std::uint8_t {
    kSources,
    kDestinations,
    kProtocols,
    kSourcePorts,
    kDestinationPorts,
    kSlices,
    kPacketCounts,
    kLowByteCounts,
    kHighByteCounts,
    kColumnCount,
    // The halves of VolumeEntry::service_and_slice, after restore_services().
    kHighTags = kProtocols,
    kLowTags = kSlices,
  };
  // Accessible elements before each column.
  static constexpr std::size_t kFrontPadding = 16;

  [[nodiscard]] std::uint32_t* operator[](int index) { return &storage[index][kFrontPadding]; }
  [[nodiscard]] const std::uint32_t* operator[](int index) const {
    return &storage[index][kFrontPadding];
  }

  // As the functions of VolumeEntry, after restore_services().
  [[nodiscard]] __uint128_t get_key(std::size_t index) const {
    const VolumeColumns& columns = *this;
    return __uint128_t{make_link_key(columns[kSources][index], columns[kDestinations][index])}
               << 64 |
           std::uint64_t{columns[kHighTags][index]} << 32 | columns[kLowTags][index];
  }
  [[nodiscard]] VolumeKey get_volume_key(std::size_t index) const {
    const __uint128_t key = get_key(index);
    return make_volume_key(key >> 64, static_cast<std::uint64_t>(key) >> VolumeEntry::kSliceBits);
  }

  std::array<ColumnArray<kFrontPadding + kMaxVolumeBlockSize>, kColumnCount> storage;
  std::size_t size;  // At most kMaxVolumeBlockSize.
};

struct EntrySelection {
  bool has_all_entries;
  ColumnArray<kMaxVolumeBlockSize> flags;  // Otherwise 1 for each selected entry, and 0.
};

// Fills all columns with the stored form of the non-empty `entries`.
void store_entries(std::span<const VolumeEntry> entries, VolumeColumns& columns);

// Replaces the differences of the first two columns with addresses. Returns whether the links are
// in order and span exactly `range`.
[[nodiscard]] bool restore_links(VolumeColumns& columns, KeyRange range);

// Follows restore_links(), and replaces the columns from kProtocols to kSlices with the tags.
// Returns whether the values are in range and the keys strictly increase.
[[nodiscard]] bool restore_services(VolumeColumns& columns);

// Follows restore_links(). `tiles` is null for all. Returns whether any entry is selected.
[[nodiscard]] bool select_links(const VolumeColumns& columns, AddressPrefix destinations,
                                const TileSet* tiles, EntrySelection& selection);

// Keeps only the selected entries at `indexes` whose slices are in `slice_mask`. Leaves the tags
// unspecified unless `keeps_tags` is set.
void remove_entries(const EntrySelection& selection, OffsetRange indexes, std::uint8_t slice_mask,
                    bool keeps_tags, VolumeColumns& columns);

// Writes the sums of the entries whose links, and tags within `tag_mask`, are equal, and returns
// their number. `output` needs the capacity for columns.size + kLinkPadding entries.
std::size_t load_entries(const VolumeColumns& columns, std::uint64_t tag_mask, VolumeEntry* output);

}  // namespace trafmat
