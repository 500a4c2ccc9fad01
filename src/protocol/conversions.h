#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/cut.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "common/time_range.h"
#include "protocol/common.pb.h"

namespace trafmat {

[[nodiscard]] wire::OffsetRange to_wire(OffsetRange range);
[[nodiscard]] OffsetRange from_wire(const wire::OffsetRange& message);

using TimeRangeMessages = google::protobuf::RepeatedPtrField<wire::TimeRange>;

[[nodiscard]] TimeRangeMessages encode_time_ranges(const std::vector<TimeRange>& ranges);
[[nodiscard]] std::vector<TimeRange> decode_time_ranges(const TimeRangeMessages& messages);

[[nodiscard]] wire::Cut to_wire(const Cut& cut);
[[nodiscard]] Cut from_wire(const wire::Cut& message);

// A bitmap for a `bytes` field: tile T is bit T % 8 of byte T / 8.
[[nodiscard]] std::string encode_tile_set(const TileSet& tiles);
Result<TileSet> decode_tile_set(std::string_view bitmap);

}  // namespace trafmat
