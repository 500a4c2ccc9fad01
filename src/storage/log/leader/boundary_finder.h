#pragma once

#include <map>

#include "common/fair_semaphore.h"
#include "storage/log/leader/leader_host.h"
#include "storage/log/log_reader.h"

namespace trafmat {

// Finds the window boundaries of the logs that this node leads. Those that are not in memory take
// log reads, of which only a few run at once. Confined to the executor of `host` and `reader`.
class BoundaryFinder {
 public:
  BoundaryFinder(LeaderHost& host, LogReader& reader) : host_(host), reader_(reader) {}

  // Set `reads_ahead` if the following boundaries are needed too.
  Task<Result<Boundary>> find_boundary(BoundaryKey key, bool reads_ahead);

 private:
  Task<Result<Boundary>> read_boundaries(BoundaryKey key, std::uint64_t valid_end);

  LeaderHost& host_;
  LogReader& reader_;
  FairSemaphore read_slots_{"a read of window boundaries", 32};
  std::map<BoundaryKey, Boundary> read_boundaries_;  // Each has a next packet, so it is final.
  CacheStamp stamp_;                                 // Of read_boundaries_.
};

}  // namespace trafmat
