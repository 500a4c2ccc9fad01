#include "layers/cascade/spill_directory.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"

namespace trafmat {
namespace {

class SpillDirectoryTest : public testing::Test {
 protected:
  SpillDirectoryTest() {
    LayerBuilder builder;
    for (LinkKey index = 0; index < 100000; ++index) {
      builder.append_link(index * index, 1 + index % 5);
    }
    layer_ = builder.finish_layer();
    spilled_ = *spills_.spill_layer(*layer_, [this] { ++read_error_count_; });
  }

  // The file has no name, so this returns the path of its descriptor.
  [[nodiscard]] std::filesystem::path find_spill_file() const {
    const auto directory = std::filesystem::canonical(directory_.get_path());
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::filesystem::read_symlink(entry).parent_path() == directory) {
        return entry;
      }
    }
    return {};
  }

  void expect_corruption() const {
    const auto slices = load_key_range({&spilled_, 1}, {});
    ASSERT_FALSE(slices.ok());
    EXPECT_EQ(slices.error().code, ErrorCode::kCorrupt);
    EXPECT_EQ(read_error_count_, 1);
  }

  TemporaryDirectory directory_;
  SpillDirectory spills_{directory_.get_path()};
  LayerPtr layer_;
  LayerPtr spilled_;
  int read_error_count_ = 0;
};

TEST_F(SpillDirectoryTest, SpilledLayerIsEqualInEveryRangeAndLeavesNoFile) {
  EXPECT_LT(spilled_->get_memory_bytes(), layer_->get_link_count());
  for (const KeyRange range : partition_key_space({&spilled_, 1}, 7000)) {
    EXPECT_EQ(compute_fingerprint(*load_key_range({&spilled_, 1}, range)),
              compute_fingerprint(*load_key_range({&layer_, 1}, range)));
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
  EXPECT_GT(spills_.get_spilled_bytes(), 0U);
  spilled_.reset();
  EXPECT_EQ(spills_.get_spilled_bytes(), 0U);
}

TEST(SpillReserveTest, SpillsLeaveTheMinimumFreeSpace) {
  constexpr std::uint64_t kMinFreeBytes = 256 << 10;
  const TemporaryDirectory directory;
  // The mount disappears with this thread's namespace.
  std::jthread([&] {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", directory.get_path().c_str(), "tmpfs", 0, "size=4m") != 0) {
      GTEST_SKIP() << "mounting a file system needs root";
    }
    SpillDirectory spills(directory.get_path(), [] { return kMinFreeBytes; });
    const std::vector<std::uint8_t> bytes(64 << 10);
    std::vector<SpillDirectory::BytesReader> readers;
    while (Result<SpillDirectory::BytesReader> reader = spills.spill_bytes(bytes)) {
      readers.push_back(std::move(*reader));
    }
    EXPECT_EQ(std::filesystem::space(directory.get_path()).available, kMinFreeBytes);
  }).join();
}

TEST_F(SpillDirectoryTest, ChangedBytesAreDetected) {
  ASSERT_TRUE(std::fstream(find_spill_file()).seekp(100000).write("changed", 7).flush());
  expect_corruption();
}

TEST_F(SpillDirectoryTest, TruncationIsDetected) {
  std::filesystem::resize_file(find_spill_file(), 5000);
  expect_corruption();
}

}  // namespace
}  // namespace trafmat
