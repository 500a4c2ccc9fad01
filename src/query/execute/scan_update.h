#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/result.h"
#include "matrix/heavy_links.h"
#include "matrix/key_range.h"
#include "query/execute/scan_cache.h"

namespace trafmat {

// Derives the state of a scan from that of a similar sum of layers. Only the links of the added and
// the removed layers are counted; the retained layers are searched for them.
class ScanUpdate {
 public:
  ScanUpdate(ScanCache::Base base, std::size_t heavy_link_count);

  // Call it once for each range of a partition of the key space. Returns layers whose sum is the
  // new matrix in `range`, or none if that range is unchanged. Thread-safe.
  Result<std::vector<LayerPtr>> update_range(KeyRange range);

  // Returns nullopt if the changes do not determine the state, so that a full scan is needed.
  [[nodiscard]] std::optional<ScanState> finish_update() &&;

 private:
  ScanCache::Base base_;
  PerAxis<std::shared_ptr<AxisSketch>> sketches_;
  std::uint64_t min_heavy_packets_ = UINT64_MAX;  // Of the base's heavy links.

  std::mutex mutex_;  // Guards the remaining members.
  ChangeTotals totals_;
  HeavyLinks heavy_links_;             // Of the changed links.
  std::vector<LinkKey> changed_keys_;  // Includes the base's heavy links that have changed.
  bool has_overflow_ = false;
};

}  // namespace trafmat
