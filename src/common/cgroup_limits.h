#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace trafmat {

struct CgroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  std::size_t cpu_count = SIZE_MAX;  // The bandwidth quota, rounded up.
};

// Returns the lowest limits of this process's control group and its ancestors, in cgroup v1 or v2.
// /proc and /sys are read below `root`.
[[nodiscard]] CgroupLimits read_cgroup_limits(const std::filesystem::path& root = "/");

}  // namespace trafmat
