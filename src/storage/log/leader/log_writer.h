#pragma once

#include "common/async.h"
#include "common/future.h"
#include "common/identifiers.h"
#include "common/log_record.h"
#include "common/result.h"
#include "storage/log/log_types.h"

namespace trafmat {

// The right to append to one log during one epoch. Thread-safe.
class LogWriter {
 public:
  virtual ~LogWriter() = default;

  [[nodiscard]] virtual LogId get_log() const = 0;
  [[nodiscard]] virtual Epoch get_epoch() const = 0;

  // The committed tail. Before the first append, it covers every record of earlier epochs that
  // was or ever will be committed.
  [[nodiscard]] virtual LogTail get_tail() const = 0;

  // Appends `record` after those of earlier calls, without waiting for them. Aborts unless its
  // ranges continue theirs (or the tail) and its time is not earlier.
  //
  // An immediate error retains nothing, so the same position can be appended again: kOverloaded
  // (LogConfig::max_pending_bytes are uncommitted), kDiskFull, kNotLeader, or kNotFound once this
  // node's placement shows the feed as retired. An earlier epoch may have reported its tail as
  // closed, so refresh the placement before the first append to a feed.
  //
  // Futures complete in order, when the record is durable on a quorum. There is no timeout: a
  // record stays pending while no quorum is reachable. A future fails only with kNotLeader, when
  // the epoch ends; the next epoch's tail then tells whether the record was committed.
  virtual Result<Future<Status>> append(LogRecord record) = 0;

  // Fails with kDiskFull while pending records wait for disk space, or with kNotLeader.
  virtual Status check_writable() const { return {}; }

  // Succeeds only if no later epoch had a writer when the call started. Concurrent calls share
  // quorum round trips. Returns kNotLeader, or kUnavailable within about 2 s.
  virtual Task<Status> confirm_leadership() = 0;

  // Becomes ready, with the reason, when the epoch ends on this node.
  [[nodiscard]] virtual Future<Error> get_loss() const = 0;
};

}  // namespace trafmat
