#include "capture/directory_follower.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(DirectoryFollowerTest, FileThatIsRenamedWhileItIsOpenedKeepsTheSettings) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "first";
  const std::filesystem::path other_path = directory.get_path() / "second";
  std::ofstream(path) << std::string("12345678\0", 9);
  const std::jthread renamer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (int index = 0; index < 100; ++index) {
        std::filesystem::rename(path, other_path);
        std::filesystem::rename(other_path, path);
      }
      std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
  });
  for (int index = 0; index < 30; ++index) {
    DirectoryFollower follower(directory.get_path(), {.format = InputFormat::kHdr});
    const StopFlag stop = false;
    const Result<std::optional<Input>> input = follower.wait_for_input(stop);
    ASSERT_TRUE(input.ok()) << input.error().message;
    ASSERT_EQ(input->value_or(Input{}).format, InputFormat::kHdr);
  }
}

}  // namespace
}  // namespace trafmat
