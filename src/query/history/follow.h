#pragma once

#include <string>
#include <vector>

#include "query/history/follow_request.h"
#include "query/response_memory.h"
#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

// GET /v1/follow: a long poll for the sealed windows after a cursor.
namespace trafmat {

struct FollowedWindows {
  FollowCursor cursor;  // Before the first of `windows`. It has every selected feed.
  // Each describes one window. Those of one feed are consecutive. Without request.options, their
  // summaries are empty.
  std::vector<CutSummaryPtr> windows;
  ResponseMemory::Grant grant;
};

// Use it from the executor of its arguments.
class WindowFollower {
 public:
  WindowFollower(EvaluationAdmission& admission, ResponseMemory& memory, LogService& logs,
                 FrontierClient& frontiers, SelectorResolver& resolver, SummaryProvider& summaries)
      : admission_(admission),
        memory_(memory),
        logs_(logs),
        frontiers_(frontiers),
        resolver_(resolver),
        summaries_(summaries) {}

  // Waits up to request.wait_timeout for a window. Returns kExpired instead of skipping one.
  Task<Result<FollowedWindows>> follow_windows(FollowRequest request);

 private:
  Task<Result<FollowCursor>> find_start(const FollowRequest& request, const FrontierView& view);
  // Returns kExpired unless the publisher's log has the frontier that `cursor` names, if any.
  // Returns the last frontier up to `past` that is also in the history of a cursor with `outages`.
  Task<Result<FrontierPtr>> find_shared_frontier(FrontierPtr past, std::vector<TimeRange> outages,
                                                 const FrontierView& view);
  Task<Status> check_cursor_frontier(int level, FollowCursor cursor, const FrontierView& view);
  // Appends to `error` the cursor that continues behind the expired windows that follow `cursor`.
  Task<Error> explain_expiry(Error error, int level, FollowCursor cursor, FrontierPtr frontier);
  // Stops before the first window that has expired, and returns kExpired if that leaves none.
  Task<Result<std::vector<CutSummaryPtr>>> describe_windows(const FollowRequest& request,
                                                            const std::vector<FeedRange>& windows);

  EvaluationAdmission& admission_;
  ResponseMemory& memory_;
  LogService& logs_;
  FrontierClient& frontiers_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
};

[[nodiscard]] std::string serialize_followed_windows(const FollowRequest& request,
                                                     const FollowedWindows& followed);

}  // namespace trafmat
