#pragma once

#include <optional>

#include "collector/ledger/capture_ranges.h"
#include "protocol/ingest.pb.h"
#include "protocol/legacy.pb.h"

namespace trafmat {

// An input cursor that release 0.1.0, 0.2.0 or 0.3.0 stored in a checkpoint.
struct ParsedCursor {
  wire::LegacyCursor cursor;
  CaptureRanges ranges;  // Of its capture times. Empty for release 0.1.0 and for a .hdr file.
  // The greatest capture time of the feed's earlier captures, or 0 if it is unknown.
  CaptureTime earlier_max_time = 0;
  // Whether its collector had held samples or open sequence gaps, which the feed does not state.
  bool has_unstated_loss = false;
};

// Returns nullopt for any other cursor, such as that of a spool.
[[nodiscard]] std::optional<ParsedCursor> parse_legacy_cursor(const wire::InputProgress& input);

}  // namespace trafmat
