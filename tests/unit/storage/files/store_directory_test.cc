#include "storage/files/store_directory.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <thread>

namespace trafmat {
namespace {

TEST(StoreDirectoryTest, FileSystemWithoutFreeInodesIsFull) {
  // The mount namespace is private to the thread, and ends with it.
  std::jthread([] {
    const std::filesystem::path path = std::filesystem::temp_directory_path();
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", path.c_str(), "tmpfs", 0, "size=1g,nr_inodes=256") != 0) {
      GTEST_SKIP() << "mounting a file system needs root";
    }
    const StoreDirectory directory({.directory = path}, FileDescriptor());
    EXPECT_FALSE(directory.get_status().is_full);

    std::error_code error;
    for (int index = 0; !error; ++index) {
      std::filesystem::create_directories(path / "other" / std::to_string(index), error);
    }
    EXPECT_TRUE(directory.get_status().is_full);
    EXPECT_EQ(directory.get_status().available_bytes, 0U);

    // The remaining inodes of a full disk can hold the segments of takeovers.
    for (int index = 0; index < 16; ++index) {
      std::filesystem::remove(path / "other" / std::to_string(index));
    }
    EXPECT_TRUE(directory.get_status().is_full);
    EXPECT_GT(directory.get_status().available_bytes, 0U);

    std::filesystem::remove_all(path / "other");
    EXPECT_FALSE(directory.get_status().is_full);
  }).join();
}

TEST(StoreDirectoryTest, SpillsLeaveHalfOfTheReserveAndTheExternalBytes) {
  std::uint64_t external_bytes = 0;
  const StoreDirectory directory({.directory = std::filesystem::temp_directory_path(),
                                  .reserve_bytes = 1000,
                                  .get_external_bytes = [&] { return external_bytes; }},
                                 FileDescriptor());
  EXPECT_EQ(directory.get_status().get_spill_floor_bytes(), 500U);
  external_bytes = 200;
  EXPECT_EQ(directory.get_status().get_spill_floor_bytes(), 800U);
}

}  // namespace
}  // namespace trafmat
