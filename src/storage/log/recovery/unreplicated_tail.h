#pragma once

#include <optional>
#include <vector>

#include "storage/log/recovery/chain_reconstruction.h"

namespace trafmat {

inline constexpr Incarnation kRecoveredIncarnation = UINT64_MAX;  // No process has it.

// The last segments of a reconstructed log, from the first whose end only one disk has. Closing
// them would commit records without a quorum. Cutting them would lose acknowledged records if
// another disk is old. So they stay open, and the first takeover copies them.
struct UnreplicatedTail {
  // The members have kRecoveredIncarnation, and the first of each segment has its longest copy.
  std::vector<OpenSegment> segments;
  RecordMetadata preceding_record;
  std::uint64_t commit_end = 0;  // That takeover must find the records below it.

  // For a node without an inventory, which may have the second copy of these segments.
  void add_member(NodeId node);
  void reopen_segments(LogMetadata& metadata) const;
};

// `chain` is that of reconstruct_log(copies). If `may_lack_copies`, a record with one copy may have
// been acknowledged.
[[nodiscard]] std::optional<UnreplicatedTail> find_unreplicated_tail(
    const SegmentCopies& copies, const std::vector<StoredSegment>& chain, bool may_lack_copies);

}  // namespace trafmat
