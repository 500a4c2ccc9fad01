#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"
#include "collector/writer/session_writer.h"
#include "collector/writer/spool_progress.h"
#include "common/runtime.h"

namespace trafmat {

// Prepares the frames of spool versions 1 and 2, which have no extents, for plan_frame_recovery().
// Copies the cursors of their runs from the feed's log to `progress`, and extends the horizon of
// `ledger` to their periods. Removes from `frames` the runs that must stay in the spool, and
// returns the reasons.
Result<std::set<std::string>> import_legacy_runs(Runtime& runtime, SessionWriter& writer,
                                                 OverlapPolicy policy,
                                                 std::vector<wire::GroupDescriptor>& frames,
                                                 SpoolProgress& progress, InputLedger& ledger);

}  // namespace trafmat
