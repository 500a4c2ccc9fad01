#pragma once

#include "collector/ledger/input_ledger.h"
#include "common/packet_loss.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Adds an entry for each input that releases up to 0.3.0 sent, and extends the horizon over their
// packets that no entry describes. Does nothing unless `session` has legacy_inputs that `ledger`
// has not imported. Returns the loss to commit with the ledger's updates.
[[nodiscard]] PacketLoss import_legacy_inputs(const wire::OpenSessionResponse& session,
                                              InputLedger& ledger);

}  // namespace trafmat
