#include "storage/files/compaction_policy.h"

#include <utility>

namespace trafmat {
namespace {

constexpr Duration kIdlePeriod = std::chrono::seconds(60);
// A full disk copies up to this many live bytes to free one byte. Otherwise the limit is 1.
constexpr std::uint64_t kMaxCopyRatioWhenFull = 7;

double get_live_fraction(const PartFileUsage& file) {
  return static_cast<double>(file.live_bytes) /
         static_cast<double>(file.live_bytes + file.dead_bytes);
}

}  // namespace

std::optional<PartFileNumber> CompactionPolicy::select_file(std::span<const PartFileUsage> files,
                                                            DiskPressure pressure, TimePoint now) {
  std::uint64_t live_bytes = 0;
  std::uint64_t dead_bytes = 0;
  for (const PartFileUsage& file : files) {
    live_bytes += file.live_bytes;
    dead_bytes += file.dead_bytes;
  }
  const bool needs_space = pressure != DiskPressure::kNone || dead_bytes > live_bytes;
  const std::uint64_t max_copy_ratio = pressure == DiskPressure::kFull ? kMaxCopyRatioWhenFull : 1;

  const std::map<PartFileNumber, Observation> previous = std::exchange(observations_, {});
  const PartFileUsage* best = nullptr;
  for (const PartFileUsage& file : files) {
    if (file.live_bytes == 0) {
      return file.file;
    }
    if (file.live_bytes > max_copy_ratio * file.dead_bytes) {
      continue;
    }
    const auto earlier = previous.find(file.file);
    const bool is_unchanged =
        earlier != previous.end() && earlier->second.dead_bytes == file.dead_bytes;
    const TimePoint since = is_unchanged ? earlier->second.since : now;
    observations_[file.file] = {file.dead_bytes, since};
    if ((needs_space || now - since >= kIdlePeriod) &&
        (best == nullptr || get_live_fraction(file) < get_live_fraction(*best))) {
      best = &file;
    }
  }
  return best == nullptr ? std::nullopt : std::optional(best->file);
}

}  // namespace trafmat
