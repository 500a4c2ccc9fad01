#pragma once

#include <vector>

#include "query/select/resolved_cut.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Reads the sequence numbers, times and totals of committed `ranges` from the feeds' logs. Those of
// an end that is no multiple of 2^kMinLevel are left unset, except for an open window's time_end.
Task<Result<std::vector<Window>>> look_up_windows(LogService& logs, std::vector<FeedRange> ranges);

// Returns kExpired if `cut` has packets whose loss an operator has accepted. Unless a read of it
// `has_failed`, ignores the range of LogTail::lost_ranges that also covers readable packets.
Task<Status> check_accepted_losses(LogService& logs, Cut cut, bool has_failed = false);

}  // namespace trafmat
