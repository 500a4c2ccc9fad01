#pragma once

#include <vector>

#include "control/placement/placement.h"
#include "query/publish/publisher_log_reader.h"

namespace trafmat {

// Returns `last`, the newest frontier of a log in record format version 1, with the fields that
// this format lacks. A change of feeds whose record has expired precedes all times. So does one
// whose record is unreadable, if `accepts_lost_records`. An added feed whose first frame is expired
// or unreadable likewise gets an estimate of that frame's time.
Task<Result<FrontierPtr>> migrate_frontier(PublisherLogReader& publisher_log, LogService& logs,
                                           FrontierPtr last, bool accepts_lost_records);

// Replaces the last frontier, of format version 1, if its record is lost. The result has the feeds
// and indexes of the last readable record, and the present ends of `feeds`.
Task<Result<FrontierPtr>> rebuild_lost_frontier(PublisherLogReader& publisher_log, LogService& logs,
                                                LogTail tail, std::vector<FeedInfo> feeds);

}  // namespace trafmat
