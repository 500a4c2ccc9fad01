#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "collector/writer/queued_group.h"
#include "collector/writer/spool.h"
#include "collector/writer/writer_state.h"

namespace trafmat {

// Moves the groups of streams that wait too long for their acknowledgement to the spool. Confined
// to the executor of their GroupQueue.
class GroupSpooler {
 public:
  // The references must outlive this object.
  GroupSpooler(WorkerPool& spool_thread, WriterState& state, Spool& spool,
               const QueuedGroups& groups)
      : spool_thread_(spool_thread), state_(state), spool_(spool), groups_(groups) {}

  // Runs until the writer fails, and returns that failure.
  Task<Status> spool_groups();
  // Call it after that failure.
  Task<> spool_remaining_groups();

  // Whether several groups wait for a write to finish.
  [[nodiscard]] bool has_backlog() const;

 private:
  // Does nothing if the group is acknowledged, spooled or from files.
  Task<Status> spool_group(std::uint64_t key);

  WorkerPool& spool_thread_;
  WriterState& state_;
  Spool& spool_;
  const QueuedGroups& groups_;
  std::optional<std::uint64_t> spooling_key_;  // Of the group that is being written.
};

}  // namespace trafmat
