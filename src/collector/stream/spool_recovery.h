#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"
#include "collector/writer/session_writer.h"
#include "collector/writer/spool_progress.h"

// Decides what becomes of the files that earlier processes have left in a spool. Performs no I/O.
namespace trafmat {

// Returns the id of a frame's run in SpoolProgress.
[[nodiscard]] std::uint64_t get_progress_id(std::uint64_t spool_id, std::uint64_t run);

// Whether `policy` sends what the feed may have.
[[nodiscard]] bool sends_ambiguous_frames(OverlapPolicy policy);

// Whether a file that has the records of `entry` was collected up to its end.
[[nodiscard]] bool has_complete_file(const LedgerEntry& entry);
// Whether a file that begins with `first_key` was collected up to its end.
[[nodiscard]] bool has_complete_copy(const InputLedger& ledger, const RecordKey& first_key);

struct RecoveryContext {
  const wire::OpenSessionResponse& session;  // Its ledger is not used.
  std::uint64_t spool_id = 0;
  OverlapPolicy policy = OverlapPolicy::kDefault;
  std::optional<ClockOffset> clock_offset;
};

struct FramePlan {
  std::vector<RecoveredGroup> groups;                 // To send, in order.
  std::vector<wire::GroupDescriptor> obsolete_files;  // To delete at once.
  // The runs that stay in the spool, because the ledger no longer shows whether the feed has them,
  // and their streams.
  std::set<std::uint64_t> retained_runs;
  std::set<std::uint64_t> retained_streams;
};

// `frames` is ordered by run and index. Each is deleted if the feed has it, sent if the feed cannot
// have any of its packets, and otherwise replaced by a loss. Applies the updates of the result to
// `progress` and `ledger`.
Result<FramePlan> plan_frame_recovery(std::span<const wire::GroupDescriptor> frames,
                                      const RecoveryContext& context, SpoolProgress& progress,
                                      InputLedger& ledger);

// Where the undecoded records of a stream continue.
struct StreamResumption {
  std::uint64_t source_offset = 0;  // The feed has the earlier records, or has stated their loss.
  EntryId entry_id = 0;             // If not 0, the entry whose last record precedes that offset.
  bool follows_complete_copy = false;  // See has_complete_file().
};

// Call it after plan_frame_recovery().
[[nodiscard]] StreamResumption find_stream_resumption(std::uint64_t stream_id,
                                                      const SpoolProgress& progress,
                                                      const InputLedger& ledger);

}  // namespace trafmat
