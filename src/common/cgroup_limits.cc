#include "common/cgroup_limits.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace trafmat {
namespace {

using Path = std::filesystem::path;

// Returns the positive integers at the start of a file. "max" and -1 mean no limit.
std::vector<std::uint64_t> read_limits(const Path& path) {
  std::vector<std::uint64_t> values;
  std::ifstream file(path);
  for (std::int64_t value = 0; file >> value && value > 0;) {
    values.push_back(value);
  }
  return values;
}

void apply_group_limits(const Path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    for (const std::uint64_t byte_count : read_limits(directory / name)) {
      limits.memory_bytes = std::min(limits.memory_bytes, byte_count);
    }
  }
  std::vector<std::uint64_t> quota_and_period;
  for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
    std::ranges::copy(read_limits(directory / name), std::back_inserter(quota_and_period));
  }
  if (quota_and_period.size() == 2) {
    limits.cpu_count =
        std::min(limits.cpu_count, (quota_and_period[0] - 1) / quota_and_period[1] + 1);
  }
}

}  // namespace

CgroupLimits read_cgroup_limits(const Path& root) {
  CgroupLimits limits;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // HIERARCHY:CONTROLLERS:PATH, where CONTROLLERS is empty in v2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) {
      continue;
    }
    // In a container, the mount point may be the group itself, so PATH need not exist.
    Path directory = root / "sys/fs/cgroup" / fields[1];
    apply_group_limits(directory, limits);
    for (const Path& component : Path(fields[2]).relative_path()) {
      directory /= component;
      apply_group_limits(directory, limits);
    }
  }
  return limits;
}

}  // namespace trafmat
