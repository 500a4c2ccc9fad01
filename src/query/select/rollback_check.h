#pragma once

#include <optional>

#include "query/publish/tail_tracker.h"
#include "storage/log/log_service.h"

// Detects that a forced takeover or a recovery has discarded committed frames of a feed.
namespace trafmat {

[[nodiscard]] PolledTail make_polled_tail(const LogTail& tail);

// Reads the confirmed tail of `feed`, and compares its log with `watermark`, which must have been
// observed before the call. Returns nullopt if the tail is unavailable.
Task<std::optional<PolledTail>> check_for_rollback(LogService& logs, FeedId feed,
                                                   FeedWatermark watermark);

}  // namespace trafmat
