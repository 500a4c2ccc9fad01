#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/result.h"
#include "control/placement/placement.h"
#include "protocol/cluster.pb.h"

namespace trafmat {

// Encodes a placement as its difference from an earlier version. It keeps the last few versions
// that this node has seen. Performs no I/O. Not thread-safe.
class PlacementDeltas {
 public:
  explicit PlacementDeltas(const Placement& placement) { add_placement(placement); }

  // Ignores a placement that is not newer than the last one.
  void add_placement(const Placement& placement);

  // Encodes the newest placement. The delta has no base if `base_version` is not kept. The
  // reference is valid until the next add_placement().
  [[nodiscard]] const wire::PlacementDelta& encode_delta(std::uint64_t base_version);

  // Returns kNotFound if the base is not kept, and kCorrupt if it is not the sender's.
  [[nodiscard]] Result<Placement> decode_delta(const wire::PlacementDelta& delta) const;

 private:
  std::map<std::uint64_t, std::string> messages_;         // Serialized, by version.
  std::map<std::uint64_t, wire::PlacementDelta> deltas_;  // Of the newest version, by base.
};

}  // namespace trafmat
