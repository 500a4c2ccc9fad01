#include "protocol/conversions.h"

namespace trafmat {

wire::OffsetRange to_wire(OffsetRange range) {
  wire::OffsetRange message;
  message.set_begin(range.begin);
  message.set_end(range.end);
  return message;
}

OffsetRange from_wire(const wire::OffsetRange& message) { return {message.begin(), message.end()}; }

wire::Cut to_wire(const Cut& cut) {
  wire::Cut message;
  for (const FeedRange& entry : cut) {
    wire::FeedRange* output = message.add_ranges();
    output->set_feed(entry.feed);
    *output->mutable_range() = to_wire(entry.range);
  }
  return message;
}

Cut from_wire(const wire::Cut& message) {
  Cut cut;
  for (const wire::FeedRange& entry : message.ranges()) {
    cut.push_back({entry.feed(), from_wire(entry.range())});
  }
  return cut;
}

std::string encode_tile_set(const TileSet& tiles) {
  std::string bitmap(kTileCount / 8, '\0');
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    bitmap[tile / 8] =
        static_cast<char>(bitmap[tile / 8] | (static_cast<int>(tiles[tile]) << (tile % 8)));
  }
  return bitmap;
}

Result<TileSet> decode_tile_set(std::string_view bitmap) {
  if (bitmap.size() != kTileCount / 8) {
    return make_error(ErrorCode::kInvalidArgument, "tile bitmap has size={}, expected {}",
                      bitmap.size(), kTileCount / 8);
  }
  TileSet tiles;
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    tiles[tile] = ((bitmap[tile / 8] >> (tile % 8)) & 1) != 0;
  }
  return tiles;
}

}  // namespace trafmat
