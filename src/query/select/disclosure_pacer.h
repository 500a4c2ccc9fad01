#pragma once

#include <cstddef>
#include <memory>

#include "common/async.h"
#include "common/notifier.h"

namespace trafmat {

class RpcServer;

// An answer beyond the open cut moves that cut, after which no query for `index=open` can use the
// running or cached evaluations of any level. On the publisher's node, this class holds such
// answers back while those evaluations run, and for kRetentionFactor times their duration after
// their start. It then releases them together. Correctness does not depend on it. Use it from
// `executor`.
class DisclosurePacer {
 public:
  static constexpr int kRetentionFactor = 4;

  // Serves kWaitForDisclosureMethod.
  DisclosurePacer(const Executor& executor, RpcServer& server);

  // An evaluation of the current open cut runs while the result exists.
  [[nodiscard]] std::shared_ptr<void> track_evaluation();

  // Returns when the caller should move the open cut, which is by the earliest `deadline` of the
  // waiting callers.
  Task<> wait_for_disclosure(TimePoint deadline);

 private:
  // The time between two moves of the open cut.
  struct Period {
    std::size_t running_count = 0;
    TimePoint retention_end = TimePoint::min();
    Notifier changed;
  };

  std::shared_ptr<Period> period_ = std::make_shared<Period>();
};

}  // namespace trafmat
