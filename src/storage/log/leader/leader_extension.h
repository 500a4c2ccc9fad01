#pragma once

#include <functional>
#include <memory>

#include "common/async.h"
#include "common/log_record.h"
#include "control/placement/placement.h"
#include "storage/log/log_types.h"

namespace trafmat {

class EpochWriter;
class Leader;
class RateLimiter;

// Maintains, during one epoch, the data that a feed's records refer to. It is created, called and
// destroyed on the event loop of the feed's Leader.
class LeaderExtension {
 public:
  virtual ~LeaderExtension() = default;

  virtual void set_placement(PlacementPtr placement) = 0;
  virtual void handle_commit(const LogRecord& record) = 0;
  virtual void add_status(LogStatus& status) const = 0;
};

// The references outlive the extension.
struct LeaderAccess {
  Executor executor;
  Leader& leader;
  const EpochWriter& writer;
  RateLimiter& repair_limiter;
  PlacementPtr placement;
};

using LeaderExtensionFactory = std::function<std::unique_ptr<LeaderExtension>(const LeaderAccess&)>;

}  // namespace trafmat
