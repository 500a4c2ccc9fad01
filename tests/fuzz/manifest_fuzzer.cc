#include <array>

#include "block/frame/frame_part.h"
#include "fuzz/frame_samples.h"
#include "fuzz/fuzz_target.h"
#include "storage/parts/manifest.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  const TileSet most_tiles = get_all_tiles() >> (kTileCount / 8);
  const std::array part_tiles{most_tiles, ~most_tiles};
  const TileSplitter splitter(part_tiles);
  std::vector<std::string> records;
  for (const std::vector<SharedBytes>& frame : make_sample_frames(&splitter)) {
    for (const std::uint32_t group_count : {1, 2}) {
      Manifest manifest{.valid = {5, 700}, .attempt = 9, .grouping = {2, group_count}};
      for (std::uint32_t index = 0; index < manifest.grouping.get_part_count(); ++index) {
        manifest.parts.push_back({.node = static_cast<NodeId>(index), .byte_count = 100});
      }
      manifest.parts[0].tiles = part_tiles[0];
      manifest.parts[1].tiles = part_tiles[1];
      records.emplace_back(
          as_string_view(encode_manifest_record(manifest, frame.front().span()).span()));
    }
  }
  return records;
}

void test_input(ByteSpan input) {
  const Result<FrameView> tables = parse_record_tables(input);
  TRAFMAT_CHECK(tables.ok() || tables.error().code == ErrorCode::kCorrupt);
  const Result<Manifest> manifest = parse_manifest_record(input);
  if (!manifest.ok()) {
    return;
  }
  const PartGrouping& grouping = manifest->grouping;
  std::size_t member_count = 0;
  for (std::uint32_t group = 0; group < grouping.group_count; ++group) {
    for (const std::uint32_t index : grouping.list_members(group)) {
      TRAFMAT_CHECK(index < manifest->parts.size() && grouping.get_group(index) == group);
      ++member_count;
    }
  }
  TRAFMAT_CHECK(member_count == manifest->parts.size());
  const Result<Manifest> copy = parse_manifest_record(encode_manifest_record(*manifest, {}).span());
  TRAFMAT_CHECK(copy.ok() && *copy == *manifest);
}

}  // namespace trafmat
