#include "common/cgroup_limits.h"

#include <gtest/gtest.h>

#include <map>

#include "common/file.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

CgroupLimits read_limits_from(const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  for (const auto& [name, contents] : files) {
    const std::filesystem::path path = root.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    EXPECT_TRUE(write_file_atomically(path, contents + "\n"));
  }
  return read_cgroup_limits(root.get_path());
}

TEST(CgroupLimitsTest, LowestLimitOfTheAncestorsAppliesInVersion2) {
  const CgroupLimits limits =
      read_limits_from({{"proc/self/cgroup", "0::/system.slice/node.service"},
                        {"sys/fs/cgroup/system.slice/memory.max", "2000"},
                        {"sys/fs/cgroup/system.slice/cpu.max", "max 100000"},
                        {"sys/fs/cgroup/system.slice/node.service/memory.max", "max"},
                        {"sys/fs/cgroup/system.slice/node.service/memory.high", "3000"},
                        {"sys/fs/cgroup/system.slice/node.service/cpu.max", "250000 100000"},
                        {"sys/fs/cgroup/user.slice/memory.max", "1000"}});
  EXPECT_EQ(limits.memory_bytes, 2000);
  EXPECT_EQ(limits.cpu_count, 3);
}

TEST(CgroupLimitsTest, MountPointIsTheGroupInAVersion1Container) {
  const CgroupLimits limits =
      read_limits_from({{"proc/self/cgroup", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1"},
                        {"sys/fs/cgroup/memory/memory.limit_in_bytes", "4096"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "200000"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, 4096);
  EXPECT_EQ(limits.cpu_count, 2);
}

TEST(CgroupLimitsTest, UnlimitedOrAbsentGroupHasNoLimits) {
  EXPECT_EQ(read_limits_from({}).memory_bytes, UINT64_MAX);
  EXPECT_EQ(read_limits_from({{"proc/self/cgroup", "1:cpu:/"},
                              {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1"},
                              {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"}})
                .cpu_count,
            SIZE_MAX);
}

}  // namespace
}  // namespace trafmat
