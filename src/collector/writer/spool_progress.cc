#include "collector/writer/spool_progress.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::uint64_t kKeyPrefix = std::uint64_t{0xff} << 56;
constexpr std::uint32_t kPositionVersion = 1;
// The offset of its position is the greatest evicted id.
constexpr std::uint64_t kEvictionId = 0;

}  // namespace

bool SpoolProgress::is_progress_key(std::uint64_t key) { return key >= kKeyPrefix; }

wire::LedgerUpdate SpoolProgress::make_update(std::uint64_t id, wire::SpoolPosition position) {
  position.set_version(kPositionVersion);
  wire::LedgerUpdate update;
  update.set_key(kKeyPrefix | id);
  update.set_value(position.SerializeAsString());
  return update;
}

wire::LedgerUpdate SpoolProgress::make_run_update(std::uint64_t id, std::uint64_t index) {
  wire::SpoolPosition position;
  position.set_offset(index);
  return make_update(id, position);
}

void SpoolProgress::apply_update(const wire::LedgerUpdate& update) {
  if (!is_progress_key(update.key())) {
    return;
  }
  const std::uint64_t id = update.key() - kKeyPrefix;
  wire::SpoolPosition position;
  if (!position.ParseFromString(update.value()) || position.version() != kPositionVersion) {
    positions_.erase(id);
    max_evicted_id_ = std::max(max_evicted_id_, id);
  } else if (id == kEvictionId) {
    max_evicted_id_ = std::max(max_evicted_id_, position.offset());
  } else {
    positions_[id] = std::move(position);
  }
}

std::optional<wire::SpoolPosition> SpoolProgress::find_position(std::uint64_t id) const {
  const auto entry = positions_.find(id);
  return entry == positions_.end() ? std::nullopt : std::optional(entry->second);
}

bool SpoolProgress::may_be_evicted(std::uint64_t id) const {
  return id <= max_evicted_id_ && !positions_.contains(id);
}

std::vector<wire::LedgerUpdate> SpoolProgress::compute_evictions() const {
  std::vector<wire::LedgerUpdate> updates;
  std::uint64_t max_evicted_id = max_evicted_id_;
  for (auto entry = positions_.begin(); updates.size() + kMaxIdCount < positions_.size(); ++entry) {
    updates.emplace_back().set_key(kKeyPrefix | entry->first);
    max_evicted_id = std::max(max_evicted_id, entry->first);
  }
  if (!updates.empty()) {
    updates.push_back(make_run_update(kEvictionId, max_evicted_id));
  }
  return updates;
}

}  // namespace trafmat
