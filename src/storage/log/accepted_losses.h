#pragma once

#include <vector>

#include "common/cut.h"

namespace trafmat {

// Consecutive committed records that no copy has, and whose loss an operator has accepted.
struct LostRecords {
  OffsetRange sequences;
  OffsetRange valid;

  bool operator==(const LostRecords&) const = default;
};

// What an operator has accepted of one log. Backups repeat it from etcd, so that a restore neither
// forgets nor extends it.
struct AcceptedLosses {
  std::vector<LostRecords> records;
  std::vector<OffsetRange> parts;  // The valid offsets of frames; see PartLosses::acceptable.

  bool operator==(const AcceptedLosses&) const = default;
};

// Returns the element of `records` that has all of `sequences`, or null.
[[nodiscard]] inline const LostRecords* find_lost_records(const std::vector<LostRecords>& records,
                                                          OffsetRange sequences) {
  for (const LostRecords& lost : records) {
    if (lost.sequences.contains(sequences)) {
      return &lost;
    }
  }
  return nullptr;
}

}  // namespace trafmat
