#include "protocol/conversions.h"

#include <array>
#include <bit>

namespace trafmat {

wire::OffsetRange to_wire(OffsetRange range) {
  wire::OffsetRange message;
  message.set_begin(range.begin);
  message.set_end(range.end);
  return message;
}

OffsetRange from_wire(const wire::OffsetRange& message) { return {message.begin(), message.end()}; }

TimeRangeMessages encode_time_ranges(const std::vector<TimeRange>& ranges) {
  TimeRangeMessages messages;
  for (const TimeRange range : ranges) {
    wire::TimeRange& message = *messages.Add();
    message.set_from(range.from);
    message.set_to(range.to);
  }
  return messages;
}

std::vector<TimeRange> decode_time_ranges(const TimeRangeMessages& messages) {
  std::vector<TimeRange> ranges;
  for (const wire::TimeRange& message : messages) {
    ranges.push_back({message.from(), message.to()});
  }
  return ranges;
}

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

// A bitset is an array of little-endian words, so tile T is bit T % 8 of byte T / 8.
using TileBitmap = std::array<char, kTileCount / 8>;

std::string encode_tile_set(const TileSet& tiles) {
  const auto bitmap = std::bit_cast<TileBitmap>(tiles);
  return {bitmap.begin(), bitmap.end()};
}

Result<TileSet> decode_tile_set(std::string_view bitmap) {
  if (bitmap.size() != kTileCount / 8) {
    return make_error(ErrorCode::kInvalidArgument, "tile bitmap has size={}, expected {}",
                      bitmap.size(), kTileCount / 8);
  }
  TileBitmap bytes;
  bitmap.copy(bytes.data(), bytes.size());
  return std::bit_cast<TileSet>(bytes);
}

}  // namespace trafmat
