#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/time_range.h"
#include "query/query_request.h"

namespace trafmat {

struct FollowPosition {
  std::uint64_t index = 0;             // Of the next window.
  std::uint64_t rollback_version = 0;  // The epoch of the last FeedRollback that `index` reflects.

  bool operator==(const FollowPosition&) const = default;
};

// Identifies a frontier in every history of the cluster.
struct FrontierName {
  UnixMicros time = 0;
  std::uint64_t id = 0;
  std::vector<TimeRange> outages;  // See Frontier.

  bool operator==(const FrontierName&) const = default;
};

struct FollowCursor {
  std::map<FeedId, FollowPosition> positions;  // A feed that it omits continues at index 0.
  // Has every window that precedes `positions`. Absent if a program or a release before 0.4.0 built
  // the cursor.
  std::optional<FrontierName> frontier;

  bool operator==(const FollowCursor&) const = default;
};

// Returns "LEVEL@TIME-ID-FROM-TO-...,FEED:INDEX,FEED:INDEX:ROLLBACK_VERSION,...", with one FROM-TO
// per outage. Omits version 0 and that of index 0.
[[nodiscard]] std::string format_cursor(int level, const FollowCursor& cursor);

struct FollowRequest {
  Selector selector;
  std::optional<QueryOptions> options;  // Absent for `metrics=none`.
  // Without a cursor, a request only returns that of `from`, or else of the current time. So no
  // retry of a request that waits can move the start.
  std::optional<FollowCursor> cursor;
  std::optional<UnixMicros> from;
  Duration wait_timeout{};
  std::size_t limit = 0;
};

Result<FollowRequest> parse_follow_request(const Parameters& parameters, UnixMicros now);

}  // namespace trafmat
