#pragma once

#include <cstdint>
#include <string>

#include "common/packet_header.h"
#include "common/result.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

inline constexpr std::uint32_t kCheckpointVersion = 3;

// Parses the checkpoint of a feed's LogTail or record. An empty one is the state of an empty log.
// Returns kCorrupt for malformed bytes or a later version.
Result<wire::FeedCheckpoint> parse_feed_checkpoint(const std::string& checkpoint);

// Returns the feed's header counts by status. They sum to the sequence end of the checkpoint's
// record.
Result<StatusCounts> parse_status_counts(const std::string& checkpoint);

}  // namespace trafmat
