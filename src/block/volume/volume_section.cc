#include "block/volume/volume_section.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "block/codec/slice.h"
#include "block/volume/volume_merge.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kVolumeVersion = 1;

// The result must not outlive `table`.
Result<VolumeRun> view_table(ByteSpan table) { return parse_volume_table({nullptr, table}); }

Result<VolumeRun> retain_table(ByteSpan table, const SharedBytes& owner) {
  if (owner.empty() || 2 * table.size() < owner.size()) {
    return parse_volume_table(SharedBytes::copy_from(table));
  }
  return parse_volume_table(owner.slice(table.data() - owner.data(), table.size()),
                            owner.size() - table.size());
}

Error make_volume_error(OffsetRange fragment) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the volume at valid_offset={} has too many packets, an impossible "
                    "byte_count, or a link of another tile",
                    fragment.begin);
}

Status validate_table(ByteSpan table, OffsetRange fragment, const TileSet& tiles) {
  TRAFMAT_ASSIGN(VolumeRun run, view_table(table));
  // The reader omits the entries of other tiles, so that the count falls short.
  run.tiles = tiles.all() ? nullptr : std::make_shared<const TileSet>(tiles);
  std::size_t entry_count = 0;
  std::array<std::uint64_t, kMaxSliceCount> remaining_counts{};
  for (std::size_t slice = 0; slice < get_slice_count(fragment); ++slice) {
    remaining_counts[slice] = get_slice_range(fragment, slice).size();
  }
  for (VolumeReader reader(run, {.keeps_slices = true});;) {
    TRAFMAT_ASSIGN(const std::span<const VolumeEntry> entries, reader.read_entries());
    if (entries.empty()) {
      return entry_count == run.count_entries() ? Status{} : make_volume_error(fragment);
    }
    // A count has at most 33 bits, so a difference wraps only if the first value is smaller.
    std::uint64_t differences = 0;
    for (const VolumeEntry& entry : entries) {
      remaining_counts[entry.get_slice()] -= entry.packet_count;
      differences |= entry.byte_count | (entry.byte_count - entry.packet_count) |
                     ((entry.packet_count * kMaxPacketLength) - entry.byte_count);
    }
    differences =
        std::reduce(remaining_counts.begin(), remaining_counts.end(), differences, std::bit_or());
    entry_count += entries.size();
    if (differences >> 63 != 0) {
      return make_volume_error(fragment);
    }
  }
}

}  // namespace

SharedBytes append_volume_section(ByteSpan prefix, std::span<const SharedBytes> tables) {
  std::size_t byte_count = prefix.size() + sizeof(kVolumeVersion);
  for (const SharedBytes& table : tables) {
    byte_count += sizeof(std::uint32_t) + table.size();
  }
  ByteWriter writer;
  writer.reserve_bytes(byte_count);
  writer.write_bytes(prefix);
  if (!std::ranges::all_of(tables, &SharedBytes::empty)) {
    writer.write_value(kVolumeVersion);
    for (const SharedBytes& table : tables) {
      writer.write_section([&] { writer.write_bytes(table.span()); });
    }
  }
  return std::move(writer).take_bytes();
}

Result<std::vector<ByteSpan>> locate_volume_tables(ByteSpan section, std::size_t fragment_count) {
  std::vector<ByteSpan> tables;
  if (section.empty()) {
    return tables;
  }
  if (section.front() != kVolumeVersion || fragment_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} trailing bytes after fragment_count={} are no volume of version={}",
                      section.size(), fragment_count, kVolumeVersion);
  }
  ByteReader reader(section.subspan(sizeof(kVolumeVersion)));
  while (tables.size() < fragment_count) {
    TRAFMAT_ASSIGN(tables.emplace_back(), reader.read_section());
  }
  TRAFMAT_TRY(reader.expect_end());
  return tables;
}

Status validate_volume_section(ByteSpan section, OffsetRange valid, const TileSet& tiles) {
  TRAFMAT_ASSIGN(const auto tables, locate_volume_tables(section, get_fragment_count(valid)));
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (!tables[index].empty()) {
      TRAFMAT_TRY(validate_table(tables[index], get_fragment_range(valid, index), tiles));
    }
  }
  return {};
}

Status attach_volume_section(ByteSpan section, OffsetRange valid, OffsetRange range,
                             const TileSet& tiles, std::span<LayerPtr> layers,
                             const SharedBytes& owner) {
  TRAFMAT_ASSIGN(const auto tables, locate_volume_tables(section, get_fragment_count(valid)));
  auto next_layer = layers.begin();
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const OffsetRange fragment = get_fragment_range(valid, index);
    const OffsetRange overlap = intersect_ranges(fragment, range);
    if (overlap.empty()) {
      continue;
    }
    LayerPtr& layer = *next_layer++;
    if (tables[index].empty() || layer->empty()) {
      continue;
    }
    TRAFMAT_ASSIGN(VolumeRun run, retain_table(tables[index], owner));
    if (overlap != fragment) {
      run.slice_mask = (2U << get_slice_index(fragment, overlap.end - 1)) -
                       (1U << get_slice_index(fragment, overlap.begin));
    }
    layer = attach_volume(layer, filter_volume(make_volume({std::move(run)}), tiles));
  }
  return {};
}

Result<std::vector<SharedBytes>> join_volume_sections(std::span<const ByteSpan> sections,
                                                      OffsetRange valid) {
  std::vector<std::vector<VolumeRun>> runs(get_fragment_count(valid));
  for (const ByteSpan section : sections) {
    TRAFMAT_ASSIGN(const auto tables, locate_volume_tables(section, runs.size()));
    for (std::size_t index = 0; index < tables.size(); ++index) {
      if (!tables[index].empty()) {
        TRAFMAT_ASSIGN(runs[index].emplace_back(), view_table(tables[index]));
      }
    }
  }
  std::vector<SharedBytes> sums;
  for (const std::vector<VolumeRun>& fragment_runs : runs) {
    TRAFMAT_ASSIGN(sums.emplace_back(), encode_volume_sum(fragment_runs, {.keeps_slices = true}));
  }
  return sums;
}

}  // namespace trafmat
