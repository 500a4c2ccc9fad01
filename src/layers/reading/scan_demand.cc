#include "layers/reading/scan_demand.h"

#include <algorithm>

namespace trafmat {
namespace {

// The layer of a forgotten scan stays cached until its memory is needed.
constexpr std::size_t kMaxServedScanCount = 512;

}  // namespace

void ScanDemand::record_rebuild(const TileSet& shared_tiles, TimePoint now) {
  std::erase_if(rebuild_expiry_times_, [&](const auto& entry) { return entry.second <= now; });
  rebuild_expiry_times_[shared_tiles] = now + kRebuildTimeout;
}

void ScanDemand::end_request(const TileSet& shared_tiles, TimePoint now) {
  pending_requests_.erase(pending_requests_.find(shared_tiles));
  record_rebuild(shared_tiles, now);
}

TileSet ScanDemand::choose_scan_tiles(TileSet tiles, TimePoint now) const {
  for (const TileSet& rebuild_tiles : pending_requests_) {
    tiles |= rebuild_tiles;
  }
  for (const auto& [rebuild_tiles, expiry_time] : rebuild_expiry_times_) {
    if (now < expiry_time) {
      tiles |= rebuild_tiles;
    }
  }
  return tiles.count() > kTileCount / 2 ? get_all_tiles() : tiles;
}

bool ScanDemand::record_served_tiles(const LayerKey& scan, const TileSet& tiles) {
  auto entry = std::ranges::find(served_scans_, scan, &ServedScan::key);
  if (entry == served_scans_.end()) {
    if (served_scans_.size() == kMaxServedScanCount) {
      served_scans_.pop_back();
    }
    entry = served_scans_.insert(served_scans_.begin(), ServedScan{scan});
  }
  entry->served_tiles |= tiles;
  if (!is_subset(scan.tiles, entry->served_tiles)) {
    return false;
  }
  served_scans_.erase(entry);
  return true;
}

}  // namespace trafmat
