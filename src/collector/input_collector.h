#pragma once

#include "capture/input.h"
#include "collector/input_sender.h"
#include "collector/ledger/input_ledger.h"
#include "common/packet_loss.h"
#include "common/result.h"

namespace trafmat {

// Sends inputs to one feed, one after another, without the packets that the feed already has. An
// error is the writer's, unless a method says otherwise. Only get_status() is thread-safe.
class InputCollector {
 public:
  // Starts the writer, which fences the feed's previous collector. Returns at once.
  Status start_writer();
  // Calls start_writer() if necessary, and blocks until the session is open and the spool is
  // delivered.
  Status wait_for_ledger();
  // Requires wait_for_ledger().
  [[nodiscard]] InputLedger& get_ledger();

  // Skips a file unread if the ledger has its identity. Does not wait for acknowledgements.
  Result<InputOutcome> collect_file(const Input& input);
  // For a pipe, an interface or a socket. An error can also be the input's.
  Status collect_stream(const Input& input);

  // Both carry the pending updates of the ledger. flush() waits for all acknowledgements.
  Status state_loss(PacketLoss loss);
  Status flush();
};

}  // namespace trafmat
